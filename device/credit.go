package device

import (
	"prearm/protocol/unit"
)

// This file says whose the delivered power is: a plan's, the fallback's or a test's (promise 10). One activation can hold
// several responses, and what is left of the last dip's.

// delivered returns what counts in the running activation's report.
func (d *Device) delivered(now unit.Instant) unit.Watts { return d.credited(d.underBaseline(now)) }

// credited returns as much of some power as counts there. A test's is in no real dip's report, even on its way back.
func (d *Device) credited(w unit.Watts) unit.Watts {
	if d.activated && d.activation.afterTest && (!d.config.Switched || d.realSetpoint() == 0) {
		return min(w, d.realSetpoint())
	}
	return w
}

// realSetpoint returns what the setpoint would be if there had been no test.
func (d *Device) realSetpoint() unit.Watts {
	switch r := &d.response; {
	case r.test:
		return 0
	case r.earlier.test:
		return min(r.watts, d.setpoint)
	}
	return d.setpoint
}

// noteTestOver takes every reading, and ends the time after a test once none of its power is left.
func (d *Device) noteTestOver(now unit.Instant) {
	if d.activated && d.activation.afterTest && d.realSetpoint() == d.setpoint && d.underBaseline(now) <= d.delivered(now) {
		d.activation.afterTest = false
	}
}

// A split divides an activation's joules between plans and the fallback.
type split struct {
	planned, fallback float64
	// fallbacksPart is the fraction of any further energy that is the fallback's.
	fallbacksPart float64
}

// upTo returns the split once the activation has so many joules.
func (s split) upTo(joules float64) split {
	more := joules - s.planned - s.fallback
	s.fallback += more * s.fallbacksPart
	s.planned += more * (1 - s.fallbacksPart)
	return s
}

// noteSources follows every change in what the running responses ask for. A remainder has only what it adds.
func (d *Device) noteSources(now unit.Instant) {
	a, r := &d.activation, &d.response
	own, part := 1.0, 0.0
	if r.earlier.watts > r.watts {
		own = float64(r.watts) / float64(r.earlier.watts)
	}
	if r.version == 0 {
		part += own
	}
	if r.earlier.curve.Watts == 0 {
		part += 1 - own
	}
	if d.activated && part != a.split.fallbacksPart {
		a.split = a.split.upTo(a.energy + a.sinceLastPoint(now))
		a.split.fallbacksPart = part
	}
}
