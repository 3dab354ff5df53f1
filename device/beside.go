package device

import "prearm/protocol/unit"

// This file is for a shell that runs a device of each side on one battery.

// Resumed reports whether the equipment's draw is known to be the home's own, with nothing left in it of this device's commands.
func (d *Device) Resumed(now unit.Instant) bool {
	r := &d.resumption
	obeyed := r.shown || r.noisy() && r.readSince()
	mayRise := r.watching && r.lastRise > 0
	return !d.affectsDraw(now) || d.setpoint == 0 && obeyed && !mayRise
}

// AnswersGrid reports whether a real activation, or its response, is running.
func (d *Device) AnswersGrid() bool { return (d.activated || d.setpoint > 0) && !d.activation.test }

// AnswersTest reports whether a test is playing, or the equipment may still be giving what its signal asked for.
func (d *Device) AnswersTest(now unit.Instant) bool {
	return d.Testing() || d.activation.test && !d.Resumed(now)
}

// AbandonTest ends a test that is playing, and hands back at once whatever its signal asked for. It is for a real
// activation or an earlier test of the other side, whose response that would cancel (promise 1).
func (d *Device) AbandonTest(now unit.Instant) {
	if d.Testing() || d.TestsLine() {
		d.stopTest(now)
	}
	if d.responding && d.activation.test {
		d.handBack(now)
	}
}
