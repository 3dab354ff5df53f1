package multiraft

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"prearm/api/topology"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// An elector decides whether its replica may vote (census.go), when it campaigns
// (election.go), and which of the votes that it is given count (campaign.go).
type elector struct {
	rep       *Replica
	startedAt unit.Instant
	run       uint64 // tells this start of the replica from every other

	// barrier is nil until the census is over. It is set before the library starts.
	barrier atomic.Pointer[voteBarrier]
	// covered is the node's lapses when the last census began.
	covered atomic.Pointer[lapses]
	// decided is the operator's decision, until the replica has caught up.
	decided atomic.Pointer[Decision]
	// waiting says why the census is not over.
	waiting atomic.Pointer[waitReason]
	// leaderLost wakes runElection.
	leaderLost chan struct{}
	// invitedTo is the term that a leader last asked it to win, and yieldUntil an instant: see transfer.go.
	invitedTo  atomic.Uint64
	yieldUntil atomic.Int64
	// abstains says that it takes its own node for slow, and leaves the present election to the others: see slow.go.
	abstains atomic.Bool

	mu    sync.Mutex
	tally *voteTally // of the newest campaign
}

// A waitReason is why a replica cannot go on, and which nodes would help.
type waitReason struct {
	reason string
	nodes  []NodeID
}

// A survey is one round of asking the other replicas for their status. Both the
// census and an election begin with one.
type survey struct {
	self    int
	inDoubt bool                         // the asker: see lapse.go
	answers [topology.Voters]*peerStatus // by seat, the asker's included; nil where there is none
}

// surveyPeers asks until all have answered or failed, or the answers are enough.
func (e *elector) surveyPeers(timeout time.Duration, enough func(survey) bool) survey {
	rep := e.rep
	ctx, cancel := context.WithTimeout(rep.ctx, timeout)
	defer cancel()
	own := e.ownStatus()
	s := survey{self: rep.seat, inDoubt: rep.inDoubt()}
	s.answers[rep.seat] = &own
	type answer struct {
		seat   int
		status *peerStatus
	}
	answers := make(chan answer, topology.Voters)
	asked := 0
	for seat, node := range own.seats {
		if seat == rep.seat || !rep.host.reaches(node) {
			continue
		}
		asked++
		rep.work.Go(func() { answers <- answer{seat, e.askPeerStatus(ctx, seat)} })
	}
	for ; asked > 0 && !enough(s); asked-- {
		a := <-answers
		s.answers[a.seat] = a.status
	}
	_ = rep.hearOfLoss(rep.ctx, s.loss()) // if it fails, the replica has halted or stopped
	s.dropGivenUp()
	return s
}

// askPeerStatus returns nil if the seat does not answer.
func (e *elector) askPeerStatus(ctx context.Context, seat int) *peerStatus {
	reply, err := e.rep.call(ctx, seat, methodPeerStatus, func(b []byte) []byte { return wire.Fixed(b, e.run) })
	if err != nil {
		return nil
	}
	status, err := decodePeerStatus(reply)
	if err != nil || e.rep.host.hearOf(status.lineup[:]...) != nil {
		return nil
	}
	return &status
}

func (rep *Replica) servePeerStatus(_ context.Context, from int, r *wire.Reader) ([]byte, error) {
	if rep.elector.quiet() {
		return nil, errNotReady
	}
	run, status := r.Fixed(), rep.elector.ownStatus()
	status.electable = status.electable && !rep.elector.abstains.Load()
	status.pledge = rep.testimony.show(from, run)
	rep.notebook.hearFrom(from, run)
	if !rep.remember() { // the asker's process, so that this replica's next run refuses earlier ones too
		return nil, errNotReady
	}
	return status.encode(), r.End()
}

func (e *elector) ownStatus() peerStatus {
	rep := e.rep
	move := rep.host.Topology().SeatMove(rep.id)
	whole := !rep.store.LacksEstate() && rep.store.Whole() // half a copy must not pass for a whole disk (promise 6)
	// The leadership is read before and after the log, so that a leader's answer is of one term.
	lead := rep.leadership.Load()
	s := peerStatus{last: rep.store.Last(), term: rep.term(), seats: rep.seats(), loss: rep.store.Loss(), whole: whole}
	s.leading = lead != nil && lead == rep.leadership.Load() && lead.term == s.term && !rep.standsAside()
	s.move, s.leaver = uint64(move.ID), move.Leaver
	s.resigned = rep.replaceable()
	s.badlyConnected = rep.host.badlyConnected()
	s.leaderless = e.needsLeader()
	s.electable = s.last.Index > 0 && !rep.standsAside() && rep.halted.Load() == nil
	if rep.started() {
		required := e.barrier.Load().last
		s.passedCensus = true
		s.electable = s.electable && !s.last.Before(required)
		s.appliedSinceStart = required.Before(rep.lastApplied())
	}
	s.run = e.run
	s.note, s.holders = rep.readNotebook() // last, so that a replica which has passed shows no older run's
	s.lineup = rep.lineup()
	if rep.inDoubt() {
		s.leading, s.electable, s.passedCensus, s.note = false, false, !rep.lostTime(), note{}
	}
	return s
}

func (e *elector) needsLeader() bool {
	r := e.rep.host.currentRoute(e.rep.id)
	return !r.live || r.ousted || e.rep.inDoubt()
}

// whyLeaderless explains to an operator why a replica that has passed its census has no leader.
func (e *elector) whyLeaderless() *waitReason {
	rep := e.rep
	w := &waitReason{reason: "no leader is within reach, and an election takes three of the five"}
	if required := e.barrier.Load().last; rep.store.Last().Before(required) {
		w.reason = fmt.Sprintf("no leader is within reach, and it votes only for a log that reaches entry %d; "+
			"start the node that holds it, or declare it stopped", required.Index)
	}
	if b := rep.bond.Load(); b != nil && !slices.ContainsFunc(b.witnesses, rep.host.reaches) {
		w.reason = "it has pledged to work only with two nodes, and reaches neither; start one of them, or declare one stopped"
	}
	for _, node := range rep.seats() {
		if node != rep.host.self && !nobody(node) && !rep.host.reaches(node) {
			w.nodes = append(w.nodes, node)
		}
	}
	return w
}
