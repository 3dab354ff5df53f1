package planner

import (
	"cmp"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A static load that is still off is over the droop line near the trigger. A lease after the change, promise 5 holds its
// region to the greater of the line and the peak of those responses. That is tight only at the levels where the two meet, and
// a share need not be given up for it. A plan that does not fit there waits at the foot of the line, and moves back as loads return.

// foot is the form that takes the least room under a droop line: a step at the deepest level.
var foot = plan.Curve{Level: plan.Deepest}

// StaticLoads describes the static responses whose loads are coming back under droop.
type StaticLoads struct {
	// Peak is the most that they have surely added up to.
	Peak unit.Watts
	// StillOff is how much may be off when the lease after the change is over, or now if it is.
	StillOff unit.Watts
}

// besideStaticLoads moves a plan to the foot, if the region would otherwise be over its limit once that lease is over.
func (d *decision) besideStaticLoads(c plan.Curve) plan.Curve {
	staticResponse := d.a.Holding.Covers(plan.Curve{Watts: 1})
	if d.Static.StillOff == 0 || staticResponse || d.a.Frozen || c.Watts == 0 {
		return c
	}
	// By then the other static plans and responses will have given way to droop plans.
	then := d.others.Ceiling
	gone := max(0, then.Steps[0]-d.Static.StillOff)
	then.Steps[0] -= gone
	then.Line += gone
	// Only the shape is judged here. Too many watts are cut as at any other time.
	size := max(d.kept().ceiling(), then.Total+c.Watts)
	peak := d.Static.Peak
	if d.repaying() {
		peak = d.peakBeforeCrossing(size) // a loan cannot go back while the fleet's limit needs it
	}
	if then.RoomAbove(peak, c, size) >= c.Watts {
		return c
	}
	return foot.WithWatts(c.Watts)
}

// peakBeforeCrossing returns the peak, but no more than a line of the given size has at the crossing. From there on,
// the fleet's limit counts on every shard's being under its line.
func (d *decision) peakBeforeCrossing(size unit.Watts) unit.Watts {
	return min(d.Static.Peak, size*unit.Watts(cmp.Or(d.Crossing, plan.Deepest))/unit.Watts(plan.Deepest))
}

// roomUnderPeak returns the largest share of a form for which the peak of the static responses leaves room.
func (d *decision) roomUnderPeak(form plan.Curve) unit.Watts {
	counted := d.a.Ceiling()
	if d.Static.Peak == 0 || d.others.Hidden > 0 || !form.WithWatts(counted.Watts).Covers(counted) && counted.Level != plan.Deepest {
		return 0
	}
	size := d.kept().ceiling()
	// The allowance ends with the last response, so the plans must also fit by themselves.
	room := min(d.others.Ceiling.RoomAbove(d.peakBeforeCrossing(size), form, size), d.others.Planned.Room(form, d.Product, size))
	if room < counted.Watts {
		return 0
	}
	return room
}

// batteryForm returns a battery's form under droop. That is the line, unless static loads leave it no room.
func (d *decision) batteryForm(want unit.Watts) plan.Curve {
	line := plan.Curve{Shape: plan.Line}
	switch {
	case d.keep.Level == plan.Deepest && d.room(line) < min(want, d.keep.Watts):
		return foot
	case d.keep.Watts == 0 && d.Static.StillOff > 0 && d.room(line) < want:
		return foot
	default:
		return line
	}
}

// leaveFoot returns the level for a switched load whose step is at the foot. If that is crowded, the load
// moves to the emptiest level as soon as there is room.
func (d *decision) leaveFoot(watts unit.Watts) plan.Level {
	crowded := d.others.Planned.Steps[plan.Deepest] > 2*d.others.PlannedSwitched/unit.Watts(plan.Deepest)+watts
	if !crowded || d.Lending || d.a.Frozen {
		return plan.Deepest
	}
	if level := d.emptiest(watts); d.room(plan.Curve{Level: level}) >= watts {
		return level
	}
	return plan.Deepest
}
