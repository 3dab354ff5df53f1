package device

import (
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
	"prearm/protocol/warrant"
)

// takeWidening takes a later widening of the envelope, if the authority signed it (promise 9). That may move the band,
// so it waits for the end of any activation. The cluster sends it until it is taken.
func (d *Device) takeWidening(now unit.Instant, signed warrant.Signed) {
	if signed == "" || d.activated || d.Testing() || !d.widen(signed) {
		return
	}
	d.disk.Widening = signed
	d.disk.changes++
	if band := d.config.Envelope.Band(); band != d.band {
		// What was calm in the old band may not have been in this one.
		d.band, d.meter.lastLowOrUnknown, d.meter.sawCalm, d.notCalm = band, now, false, true
		d.restSince = now
	}
}

// widen applies a widening to the envelope, and reports whether it did.
func (d *Device) widen(signed warrant.Signed) bool {
	w, err := signed.Widening(d.config.Authority)
	if err != nil || w.Issued <= d.widened {
		return false
	}
	d.config.Envelope, d.widened = w.Apply(d.config.Envelope), w.Issued
	return true
}

// telemetry returns what a request says of the device, besides its plan.
func (d *Device) telemetry(now unit.Instant) checkin.Telemetry {
	t := checkin.Telemetry{Given: true, Widened: d.widened, Draw: d.equipment.Draw, Delivered: d.underBaseline(now), Test: d.testStart(), Side: d.config.Mirrored}
	if d.equipment.Unread && !d.affectsDraw(now) { // nothing was measured, and it may have been off for days
		t.Draw = 0
	}
	if d.TestsStore() && !d.equipment.Unread {
		t.Restoring = min(max(d.equipment.Restoring, 0), d.config.Rating)
	}
	return t
}
