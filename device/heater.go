package device

import "prearm/protocol/unit"

// A heater that draws nothing after its hand-back is either slow to come on, and still delivers, or its thermostat
// has opened, and it does not (promise 10). So that time is a [gap], which is paid unless the heater stays off for
// the whole of resumeTimeout. The baseline stays meanwhile, so a meter that is merely late costs no response.

// awaitHeater opens that gap, once the hand-back is overdue.
func (d *Device) awaitHeater(now unit.Instant) {
	r := &d.resumption
	if d.config.Thermostat && r.overdue(now) && d.activated && d.activation.gap == nil && d.delivered(now) > 0 {
		d.openGap(now, d.delivered(now))
		d.stepToZero(now)
		r.staysOff = true
	}
}

// followHeater takes every reading, before anything else does.
func (d *Device) followHeater(now unit.Instant, e Equipment) {
	if e.Idle || e.Draw > d.resumption.level+d.baseline.Percent(2) {
		d.trustHeater(now)
	}
}

// trustHeater pays the gap: the heater has come on, or something has happened that keeps it from showing whether it would.
func (d *Device) trustHeater(now unit.Instant) {
	if !d.resumption.staysOff {
		return
	}
	d.expireGap(now, false)
	if d.activation.gap != nil {
		d.payGap(now, d.equipment.Draw)
	}
	d.resumption.staysOff = false
}
