package multiraft

import (
	"slices"
	"sync/atomic"
	"time"

	"prearm/api/topology"
)

// A disk counts as slow only in relation to the others. If every disk takes a second
// to sync, replacing a leader mends nothing, and elections must be given longer.
// So nodes tell each other in their probes how long their writes take.

// A diskGauge knows how long a node's disk takes over the writes that hold up a group.
type diskGauge struct {
	latest  atomic.Int64 // the time that the last one took
	stalled atomic.Int64 // the age of the oldest that has not returned
}

// lag is how long a write may be expected to take now.
func (d *diskGauge) lag() time.Duration { return time.Duration(max(d.latest.Load(), d.stalled.Load())) }

// majorityLag is the lag of the third fastest disk within reach, which every commit waits for.
func (rep *Replica) majorityLag() time.Duration {
	_, lag := rep.lags()
	return lag
}

func (rep *Replica) lags() (least, majority time.Duration) {
	h, seats := rep.host, rep.seats()
	lags := append(make([]time.Duration, 0, topology.Voters+1), h.disk.lag())
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, node := range seats {
		if p := h.peers[node]; p != nil && p.up {
			lags = append(lags, p.lag)
		}
	}
	slices.Sort(lags)
	return lags[0], lags[min(maxFaults, len(lags)-1)]
}

// outreached reports whether the replica reaches a bare majority, and so must wait for
// the slowest disk among them, while another replica reaches more nodes. Nodes do not
// learn of a death or a return at the same moment, so the benefit of the doubt goes to
// this one: it counts all that answered in the last 0.5 s, and the others only their steady peers.
func (rep *Replica) outreached() bool {
	h, seats := rep.host, rep.seats()
	h.mu.Lock()
	defer h.mu.Unlock()
	now := h.ticks.Load()
	var own, ownSeats, widest int
	for node, p := range h.peers {
		if !p.answeredWithin(lostPeerTicks, now) {
			continue
		}
		own++
		if !seats.Has(node) {
			continue
		}
		ownSeats++
		if p.comparable(now) {
			widest = max(widest, p.steadyReach)
		}
	}
	return ownSeats == maxFaults && widest > own
}

// electionTime is how long the disks may hold up one election. The candidate and its voters each save one vote, at the
// same time, and may first have to wait for a sync that is under way. The third is slack.
func (rep *Replica) electionTime() time.Duration { return 3 * min(rep.majorityLag(), maxElectionLag) }

// checkDisk decides, at every tick, which replicas should not lead because of a slow disk.
func (h *Host) checkDisk() {
	stalled := diskGuard{h, &h.writes, h.failLog}.check()
	replicas := h.openReplicas()
	for _, rep := range replicas {
		stalled = max(stalled, rep.guard().check())
	}
	h.disk.stalled.Store(int64(stalled))
	for _, rep := range replicas {
		rep.updateSlow(stalled)
	}
}

// updateSlow marks the replica slow if its own disk has stalled while the majority's
// have not, or if it must wait for a slow disk that another leader could do without.
func (rep *Replica) updateSlow(stalled time.Duration) {
	least, lag := rep.lags()
	ownDiskSlow := stalled >= slowWriteTicks*probeInterval && stalled > slowRatio*lag
	badlyPlaced := lag > probeInterval && lag > slowRatio*least && rep.outreached() // any write may be one tick old
	slow := ownDiskSlow || badlyPlaced
	wasSlow := rep.slow.Swap(slow)
	if slow && !wasSlow {
		rep.log.Warn("a slow disk holds this seat up, which will not lead until that changes", "own_stall", stalled, "majority_lag", lag)
	}
}
