package device

import (
	"cmp"
	"time"

	"prearm/protocol/unit"
)

// takeCommandedBaseline takes the state of a battery that is commanded at rest too. Its baseline is given, so no reading has
// to be taken for the home's own demand: all that is under the baseline counts, until the draw is back there (promise 10).
func (d *Device) takeCommandedBaseline(now unit.Instant, e Equipment) {
	r := &d.resumption
	if d.activated && e.Baseline != d.baseline {
		d.activation.holdUntil(now) // what is delivered changes in a step, and not in a ramp from the last reading
	}
	d.equipment, r.read = e, now
	d.baseline, d.baselineRead, d.fullAt = e.Baseline, now, never
	r.climb, r.timing, d.start = climb{}, false, start{}
	// An earlier command may still be on its way, though the draw is at the baseline.
	obeysBy := max(r.commanded, r.accepted).Add(cmp.Or(r.actuation, time.Second))
	obeyed := r.handedBack() && !r.untaken && !r.inTransit && now >= obeysBy
	if obeyed && !e.Unread && e.Draw >= e.Baseline-d.config.Rating.Percent(1) {
		r.done, r.shown = true, true
	}
	if r.done || !d.affectsDraw(now) {
		d.mostAsked = 0
	}
}
