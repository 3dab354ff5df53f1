package device

import (
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A load that is shed reads zero, whatever it wants. So it is paid for what it drew at its last reading before the
// command, and that reading must be new (promise 10).

// MayShedSoon reports whether the shell should read a load at once, and then often. The median follows a dip two
// readings after the first that shows it, which leaves time for that.
func (d *Device) MayShedSoon() bool {
	newest := d.meter.recent[len(d.meter.recent)-1]
	return d.setpoint == 0 && d.isLoad() && min(newest, d.meter.frequency) < plan.Near
}

// NoteDrawBeforeCommand is for a reading that the newest setpoint had to wait behind, and comes before Observe.
// If that setpoint sheds a load which was at rest, the reading is its baseline.
func (d *Device) NoteDrawBeforeCommand(draw unit.Watts) {
	if !d.resumption.fromRest || d.setpoint == 0 || !d.isLoad() || draw < 0 || draw > OffLimits {
		return
	}
	d.baseline, d.equipment.Draw, d.resumption.level = draw, draw, draw
	if d.activation.toFull == 0 {
		d.activation.baseline = draw
	}
}
