package battery

import (
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// sides are the two ways that a battery can go. It discharges for [plan.Low], and charges for [plan.High].
var sides = [...]plan.Side{plan.Low, plan.High}

func opposite(side plan.Side) plan.Side { return plan.High - side }

// towards turns a draw into the power that goes a side's way, or back.
func towards(side plan.Side, w unit.Watts) unit.Watts { return -side.Draw(w) }

// Room is how far a battery can go on each side, within the limits of its owner, its inverter and its connection.
type Room [len(sides)]Way

// A Way is one side of a [Room].
type Way struct {
	// Watts and Energy can be counted on, and so sold. Watts is negative if the battery must go the other way by that much.
	Watts  unit.Watts
	Energy unit.Joules
	// The owner may use these too, but they are never sold: a load that absorbs a discharge may stop,
	// and the top of a battery takes charge slowly.
	ExtraWatts  unit.Watts
	ExtraEnergy unit.Joules
}

// most returns the greatest power that the limits allow now (promise 7).
func (w Way) most() unit.Watts {
	if w.Energy+w.ExtraEnergy <= 0 {
		return min(w.Watts+w.ExtraWatts, 0)
	}
	return w.Watts + w.ExtraWatts
}

// bounds returns the draws that the limits allow now. A battery that is full or empty is never forced further.
func (r Room) bounds() (b Bounds) {
	for _, side := range sides {
		b.set(side, max(r[side].most(), -max(r[opposite(side)].most(), 0)))
	}
	return b
}

// Bounds are the least and the greatest of a range of draws.
type Bounds struct{ Least, Most unit.Watts }

// set makes the bound on one side, from the most that may go its way.
func (b *Bounds) set(side plan.Side, most unit.Watts) {
	if side == plan.Low {
		b.Least = -most
	} else {
		b.Most = most
	}
}

// towards returns the most that may go a side's way.
func (b Bounds) towards(side plan.Side) unit.Watts {
	if side == plan.Low {
		return -b.Least
	}
	return b.Most
}

// cut returns the nearest draw within the bounds. If they cross, it is halfway between them.
func (b Bounds) cut(draw unit.Watts) unit.Watts {
	if b.Least > b.Most {
		return (b.Least + b.Most) / 2
	}
	return min(max(draw, b.Least), b.Most)
}

// within returns what is left of the bounds under others, which come first.
func (b Bounds) within(first Bounds) Bounds {
	return Bounds{first.cut(b.cut(b.Least)), first.cut(b.cut(b.Most))}
}
