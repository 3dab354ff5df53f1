package multiraft

import (
	"math/rand/v2"
	"slices"
	"time"

	"prearm/api/topology"
	"prearm/internal/cluster/laggard"
)

// A slow leader is replaced by an election among the others, as a dead one is. A transfer would have to go through
// the very link or processor that is slow. Until they have elected one it goes on serving, so a group that needs it loses nothing.

// A SlowNode is one that is far slower than the others: see package [laggard].
type SlowNode = laggard.Verdict

// slowNodes are one tick's verdicts.
type slowNodes struct{ passedOver, named []SlowNode }

// checkPace gives the node's gauge one tick's readings.
func (h *Host) checkPace() {
	r := laggard.Readings{Self: h.self, Processor: time.Duration(h.starved.Load()), Disk: h.disk.lag(), Links: map[NodeID]laggard.Link{}}
	r.Storm, r.Needed = h.InStorm != nil && h.InStorm(), h.Needed != nil && h.Needed()
	for _, id := range h.ring() {
		r.Links[id] = h.Mesh.Lag(id)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	slow := h.gauge.Note(h.ticks.Load(), r)
	for _, n := range slow {
		if p := h.peers[n.ID]; p != nil {
			p.soundAt = h.ticks.Load() + wellPeerTicks
		}
	}
	if len(h.peers)-h.peersThere() > 1 { // the survivors have more than they can carry, and take turns to be late
		slow = slices.DeleteFunc(slow, func(n SlowNode) bool { return n.Cause == laggard.Late })
	}
	next := slowNodes{passedOver: laggard.PassedOver(slow, h.peersThere()+1)}
	next.named = slices.DeleteFunc(slow, func(n SlowNode) bool {
		return n.Cause == laggard.Late || n.Cause != laggard.Disk && !slices.Contains(next.passedOver, n)
	})
	for _, n := range next.named {
		if !slices.Contains(h.NamedSlow(), n) {
			h.Log.Warn("a node is far slower than the others", "slow", n.ID, "limit", n.Cause)
		}
	}
	for _, n := range next.passedOver {
		if !h.Slow(n.ID) && n.Cause == laggard.Late {
			h.Log.Info("a node is far behind the others, and is passed over meanwhile", "late", n.ID, "others_take", h.RoundTrip())
		}
	}
	h.slow.Store(&next)
}

// watchProcessor works out for how much of each second other programs keep this one from running. Its
// naps are of random lengths, or they could keep in step with another program's turns.
func (h *Host) watchProcessor() {
	var mean laggard.Strain
	for h.ctx.Err() == nil {
		h.starved.Store(int64(mean.Note(h.Nap(h.ctx, rand.N(probeInterval)))))
	}
}

func (h *Host) verdicts() slowNodes {
	if slow := h.slow.Load(); slow != nil {
		return *slow
	}
	return slowNodes{}
}

// SlowNodes returns those that are passed over now. This node may be one. It takes no lock.
func (h *Host) SlowNodes() []SlowNode { return h.verdicts().passedOver }

// NamedSlow returns those that the operator is told of. It leaves out any that has only been late for a moment.
func (h *Host) NamedSlow() []SlowNode { return h.verdicts().named }

// Slow reports whether a node is one of the SlowNodes.
func (h *Host) Slow(id NodeID) bool {
	return slices.ContainsFunc(h.SlowNodes(), func(n SlowNode) bool { return n.ID == id })
}

// ousts reports whether a group's leader is slow, and a majority could do without it. No home waits for
// the fleet group, whose leader has long jobs, so that one may be late for a moment. The caller holds h.mu.
func (h *Host) ousts(group GroupID, leader NodeID, seats topology.Seats) bool {
	if leader == h.self || !h.Slow(leader) || group == topology.Fleet && slices.Contains(h.SlowNodes(), SlowNode{ID: leader, Cause: laggard.Late}) {
		return false
	}
	unfit := func(id NodeID) bool { return h.Slow(id) || id != h.self && (h.peers[id] == nil || !h.peers[id].up) }
	return len(slices.DeleteFunc(seats[:], unfit)) > maxFaults
}

// surveySound surveys the seats for an election. If those that are not slow could hold it, it
// neither waits for the others nor heeds them, and a slow asker leaves it to the rest. It tells them
// so when asked, since it goes on believing that it is late after they have stopped, and they would wait for it.
func (e *elector) surveySound(timeout time.Duration) survey {
	h, seats := e.rep.host, e.rep.seats()
	suffice := func(s survey) bool {
		voters, electable := 0, false
		for seat, a := range s.answers {
			switch {
			case h.Slow(seats[seat]):
			case a == nil && h.reaches(seats[seat]):
				return false
			case a != nil && a.passedCensus:
				voters, electable = voters+1, electable || a.electable
			}
		}
		return voters > maxFaults && electable
	}
	s := e.surveyPeers(timeout, suffice)
	sufficient := suffice(s)
	e.abstains.Store(sufficient && h.Slow(h.self))
	if !sufficient {
		return s
	}
	for seat, node := range seats {
		switch {
		case !h.Slow(node):
		case seat == s.self:
			s.answers[seat].electable = false
		default:
			s.answers[seat] = nil
		}
	}
	return s
}
