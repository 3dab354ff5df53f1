package standby

import (
	"maps"
	"slices"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A Witness remembers when one run of a node last heard each shard. Its times are on that node's monotonic clock.
// It keeps nothing on disk, so an old disk cannot make it lie (promise 6).
type Witness struct {
	started unit.Instant
	heard   map[checkin.ShardID]hearing
}

type hearing struct {
	lease Lease
	at    unit.Instant
	ends  unit.Instant // the earliest that the lease can end
}

// NewWitness returns a witness that has heard nothing.
func NewWitness(now unit.Instant) *Witness {
	return &Witness{started: now, heard: make(map[checkin.ShardID]hearing)}
}

// A Notice is a lease on its way to a witness.
type Notice struct {
	Lease Lease
	// Since is a reading of the witness's clock. After it the shard committed an entry, at which the lease had Left to run.
	Since unit.Instant
	Left  time.Duration
}

// Hear takes in a notice, and reports whether it counts. One from before the
// witness started does not: an earlier run may have heard a later lease.
func (w *Witness) Hear(n Notice, now unit.Instant) bool {
	if n.Since < w.started {
		return false
	}
	h := w.heard[n.Lease.Shard]
	if n.Lease.compare(&h.lease) >= 0 {
		h.lease, h.ends = n.Lease, n.Since.Add(n.Left)
	}
	h.at = now
	w.heard[n.Lease.Shard] = h
	return true
}

// A Silence is a witness's word that it has not heard a shard.
type Silence struct {
	Lease Lease // the last that it heard
	// For is at most the time since then. Left is at most what the lease has to run, and may be negative.
	For, Left time.Duration
}

// Silences returns those of the leases that have lapsed, or soon will, if other witnesses say the same.
func (w *Witness) Silences(now unit.Instant) (all []Silence) {
	for _, id := range slices.Sorted(maps.Keys(w.heard)) {
		h := w.heard[id]
		if silent := now.Sub(h.at); h.lease.Watts > 0 && silent > h.lease.Term-h.lease.renewalAge() {
			drift := plan.Drift(silent + h.lease.Term)
			all = append(all, Silence{Lease: h.lease, For: silent - drift, Left: h.ends.Sub(now) - drift})
		}
	}
	return all
}
