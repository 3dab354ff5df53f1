package check

import (
	"fmt"
	"slices"
	"time"

	"prearm/internal/sim/history"
)

// This file judges a run in which a node was stolen. The thief's replies are held
// only to the envelope. The cluster's own are held to every promise, and so:
//
//   - a report counts as saved only when the cluster has said so;
//   - the cluster's own plans keep to the ceiling at every moment;
//   - once the thief is shut out, the cluster raises no share unless all plans,
//     the thief's too, then keep to the ceiling.
//
// A plan is the thief's if the thief granted it, or gave it up in the home's name
// while it had the keys to do so.

// forgedRequestDelay is how long a forged request may take to reach its shard.
const forgedRequestDelay = time.Second

// forgeries are the thief's replies to one home, and its requests in that home's name.
type forgeries struct {
	replies []history.ForgedReply
	// spokenFor has the times of those requests, from before the thief was shut out.
	spokenFor []time.Duration
}

// A raisedShare is a moment at which a home took a larger share from the cluster than it had in force.
type raisedShare struct {
	device uint64
	region int
	at     time.Duration
}

// sortForgeries files the thief's record by device.
func (w *world) sortForgeries() {
	if w.Theft == nil {
		return
	}
	w.forgeries = map[uint64]forgeries{}
	for _, reply := range w.Theft.Replies {
		f := w.forgeries[reply.Device]
		f.replies = append(f.replies, reply)
		w.forgeries[reply.Device] = f
	}
	for _, request := range w.Theft.Requests {
		if request.At < w.Theft.ShutOut {
			f := w.forgeries[request.Device]
			f.spokenFor = append(f.spokenFor, request.At.Sub(w.Zero))
			w.forgeries[request.Device] = f
		}
	}
}

// isForged reports whether a reply that the device got came from the thief.
func (d *device) isForged(got *history.Record) bool {
	return slices.ContainsFunc(d.forgeries[d.life.ID].replies, func(forged history.ForgedReply) bool {
		return forged.Request == got.Request && forged.Version == got.Version
	})
}

// hasForgedBoot reports whether a request's boot count is one that the thief told the device to use.
func (d *device) hasForgedBoot(request uint64) bool {
	return slices.ContainsFunc(d.forgeries[d.life.ID].replies, func(forged history.ForgedReply) bool {
		return forged.Restart != 0 && uint64(forged.Restart) == request>>32
	})
}

// isThiefs reports whether the plan of a version is the thief's, by the given time.
func (d *device) isThiefs(version uint64, by time.Duration) bool {
	g := d.grant(version)
	if g == nil {
		return false
	}
	return g.forged || slices.ContainsFunc(d.forgeries[d.life.ID].spokenFor, func(at time.Duration) bool {
		return at <= by && g.asked <= at+forgedRequestDelay
	})
}

// sustainOf returns the longest sustain time that a plan may have. A home knows the contract only from its
// plans, so a thief's is held to the envelope alone.
func (d *device) sustainOf(version uint64) time.Duration {
	if g := d.grant(version); g != nil && g.forged {
		return d.life.Envelope.Hold - restoreWithin
	}
	return d.Sustain
}

// clustersInForce returns the curves in force at a moment, less those that are the thief's.
func (d *device) clustersInForce(m *moment) [3]history.Curve {
	curves := m.inForce()
	if d.Theft == nil {
		return curves
	}
	for i, version := range [3]uint64{m.planVersion, m.version, m.carriedVersion} {
		if d.isThiefs(version, m.to) {
			curves[i] = history.Curve{}
		}
	}
	return curves
}

// addThiefsPower adds what the thief's plans put in force, beyond the cluster's, to the region's sum.
func (d *device) addThiefsPower() {
	if d.Theft == nil {
		return
	}
	var last int64
	for i := range d.moments {
		m := &d.moments[i]
		watts := most(m.inForce(), deepest) - most(d.clustersInForce(m), deepest)
		d.totals.regions[d.life.Region].thiefs.add(d.totals.tick(m.from-d.host.Offset), watts-last)
		last = watts
	}
}

// noteRaise records a grant that the device is about to hold, if the cluster raised its share after
// the thief was shut out.
func (d *device) noteRaise(g *grant) {
	if d.Theft == nil || g.forged || g.asked < d.Theft.ShutOut.Sub(d.Zero) {
		return
	}
	before := most(d.now.inForce(), deepest)
	for _, m := range d.during(span{g.asked, forever}) {
		before = max(before, most(m.inForce(), deepest))
	}
	if int64(g.curve.Watts) > before {
		d.findings.raises = append(d.findings.raises, raisedShare{d.life.ID, d.life.Region, d.now.from - d.host.Offset})
	}
}

// checkRaises judges each share that the cluster raised after the thief was shut out.
func (f *fleet) checkRaises() {
	p := f.newPlans()
	for _, r := range f.findings.raises {
		tick := f.totals.tick(r.at)
		if tick >= f.totals.ticks {
			continue
		}
		p.take(tick)
		levels := p.watts[r.region]
		watts := levels[len(levels)-1] + float64(f.totals.regions[r.region].thiefs[tick])
		due, old := f.contractsAt(r.at)
		limit := max(p.limit(r.region, due, deepest), p.limit(r.region, old, deepest))
		f.findings.Overshoot.Checked++
		if watts > limit {
			f.findings.Overshoot.breaks(func() string {
				return fmt.Sprintf("at %s the cluster raised the share of device %016x, though the plans in force in %s, with the thief's, came to %.0f W, where the limit is %.0f W",
					seconds(r.at), r.device, f.Regions[r.region].Name, watts, limit)
			})
		}
	}
}
