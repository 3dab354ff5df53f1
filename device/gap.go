package device

import (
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
}

// bridgeGap takes news of the equipment, and what it delivered until then. A gap counts as no delivery, since no
// reading may ever end it. If one does, and shows the response still in force, the gap is counted again at the lesser
// of the readings on its two sides (promise 10).
func (d *Device) bridgeGap(now unit.Instant, e Equipment, delivered unit.Watts) {
	a, g := &d.activation, d.activation.gap
	switch {
	case !d.activated || d.setpoint == 0 || e.Idle || e.Least == OffLimits:
		a.gap = nil
	case e.Unread && g == nil && delivered > 0:
		a.gap = &gap{now, delivered, a.energy, a.power}
		a.gap.power.points = slices.Clone(a.power.points)
	case !e.Unread && g != nil:
		a.gap = nil
		if least := min(g.delivered, d.baseline-e.Draw); least > 0 {
			a.energy, a.power = g.energy, g.power
			a.addPoint(g.began, least)
			a.addPoint(now, least)
		}
	}
	a.power.tentative = a.gap != nil
}
