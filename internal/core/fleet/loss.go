package fleet

import (
	"fmt"
	"maps"

	"prearm/api/topology"
)

// A group that goes on after an accepted loss has forgotten things that others
// remember: a shard its plans and loans, the fleet group its newest charters. So
// the whole fleet begins a new epoch, in which every shard forgets its loans, and
// none raises a share until all have come within their own (promise 5).

// A Loss begins the epoch that follows an accepted loss.
type Loss struct {
	Group  topology.GroupID
	Number uint64
	// Charter is the newest that the proposer's node holds. After a loss in the
	// fleet group it may be newer than the log's, and was confirmed to an operator.
	Charter *Charter `json:",omitempty"`
}

// NoteLoss says that the fleet group's own log may lack committed entries. No
// command has any effect until a [Loss] has answered that.
func (s *State) NoteLoss(number uint64) { s.Loss = max(s.Loss, number) }

// UnansweredLoss returns the number of such a loss for which no epoch has begun, or zero.
func (s *State) UnansweredLoss() uint64 {
	if s.Charter != nil && s.Loss > s.Charter.Losses[topology.Fleet] {
		return s.Loss
	}
	return 0
}

func (s *State) answerLoss(l *Loss) string {
	if l.Number <= s.Charter.Losses[l.Group] {
		return ""
	}
	if l.Charter != nil && l.Charter.Newer(s.Charter) {
		s.adopt(l.Charter)
	}
	if l.Group == topology.Fleet {
		s.NamesInDoubt = true
	}
	next := s.Charter.next()
	next.Epoch++
	next.Rollout = next.Rollout.relearn(s.Time)
	next.Losses = map[topology.GroupID]uint64{}
	maps.Copy(next.Losses, s.Charter.Losses)
	next.Losses[l.Group] = l.Number
	s.Charter = next
	return fmt.Sprintf("began epoch %d, because %v went on after an accepted loss", next.Epoch, l.Group)
}
