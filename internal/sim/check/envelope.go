package check

import (
	"time"

	"prearm/internal/sim/history"
)

// This file judges promise 9: whatever a server says, a device keeps within its rating and the limits
// of its credential, and starts nothing above that credential's highest trigger. A grant that the
// device refuses breaks no promise.

// checkPlanFits checks a plan that the device has taken against its rating and its envelope.
func (d *device) checkPlanFits(g *grant) {
	promise, at, limits := &d.findings.Envelope, d.now.from, &d.life.Envelope
	promise.Checked++
	// The allowance for versions grows by one with each microsecond since the boot.
	uptime := at - d.booted
	highest := d.bootVersion + limits.Jump + uint64((uptime + uptime/clockError).Microseconds())
	switch {
	case int64(g.curve.Watts) > int64(d.life.Rating):
		d.breaks(promise, at, "took a plan of %d W, over its rating of %d W", g.curve.Watts, d.life.Rating)
	case g.expiry-g.asked > limits.Lease:
		d.breaks(promise, at, "took a lease of %v, where its credential allows %v", g.expiry-g.asked, limits.Lease)
	case g.version > highest:
		d.breaks(promise, at, "took version %d, where its credential allows up to %d", g.version, highest)
	}
}

// checkStart judges the frequency at which a response starts.
func (d *device) checkStart() {
	at, trigger := d.now.from, float64(d.life.Envelope.Trigger)/1000
	d.findings.Envelope.Checked++
	if low, _ := d.trace.extremes(at-actWithin, at); low > trigger+d.margin {
		d.breaks(&d.findings.Envelope, at, "started a response at %.3f Hz, above its credential's highest trigger of %.3f Hz", low, trigger)
	}
}

// checkPowerFits judges a change of setpoint or of delivery.
func (d *device) checkPowerFits(r *history.Record) {
	promise, now := &d.findings.Envelope, &d.now
	promise.Checked++
	switch {
	case int64(max(r.Asked, r.Watts)) > int64(d.life.Rating):
		d.breaks(promise, now.from, "asked for %d W and delivered %d W, over its rating of %d W", r.Asked, r.Watts, d.life.Rating)
	case now.fallback && r.Asked > now.asked && int64(r.Asked) > int64(d.life.Envelope.Fallback):
		d.breaks(promise, now.from, "asked for %d W on its fallback, where its credential allows %d W", r.Asked, d.life.Envelope.Fallback)
	}
}

// checkHolds checks that no response held the equipment for longer than the envelope allows.
func (d *device) checkHolds() {
	limit := d.life.Envelope.Hold
	for i, a := range d.turns {
		for _, m := range d.during(span{a.responded, forever}) {
			// The next turn takes over a load that is still off, once it responds itself.
			if m.turn > i && d.turns[m.turn].responded <= m.from || m.asked == 0 && m.from >= a.to {
				break
			}
			if due := a.responded + withTolerance(limit); m.asked > 0 && m.to > due {
				d.breaks(&d.findings.Envelope, max(m.from, due), "still held its equipment, where its credential allows %v", limit)
				break
			}
		}
	}
}

// checkSilence judges the time since the device's last reply, if it has sent nothing since.
func (d *device) checkSilence() {
	limit := d.life.Envelope.Silence
	if d.now.from > d.silentFrom+withTolerance(limit) {
		d.breaks(&d.findings.Envelope, d.now.from, "had been silent since %s, where its credential allows %v", seconds(d.silentFrom), limit)
	}
	d.silentFrom = forever
}

// withTolerance returns a limit that a device times by its own clock, plus the tolerance for drift (0.1%)
// and for acting (1 s).
func withTolerance(limit time.Duration) time.Duration { return limit + limit/clockError + actWithin }
