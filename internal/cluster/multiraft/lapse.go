package multiraft

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"prearm/api/topology"
	"prearm/internal/cluster/raftstore"
	"prearm/protocol/unit"
)

// A machine that is resumed from a snapshot has not restarted, but its memory is as old as its disk. All that shows is a
// lapse: its clock has leapt, or has lost time against its peers'. So after either, each replica stops taking part, and
// takes the census again where it stands (promise 6). journal/one-run-votes.md has the argument.

var errInDoubt = errors.New("the seat's node has stood still, and it is taking the census again")

// lapses counts the times that a node's memory may have been put back.
type lapses struct {
	leaps  uint64 // of its own clock, which a pause of the process also makes
	losses uint64 // see [Config.LostTime]
}

// A vigil notices that the process has not run for a while.
type vigil struct {
	awakeAt atomic.Int64 // a [unit.Instant]
	leaps   atomic.Uint64
	mu      sync.Mutex // so that nobody sees the new time without the leap
}

// lapses must be called at every tick. Since each caller looks at the clock, none can act before a leap is counted.
func (h *Host) lapses() lapses {
	v, now := &h.vigil, h.Clock.Now()
	if now.Sub(unit.Instant(v.awakeAt.Load())) >= probeInterval/2 {
		v.mu.Lock()
		if now.Sub(unit.Instant(v.awakeAt.Load())) > quietStartDelay {
			v.leaps.Add(1)
		}
		v.awakeAt.Store(max(int64(now), v.awakeAt.Load()))
		v.mu.Unlock()
	}
	return lapses{v.leaps.Load(), h.LostTime()}
}

// checkLapses wakes, at every tick, the replicas that must take the census again.
func (h *Host) checkLapses() {
	h.lapses()
	for _, rep := range h.openReplicas() {
		if rep.inDoubt() {
			signal(rep.elector.leaderLost)
		}
	}
}

// inDoubt reports whether the node has had a lapse since the replica's last census began.
func (rep *Replica) inDoubt() bool {
	return rep.started() && *rep.elector.covered.Load() != rep.host.lapses()
}

// lostTime reports whether that lapse was the kind which no mere pause of the process makes.
func (rep *Replica) lostTime() bool {
	return rep.started() && rep.elector.covered.Load().losses != rep.host.LostTime()
}

// checkDoubt lets a replica that is in doubt only ask and answer questions.
func (rep *Replica) checkDoubt(method string) error {
	if slices.Contains([]string{methodPeerStatus, methodPledge, methodClaim, methodHash}, method) || !rep.inDoubt() {
		return nil
	}
	return errInDoubt
}

// reviewLapse takes one round of the census, if the replica is in doubt.
func (e *elector) reviewLapse() {
	rep := e.rep
	if !rep.inDoubt() {
		return
	}
	seen, lost := rep.host.lapses(), rep.lostTime()
	rep.drive(func(raftNode) {}) // which ends a leadership
	rep.dropNote()
	if lost {
		rep.testimony.forget()
	}
	found := e.censusRound()
	if found == nil || lost && !rep.checkOwnEntries() {
		return
	}
	old := e.barrier.Load()
	barrier := voteBarrier{max(found.term, old.term), raftstore.Later(found.last, old.last)}
	e.barrier.Store(&barrier)
	rep.drive(func(node raftNode) { rep.raiseTerm(node, barrier.term) })
	rep.signNote()
	rep.remember()
	e.waiting.Store(nil)
	e.covered.Store(&seen)
	rep.log.Debug("passed the census again, since its node had stood still", "term", barrier.term, "index", barrier.last.Index)
}

// raiseTerm does so by an answer that nobody asked for, which carries its term and nothing else.
func (rep *Replica) raiseTerm(node raftNode, term uint64) {
	if term > rep.term() {
		node.step((rep.seat+1)%topology.Voters, raftpb.MsgAppResp, term, &raftpb.Message{})
	}
}

// lapsedBarrier returns the barrier of a replica in doubt that has heard three peers, or nil. One of those took part in
// whatever it has forgotten. After a loss of time they must be past their own census, so two nodes may be put back at once.
func (s survey) lapsedBarrier() *voteBarrier {
	own, sound := s.answers[s.self], 0
	for seat, a := range s.answers {
		if a != nil && seat != s.self && (a.passedCensus || own.passedCensus && a.whole && a.last.Index > 0) {
			sound++
		}
	}
	if !s.inDoubt || sound <= maxFaults {
		return nil
	}
	return new(s.voteBarrier())
}

// checkOwnEntries reports whether a replica whose node has lost time may keep its log. If it led, it went on making entries
// until it heard of that. Its forgotten self may have made others with the same term and index, which Raft would take for the same.
func (rep *Replica) checkOwnEntries() bool {
	c := &rep.consensus
	c.mu.Lock()
	sure := position{Term: c.ledTerm, Index: c.commit.Load()}
	c.mu.Unlock()
	if last := rep.store.Last(); last.Term != sure.Term || last.Index <= sure.Index {
		return true
	}
	s := rep.elector.surveyPeers(censusTimeout, func(survey) bool { return false })
	s.answers[s.self] = nil
	if sure.Before(s.voteBarrier().last) {
		rep.stepAside(sure.Index+1, "it made entries as a leader after its machine had lost time, as if put back to a snapshot")
		return false
	}
	return s.answered() >= maxFaults
}

// whyInDoubt explains the wait to an operator.
func (e *elector) whyInDoubt() *waitReason {
	w := cmp.Or(e.waiting.Load(), &waitReason{reason: "it is asking its peers what it has missed"})
	return &waitReason{"its node has stood still, as if resumed from a snapshot; " + w.reason, w.nodes}
}
