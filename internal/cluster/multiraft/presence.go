package multiraft

import (
	"slices"
	"time"
)

// A leader is replaced as soon as it is late, since a needless election costs little. Homes are moved, and
// their resends served twice, only if a node is gone: in a storm every node may be late.

// A presence says whether a peer is there, however late.
type presence struct {
	there    bool
	since    uint64 // a tick
	returned bool   // it has been there before
	sees     int    // how many others it last found there
}

// note takes a probe's answer.
func (p *presence) note(sees int, now uint64) {
	if !p.there {
		p.there, p.since = true, now
	}
	p.sees = sees
}

func (p *presence) end() { p.returned, p.there = p.returned || p.there, false }

func (p *presence) settled(now uint64) bool { return p.there && now-p.since >= wellPeerTicks }

// peersThere counts the other nodes that are there. The caller holds h.mu.
func (h *Host) peersThere() (nodes int) {
	for _, p := range h.peers {
		if p.presence.there {
			nodes++
		}
	}
	return nodes
}

// WellPeers returns the other nodes that have been there for wellPeerTicks, see as many nodes as this one does, and are not slow.
func (h *Host) WellPeers() []NodeID {
	h.mu.Lock()
	defer h.mu.Unlock()
	sees := h.peersThere()
	well := make([]NodeID, 0, sees)
	for id, p := range h.peers {
		if p.presence.settled(h.ticks.Load()) && p.presence.sees >= sees && !h.Slow(id) {
			well = append(well, id)
		}
	}
	return well
}

// AbsentPeers returns the nodes that are gone, or have not been back for wellPeerTicks. If that is
// most of them, it is more likely this one that was away, and it returns none.
func (h *Host) AbsentPeers() (absent []NodeID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for id, p := range h.peers {
		if !p.presence.there || p.presence.returned && !p.presence.settled(h.ticks.Load()) {
			absent = append(absent, id)
		}
	}
	if 2*len(absent) > len(h.peers) {
		return nil
	}
	slices.Sort(absent)
	return absent
}

// RoundTrip returns how long the quicker half of the peers now take to answer a probe. A dead minority does not lengthen it.
func (h *Host) RoundTrip() time.Duration { return time.Duration(h.roundTrip.Load()) }

// noteRoundTrip runs at every tick. The caller holds h.mu.
func (h *Host) noteRoundTrip() {
	trips := []time.Duration{0} // its own
	for _, p := range h.peers {
		switch {
		case !p.presence.there:
		case p.asked:
			trips = append(trips, max(p.took, time.Since(p.askedAt)))
		default:
			trips = append(trips, p.took)
		}
	}
	slices.Sort(trips)
	h.roundTrip.Store(int64(trips[len(trips)/2]))
}
