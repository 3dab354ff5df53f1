package device

import (
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// This file fills in a report's notes: what it assumed, did not measure, and leaves for after the release (promise 10).

// A stopwatch sums the time for which it has run.
type stopwatch struct {
	running bool
	since   unit.Instant
	before  time.Duration
}

func (s *stopwatch) set(now unit.Instant, running bool) { *s = stopwatch{running, now, s.read(now)} }

func (s *stopwatch) read(now unit.Instant) time.Duration {
	if s.running {
		return s.before + max(now.Sub(s.since), 0)
	}
	return s.before
}

// measure brings the running activation's figures up to now.
func (d *Device) measure(now unit.Instant, setpoint unit.Watts) {
	a := &d.activation
	a.measure(now, d.delivered(now), setpoint)
	a.assumedWatts = d.assumedWatts()
	if d.setpoint > 0 {
		a.commanded = true
		a.rebased = a.rebased || d.delivered(now) > 0 && max(d.baseline-a.baseline, a.baseline-d.baseline) > d.config.Rating.Percent(2)
		a.solar = a.solar || d.equipment.Solar
		a.unsettled = a.unsettled || d.start.unsettled
		a.unmeasured.set(now, d.equipment.Unread)
	}
}

// planWayBack is for the release. It notes what the equipment is set to deliver from then until it is handed back.
func (d *Device) planWayBack(now unit.Instant) {
	r, power := d.response, d.delivered(now)
	r.release(now) // a copy: the response itself is released once the report is filed
	if d.equipment.Unread || power > d.setpoint && !d.config.Switched {
		power = d.credited(d.setpoint)
	}
	if r.earlier.test && !r.test {
		r.earlier = remainder{}
	}
	if r.watts == 0 {
		r.ends = min(r.ends, r.earlier.ends) // only the last response's remainder holds the equipment
	}
	left := r.ends.Sub(now)
	if d.setpoint == 0 || power == 0 || left <= 0 {
		return
	}
	if r.earlier.watts > 0 && !d.config.Switched {
		// It steps down to its own response when the remainder of the last ends.
		fall := float64(power) * (1 - float64(min(r.watts, d.setpoint))/float64(d.setpoint))
		power -= unit.Watts(fall * max(r.ends.Sub(max(r.earlier.ends, now)), 0).Seconds() / left.Seconds())
	}
	d.activation.wayBack, d.activation.wayBackPower = min(left, checkin.MaxWayBack), power
}

func (a *activation) notes(now unit.Instant) checkin.Notes {
	return checkin.Notes{
		Given:        true,
		Unsettled:    a.unsettled,
		Rebased:      a.rebased,
		Solar:        a.solar,
		BaselineAge:  a.baselineAge,
		Assumed:      min(unit.FromJoules(a.assumed), checkin.MaxEnergy),
		Unmeasured:   min(a.unmeasured.read(now), a.age(now)),
		WayBack:      a.wayBack,
		WayBackPower: a.wayBackPower,
	}
}
