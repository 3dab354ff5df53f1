package multiraft

import (
	"context"
	"fmt"
	"slices"
	"time"

	"prearm/api/topology"
	"prearm/internal/sys/clock"
)

// Raft assumes that a disk remembers. A seat cannot tell whether its own does,
// so at every start it keeps quiet until all that it once said has expired,
// asks the others how far the group has got, and from then on votes as though
// it had been there. journal/census.md has the argument.

// tolerated is how many of the five disks may be old, empty or unheard.
const tolerated = 2

// voteBarrier are what a census found: the highest term, and the best log.
type voteBarrier struct {
	term uint64
	last position
}

// allow applies to this seat's own bids as much as to those of others.
func (f *voteBarrier) allow(q voteRequest) bool {
	// It may have voted in any term up to f.term, and acknowledged any entry up to f.last.
	return q.term > f.term && !q.last.before(f.last)
}

// A roll is the answers to one round of questions, by seat, the asker's included.
type roll struct {
	self    int
	answers [topology.Voters]*peerStatus // nil where there is none
}

func (r roll) voteBarrier() (f voteBarrier) {
	for _, a := range r.answers {
		if a != nil {
			f = voteBarrier{max(f.term, a.term, a.last.term), later(f.last, a.last)}
		}
	}
	return f
}

// warm reports whether the roll includes a current leader, who holds all that
// is committed. It is current if no other of three admitted seats knows better.
func (r roll) warm() bool {
	var admitted int
	var highest, led uint64
	for seat, a := range r.answers {
		if a == nil || !a.admitted || seat == r.self {
			continue
		}
		admitted++
		highest = max(highest, a.term)
		if a.leading {
			led = max(led, a.term)
		}
	}
	return admitted > tolerated && led > 0 && led == highest
}

// A wait is why a seat cannot go on, and which nodes would help.
type wait struct {
	reason string
	nodes  []NodeID
}

// cold returns nil if the roll has every disk, so that of the three that held
// any committed entry at least one that remembers has answered.
func (r roll) cold(d Decision) *wait {
	seats := r.answers[r.self].seats
	var silent, empty []NodeID
	excused := 0
	for seat, a := range r.answers {
		switch node := seats[seat]; {
		case a != nil && a.last.index == 0:
			empty = append(empty, node)
		case a != nil:
		case slices.Contains(d.Stopped, node), r.vacant(seat):
			excused++
		default:
			silent = append(silent, node)
		}
	}
	switch {
	case len(silent) > 0:
		return &wait{"no leader vouches for this disk, and a node that has not answered may hold the only copy " +
			"of something saved; start it, or declare it stopped", slices.DeleteFunc(silent, nobody)}
	case r.voteBarrier().last.index == 0:
		return &wait{"every disk is empty; bring back the data folders, or restore a backup", empty}
	case len(empty)+excused > tolerated && !d.AcceptLoss:
		return &wait{fmt.Sprintf("%d of the five disks are empty or given up, so something saved may be lost; "+
			"bring one back, restore a backup, or accept the loss", len(empty)+excused), empty}
	}
	return nil
}

func nobody(node NodeID) bool { return node == topology.Nobody }

// vacant reports whether all who answered have fenced off the seat's last holder.
func (r roll) vacant(seat int) bool {
	return !slices.ContainsFunc(r.answers[:], func(a *peerStatus) bool { return a != nil && !nobody(a.seats[seat]) })
}

func (g *Replica) quiet() bool { return g.host.Clock.Now().Sub(g.opened) < quietStart }

// census returns once the seat may take part, or nil if it is closed first.
func (g *Replica) census() *voteBarrier {
	g.setWait(&wait{reason: "it has just started, and is letting its old votes expire"})
	for g.quiet() {
		if !clock.Sleep(g.ctx, quietStart-g.host.Clock.Now().Sub(g.opened)) {
			return nil
		}
	}
	for {
		if f := g.count(); f != nil {
			return f
		}
		if !clock.Sleep(g.ctx, probeInterval/2) {
			return nil
		}
	}
}

// count takes one round of the census, and returns nil if it settles nothing.
func (g *Replica) count() *voteBarrier {
	decision, began := g.decision(), g.host.Clock.Now()
	r := g.callRoll(voteLife/2, roll.warm)
	// In a longer round, more than two disks could each be damaged in turn.
	if g.host.Clock.Now().Sub(began) > voteLife {
		return nil
	}
	if !r.warm() {
		if w := r.cold(decision); w != nil {
			g.setWait(w)
			return nil
		}
		if r.cold(Decision{Stopped: decision.Stopped}) != nil {
			g.store.noteLoss(r.numberLoss(decision))
		}
	}
	g.setWait(nil)
	f := r.voteBarrier()
	return &f
}

// callRoll asks the other seats for their standing, until all have answered or
// failed, or the answers are enough.
func (g *Replica) callRoll(timeout time.Duration, enough func(roll) bool) roll {
	ctx, cancel := context.WithTimeout(g.ctx, timeout)
	defer cancel()
	own := g.peerStatus()
	r := roll{self: g.seat}
	r.answers[g.seat] = &own
	type answer struct {
		seat     int
		standing *peerStatus
	}
	answers, asked := make(chan answer, topology.Voters), 0
	for seat, node := range own.seats {
		if seat == g.seat || !g.host.reaches(node) {
			continue
		}
		asked++
		g.work.Go(func() { answers <- answer{seat, g.askPeerStatus(ctx, seat)} })
	}
	for ; asked > 0 && !enough(r); asked-- {
		a := <-answers
		r.answers[a.seat] = a.standing
	}
	g.store.noteLoss(r.loss())
	return r
}

func (g *Replica) askPeerStatus(ctx context.Context, seat int) *peerStatus {
	reply, err := g.call(ctx, seat, methodPeerStatus, func(b []byte) []byte { return b })
	if err != nil {
		return nil
	}
	s, err := decodePeerStatus(reply)
	if err != nil {
		return nil
	}
	return &s
}

func (g *Replica) peerStatus() peerStatus {
	// The reign is read on both sides of the log, so that a leader's answer
	// is of one term.
	reign := g.reign.Load()
	s := peerStatus{last: g.store.last(), term: g.store.votes.hardState().term, seats: g.seats(), loss: g.store.loss.Load()}
	s.leading = reign != nil && reign == g.reign.Load() && reign.term == s.term && !g.slow()
	s.resigned = g.replaceable()
	s.adrift, s.veteran = g.needsLeader(), g.veteran()
	s.fit = s.last.index > 0 && !g.slow() && g.halted.Load() == nil
	if g.raft.Load() != nil {
		s.admitted = true
		s.fit = s.fit && !s.last.before(g.voteBarrier.Load().last)
	}
	return s
}

// Decide gives an operator's decision to this node's seats that are waiting. It
// is forgotten once they catch up, and at a restart.
func (h *Host) Decide(d Decision) {
	for _, g := range h.open() {
		if !g.caughtUp() {
			g.decided.Store(&d)
		}
	}
}

func (g *Replica) decision() Decision {
	if d := g.decided.Load(); d != nil {
		return *d
	}
	return Decision{}
}
