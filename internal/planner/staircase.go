package planner

import (
	"prearm/internal/contract"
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

// flatten returns the step for a load that has one: the same, unless the budget
// has shrunk. Shedding shares brings the total down, but may leave the staircase
// too steep for the new line, and then the old budget could never be given up.
func (d *decision) flatten(watts unit.Watts) plan.Level {
	level := d.keep.Level
	if d.overfull() {
		return level
	}
	limit := max(d.Target.Percent(contract.CeilingPercent), d.others.Planned.Needs(d.Product))
	for ; level < plan.Deepest; level++ {
		with := d.others.Planned
		if with.Steps[level] += watts; with.Needs(d.Product) <= limit {
			break
		}
	}
	return level
}
