package planner

import (
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// shallowest returns the first level from which a step keeps the staircase under
// a line of its own. That leaves the batteries the same room at every level.
func (d *decision) shallowest(watts unit.Watts) plan.Level {
	steps := &d.others.Planned.Steps
	offered := d.others.Offered + d.a.Offer
	// In parts per thousand, since a product of two powers can overflow.
	switched := 1000 * (d.others.OfferedSwitched + d.a.Offer) / offered
	height := max(d.others.PlannedSwitched+watts, d.Target.Percent(Aim)*switched/1000)

	first, sum := plan.Level(1), watts
	for level := first; level < plan.Deepest; level++ {
		sum += steps[level]
		if sum*unit.Watts(plan.Deepest) > height*unit.Watts(level) {
			first = level + 1
		}
	}
	return first
}

// stair finds a switched load its step on the droop line: the emptiest level
// that is deep enough.
func (d *decision) stair(watts unit.Watts) plan.Curve {
	steps, first := &d.others.Planned.Steps, d.shallowest(watts)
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
	return plan.Curve{}
}

// flatten returns the step for a load that has one: the same, unless the
// staircase is too steep. If the budget has shrunk, shedding shares brings the
// total down but not the slope, and the old budget could never be given up. And
// in a small region, one large step leaves batteries no room to fill a gap.
// A shard that is lending must keep the whole slope of its steepest step.
func (d *decision) flatten(watts unit.Watts) plan.Level {
	level := d.keep.Level
	if d.overfull() {
		return level
	}
	needs := func() unit.Watts {
		with := d.others.Planned
		with.Steps[level] += watts
		return with.Needs(d.Product)
	}
	limit, aim, planned := d.Target.Percent(contract.CeilingPercent), d.Target.Percent(Aim), d.others.Planned.Total+watts
	if slack := limit - aim; watts > slack && planned < d.Target.Percent(low) && needs() > aim {
		limit = planned + slack
	}
	if d.Lending {
		limit = min(limit, planned+watts)
	}
	limit = max(limit, d.others.Planned.Needs(d.Product))
	for level < plan.Deepest && needs() > limit {
		level++
	}
	return level
}
