package device

import (
	"slices"

	"prearm/protocol/unit"
)

// A batteryRamp tells a battery whose own controller takes over gradually from one that has stepped to a new demand.
// A home's demand changes all the time, so one rise is taken for that. A second, of a like size, shows a ramp.
type batteryRamp struct {
	// watching is set from a hand-back until the draw is back at the baseline of that time, or has stopped rising.
	watching bool
	baseline unit.Watts
	lastRise unit.Watts
}

// followBattery records a battery's new draw. While that is on a ramp, it still delivers and keeps its baseline (promise 10).
func (d *Device) followBattery(now unit.Instant, draw unit.Watts) {
	r, ramp := &d.resumption, &d.resumption.ramp
	if !ramp.watching {
		return
	}
	var noise unit.Watts
	if r.jittery() {
		noise = d.config.Rating.Percent(2)
	}
	switch rise := draw - r.level; {
	case draw >= ramp.baseline, ramp.lastRise > 0 && now.Sub(r.rose) >= riseTimeout:
		ramp.watching = false
		r.done, r.rising = r.done || r.rising, false
	case ramp.lastRise == 0 && (rise < 0 || !r.done && r.obeys(ramp.baseline-draw, noise)):
		r.level = draw
	case rise > max(noise, ramp.lastRise/2):
		if ramp.lastRise > 0 {
			r.done, r.shown, r.rising, r.stalled = false, true, true, false
			r.nextRise = now.Add(2*now.Sub(r.rose) + maxReadingGap)
			d.baseline = ramp.baseline
			d.resumesBy = max(d.resumesBy, now.Add(riseTimeout))
		}
		r.level, r.rose, ramp.lastRise = draw, now, rise
	}
}

// obeys reports whether a draw that is so far under the baseline is that of a recent setpoint.
func (r *resumption) obeys(under, noise unit.Watts) bool {
	return slices.ContainsFunc(r.commands[:], func(command int32) bool {
		w := unit.Watts(command)
		return w > 0 && max(under-w, w-under) <= max(noise/2, w.Percent(1))
	})
}
