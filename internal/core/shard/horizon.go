package shard

import (
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// A backup knows nothing of a lease that is lengthened after it, so the homes must remember that for it (promise 5).
// Each reply tells them the horizon, within which every plan ends, and each request gives it back. No longer lease is
// granted until so many homes have that on disk that a restored shard's inquiry must hear of it.

// awarePercent of the homes must know of a longer lease. Any half of the homes then has a fifth that do, which is twice longerPercent.
const awarePercent = 60

// leastRoster is the fewest homes that a backup is allowed for. With fewer, a handful that are away would hold the lease back.
const leastRoster = 50

type horizon struct {
	// told says that replies carry the horizon. They need not until the lease has been lengthened, or homes may hold a wrong one.
	told bool
	// allowed is the longest lease that may be granted. While the terms have a longer one, aware counts the homes that know of it.
	allowed time.Duration
	aware   int
	// lastEnd is when, on the slow clock, the last plan ends.
	lastEnd unit.Instant
}

// noteLease runs before an assignment replaces the shard's.
func (s *Shard) noteLease(o *Assignment) {
	h, old := &s.horizon, &s.assignment
	if old.Revision == 0 {
		h.allowed = o.Terms.Lease
		return
	}
	h.allowed = min(h.allowed, o.Terms.Lease)
	h.told = h.told || o.Terms.Lease > old.Terms.Lease || o.Epoch != old.Epoch || o.LastTheft != old.LastTheft
	if o.Terms.Lease != old.Terms.Lease {
		h.aware = 0
		for i := range s.contacts {
			s.contacts[i].aware = false
		}
	}
}

// awaitsHomes reports whether the terms have a longer lease than may be granted yet.
func (s *Shard) awaitsHomes() bool { return s.horizon.allowed < s.assignment.Terms.Lease }

// hearHorizon counts a home that gives the longer lease back.
func (s *Shard) hearHorizon(c *contact, q *checkin.Request) {
	if s.awaitsHomes() && !c.aware && q.Horizon >= s.assignment.Terms.Lease {
		c.aware = true
		s.horizon.aware++
	}
}

// pursueHorizon allows the longer lease once enough homes know of it. A restored shard hears only those
// that its backup had. The roster grows at its end, so there must be enough in every first part of it.
func (s *Shard) pursueHorizon() {
	if !s.awaitsHomes() || s.horizon.aware == 0 || s.horizon.aware*100 < s.enrolled()*awarePercent {
		return
	}
	var homes, aware int
	for i := range s.contacts {
		if s.roster.members[i].Revoked != 0 {
			continue
		}
		homes++
		if s.contacts[i].aware {
			aware++
		}
		if homes >= leastRoster && aware*100 < homes*awarePercent {
			return
		}
	}
	s.horizon.allowed = s.assignment.Terms.Lease
}

// heldLease returns [Summary.HeldLease].
func (s *Shard) heldLease() time.Duration {
	if s.awaitsHomes() && s.enrolled() > 0 {
		return s.horizon.allowed
	}
	return 0
}

// limit returns what may be granted of a lease, and notes when that ends.
func (h *horizon) limit(lease time.Duration, now unit.Instant) time.Duration {
	lease = min(lease, h.allowed)
	h.lastEnd = max(h.lastEnd, now.Add(lease))
	return lease
}

// horizonFor returns [checkin.Reply.Horizon]. While plans are forgotten, a home keeps what it knows of them for a further restore.
func (s *Shard) horizonFor(q *checkin.Request) time.Duration {
	if !s.horizon.told {
		return 0
	}
	own := max(s.assignment.Terms.Lease, s.horizon.lastEnd.Sub(s.ledger.Now.Slow))
	if s.relearning() {
		return max(own, q.Horizon)
	}
	return own
}
