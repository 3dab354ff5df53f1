package planner

import (
	"prearm/internal/plan"
	"prearm/internal/unit"
)

// stair finds a switched load its step on the droop line: the emptiest level
// that keeps the staircase under a line of its own. That leaves the batteries
// the same room at every level.
func (d *decision) stair(watts unit.Watts) plan.Curve {
	steps := &d.others.Planned.Steps
	offered := d.others.Offered + d.a.Offer
	// In parts per thousand, since a product of two powers can overflow.
	switched := 1000 * (d.others.OfferedSwitched + d.a.Offer) / offered
	height := max(d.others.PlannedSwitched+watts, d.Target.Percent(Aim)*switched/1000)

	first, sum := plan.Level(1), watts
	for level := first; level < plan.Deepest; level++ {
		if sum += steps[level]; sum*unit.Watts(plan.Deepest) > height*unit.Watts(level) {
			first = level + 1
		}
	}
	// Ties go by the device's lot and the time, so no home is always first.
	choices := uint64(plan.Deepest-first) + 1
	start := uint64(d.lot) + uint64(d.now)/uint64(rota.Milliseconds())
	best := first + plan.Level(start%choices)
	for i := range choices {
		if level := first + plan.Level((start+i)%choices); steps[level] < steps[best] {
			best = level
		}
	}
	for level := best; level <= plan.Deepest; level++ {
		if form := (plan.Curve{Level: level}); d.room(form) >= watts {
			return form.WithWatts(watts)
		}
	}
	return d.keep
}
