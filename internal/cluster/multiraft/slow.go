package multiraft

import (
	"slices"
	"time"

	"prearm/internal/cluster/laggard"
)

// checkPace gives the node's gauge one tick's readings.
func (h *Host) checkPace(lateness time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	peers := make([]*laggard.Peer, 0, len(h.peers))
	for _, p := range h.peers {
		peers = append(peers, &p.seen)
	}
	if h.gauge.Note(h.ticks.Load(), lateness, peers) {
		h.Log.Warn("this node is far slower than the others, so it leaves its homes and its leading to them", "limit", h.gauge.Pace().Slow)
	}
	var slow []SlowNode
	if cause := h.gauge.Pace().Slow; cause != laggard.None {
		slow = append(slow, SlowNode{h.self, cause})
	}
	for id, p := range h.peers {
		if p.presence.there && p.seen.Slow != laggard.None {
			slow = append(slow, SlowNode{id, p.seen.Slow})
		}
	}
	slices.SortFunc(slow, func(a, b SlowNode) int { return int(a.ID) - int(b.ID) })
	h.slow.Store(new(slow[:min(len(slow), laggard.Spared(h.peersThere()+1))]))
}

// A SlowNode is one that is passed over: see package [laggard].
type SlowNode struct {
	ID    NodeID
	Cause laggard.Cause
}

// SlowNodes returns those that are passed over, in order. This node may be one. It takes no lock.
func (h *Host) SlowNodes() []SlowNode {
	if slow := h.slow.Load(); slow != nil {
		return *slow
	}
	return nil
}

// Slow reports whether a node is one of the SlowNodes.
func (h *Host) Slow(id NodeID) bool {
	return slices.ContainsFunc(h.SlowNodes(), func(n SlowNode) bool { return n.ID == id })
}
