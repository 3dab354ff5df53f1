package fleet

import (
	"cmp"
	"fmt"
	"maps"

	"prearm/api/topology"
)

// A group that goes on after an accepted loss has forgotten things that others
// remember: a shard its plans and loans, the fleet group its newest fleet configs. So
// the whole fleet begins a new epoch, in which every shard forgets its loans, and
// none raises a share until all have come within their own (promise 5). A shard whose
// leader was outvoted is in the same position, and reports that as a loss.

// leastAcceptedLoss tells the two apart. An accepted loss is numbered by the time of its decision, and an outvoted leader by its term.
const leastAcceptedLoss = 1 << 20

// A Loss begins the epoch that follows an accepted loss.
type Loss struct {
	Group  topology.GroupID
	Number uint64
	// Config is the newest that the proposer's node holds. After a loss in the
	// fleet group it may be newer than the log's, and was confirmed to an operator.
	Config *Config `json:",omitempty"`
}

// NoteLoss says that the fleet group's own log may lack committed entries. No
// command has any effect until a [Loss] has answered that.
func (s *State) NoteLoss(number uint64) {
	s.Loss = max(s.Loss, number)
	if s.UnansweredLoss() != 0 { // the commands that are refused meanwhile still move the time on
		s.LostSince = cmp.Or(s.LostSince, s.moment())
	}
}

// UnansweredLoss returns the number of such a loss for which no epoch has begun, or zero.
func (s *State) UnansweredLoss() uint64 {
	if s.Config != nil && s.Loss > s.Config.Losses[topology.Fleet] {
		return s.Loss
	}
	return 0
}

// AcceptedLoss returns the number of a group's newest loss, if that is one which the operator accepted since the last restore, or else zero.
func (c *Config) AcceptedLoss(g topology.GroupID) uint64 {
	if c.Losses[g] < leastAcceptedLoss || c.Losses[g] <= c.RestoredLoss {
		return 0
	}
	return c.Losses[g]
}

func (c *Config) highestLoss() (highest uint64) {
	for _, number := range c.Losses {
		highest = max(highest, number)
	}
	return highest
}

func (s *State) answerLoss(l *Loss) string {
	if l.Number <= s.Config.Losses[l.Group] {
		return ""
	}
	if l.Config != nil && l.Config.Newer(s.Config) {
		s.adopt(l.Config)
	}
	next := s.Config.next()
	if l.Group == topology.Fleet {
		s.NamesInDoubt = true
		s.Sales.doubtSchedule()
		next.doubtRevocations(everyToken)
		next.Keys.Skip = min(next.Keys.Skip+serialsPerLoss, MaxSkip)
		next.Keys.Wanted = true // each home then makes a handshake, in which it names its directory
		next.Keys.Revision++
		// A node whose adding was lost still has its identity, which goes by its id.
		next.Topology = next.Topology.SkipIDs(serialsPerLoss).DoubtShards()
		next.Topology.Loss = l.Number
	} else if l.Number >= leastAcceptedLoss && l.Number != next.Losses[topology.Fleet] { // one decision needs one confirmation
		next.RosterUnconfirmed = true // the shard may have lost a revocation whose receipt is in this log (promise 9)
	}
	next.Epoch++
	next.ForgottenLease = 0
	next.doubtRoutes()
	s.doubtOrders()
	next.Rollout = next.Rollout.relearn(s.Time, l.Group != topology.Fleet)
	next.Losses = map[topology.GroupID]uint64{}
	maps.Copy(next.Losses, s.Config.Losses)
	next.Losses[l.Group] = l.Number
	s.Config = next
	return fmt.Sprintf("began epoch %d, because %v went on after an accepted loss or a leader that was outvoted", next.Epoch, l.Group)
}
