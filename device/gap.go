package device

import (
	"cmp"
	"slices"

	"prearm/protocol/unit"
)

// A gap is a time in a response for which the equipment could not be read. It has the activation's figures as
// they were when it began.
type gap struct {
	began     unit.Instant
	delivered unit.Watts
	energy    float64
	power     polyline
	// released is when the activation ended, if it did so in the gap.
	released unit.Instant
}

// bridgeGap takes news of the equipment, and what it delivered until then. A gap counts as no delivery, since no
// reading may ever end it. If one does, and shows the response still in force, the gap is counted again at the lesser
// of the readings on its two sides (promise 10).
func (d *Device) bridgeGap(now unit.Instant, e Equipment, delivered unit.Watts) {
	a, g := &d.activation, d.activation.gap
	switch {
	case !d.activated && g == nil:
	case d.setpoint == 0 || e.Idle || e.Least == OffLimits:
		d.dropGap()
	case e.Unread && g == nil && delivered > 0:
		a.gap = &gap{began: now, delivered: delivered, energy: a.energy, power: a.power}
		a.gap.power.points = slices.Clone(a.power.points)
	case !e.Unread && g != nil:
		if least := min(g.delivered, d.baseline-e.Draw); least > 0 {
			a.energy, a.power = g.energy, g.power
			a.addPoint(g.began, least)
			a.addPoint(cmp.Or(g.released, now), least)
			d.amendReport()
		}
		d.dropGap()
	}
	a.power.tentative = a.gap != nil
}

// holdReportForGap keeps back the report that has just been filed, if a reading may yet end its gap. Nothing else
// waits: the cluster hears at once that the equipment is not offered.
func (d *Device) holdReportForGap(now unit.Instant) {
	if g := d.activation.gap; g != nil {
		g.released = now
		d.disk.heldBack = true
	}
}

// amendReport gives a report that is held back the activation's new figures.
func (d *Device) amendReport() {
	if k := &d.disk; k.heldBack {
		filed, amended := &k.Reports[len(k.Reports)-1], d.activation.report(d.activation.gap.released)
		filed.Energy, filed.Power = amended.Energy, amended.Power
		k.changes++
	}
}

// dropGap leaves the activation's figures as they stand.
func (d *Device) dropGap() {
	d.activation.gap, d.activation.power.tentative, d.disk.heldBack = nil, false, false
}
