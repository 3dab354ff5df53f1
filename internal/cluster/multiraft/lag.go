package multiraft

import (
	"slices"
	"sync/atomic"
	"time"
)

// Slow is a relative word. If every disk takes a second to sync, replacing a
// leader mends nothing, and elections must be given longer. So nodes tell each
// other in their beats how long their writes take.

// A gauge knows how long a node's disk takes over the writes that hold up a group.
type gauge struct {
	latest  atomic.Int64 // the time that the last one took
	stalled atomic.Int64 // the age of the oldest that has not returned
}

// lag is how long a write may be expected to take now.
func (d *gauge) lag() time.Duration { return time.Duration(max(d.latest.Load(), d.stalled.Load())) }

// majorityLag is that of the slowest disk that the group cannot do without.
func (g *Replica) majorityLag() time.Duration {
	h, seats := g.host, g.seats()
	lags := []time.Duration{h.disk.lag()}
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, node := range seats {
		if p := h.peers[node]; p != nil && p.up {
			lags = append(lags, p.lag)
		}
	}
	slices.Sort(lags)
	return lags[min(tolerated, len(lags)-1)]
}

// cornered reports whether the seat reaches a bare majority, and so must wait for
// a slow disk among them, while another seat reaches more nodes and might not have to.
func (g *Replica) cornered() bool {
	if g.majorityLag() < probeInterval {
		return false
	}
	h, seats := g.host, g.seats()
	h.mu.Lock()
	defer h.mu.Unlock()
	others, widest := 0, 0
	for _, node := range seats {
		if p := h.peers[node]; p != nil && p.up {
			others++
			widest = max(widest, p.reach)
		}
	}
	return others == tolerated && widest > h.reach()
}

// electionTime is how long the disks may hold up one election: the candidate
// saves two terms and its vote, and then each voter a term and a vote.
func (g *Replica) electionTime() time.Duration { return 6 * min(g.majorityLag(), longestLag) }

// checkDisk runs at every beat.
func (h *Host) checkDisk() {
	var stalled time.Duration
	groups := h.open()
	for _, g := range groups {
		stalled = max(stalled, g.checkWrites())
	}
	h.disk.stalled.Store(int64(stalled))
	for _, g := range groups {
		slow := stalled >= slowAfter*probeInterval && stalled > slowRatio*g.majorityLag() || g.cornered()
		if g.writes.slow.Swap(slow) != slow && slow {
			g.log.Warn("a slow disk holds this seat up, which will not lead until that changes")
		}
	}
}
