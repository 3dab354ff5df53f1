package planner

import (
	"prearm/internal/core/ledger"
	"prearm/protocol/unit"
)

// lasting limits a share of a long timed product, in which no home may take the place of one that drops out. Cars
// leave and tanks run cold, so loads carry only what batteries cannot. Batteries keep near their even parts, so that
// none runs down, and an owner who opts out takes little away. Covering the target comes before both; the surplus does not.
func (d *decision) lasting(want unit.Watts) unit.Watts {
	if d.a.Frozen || d.a.Holding.Watts > 0 || !d.Product.WantsSurplus() {
		return want
	}
	// A home that has only just come, perhaps with the whole fleet, leaves room for the rest. It is recalled if they leave a gap.
	if d.keep.Watts == 0 && !d.a.Sure() && !d.a.Recalled {
		if d.a.Switched {
			return 0
		}
		want = min(want, d.a.Offer.Percent(firstShare))
	}
	o := d.others
	switch gap, batteries := d.Target-o.Floor.Total, o.Fillable-o.OfferedSwitched; {
	case !d.a.Switched && o.PlannedSwitched == 0: // until then, loads need the whole surplus to leave by
		return min(want, max(gap, d.fair()+d.a.Offer.Percent(deadband)))
	case d.a.Switched && (gap <= 0 || d.keep.Watts == 0 && d.batteriesCouldFill(gap)) && batteries.Percent(ledger.BatteryUse)+o.PlannedSwitched >= d.mark(Aim):
		return 0
	}
	return want
}
