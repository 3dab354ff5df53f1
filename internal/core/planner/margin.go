package planner

import (
	"prearm/internal/core/ledger"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// A load still sheds when it has come to draw 5% more than its plan, even if that is over its rating. A rise in the
// voltage does that to all of them at once. The ledger counts that for the loads that have been seen over their ratings.
// For the rest, plans keep the margin free under the ceiling (promise 5). It is spent only where the 97% needs that room,
// and [Unmargined] then says how much. See journal/admission.md.

// marginFor returns the margin, with the device that is being decided. It is spent in a hand-over that needs the loads, in a late swap,
// and where loads are larger than the tolerance, with too few batteries to fill what they leave.
func (b Budget) marginFor(a *ledger.Account, others *ledger.Totals) unit.Watts {
	coarse := b.Largest > b.Target.Percent(contract.TolerancePercent)+others.Offered-others.OfferedSwitched
	if b.FillCeiling && !b.Product.WantsSurplus() && !b.batteriesFirst(others) || b.Lacking > 0 || coarse {
		return 0
	}
	return others.PlannedMargin + a.Margin(a.Offer)
}

// batteriesFirst reports whether the loads stand by for a hand-over, since batteries can carry the target. They need no margin, so
// it then has all the room. It begins several check-ins before the first lease ends.
func (b Budget) batteriesFirst(others *ledger.Totals) bool {
	return b.HandingOver && b.FillCeiling && others.Fillable-others.OfferedSwitched >= b.Target.Percent(contract.CeilingPercent)
}

// marginOfLeavers returns the room that those loads keep until they have gone. A battery is raised while a load has yet to hear of its cut.
func (d *decision) marginOfLeavers() unit.Watts {
	if !d.batteriesFirst(d.others) || d.margin == 0 {
		return 0
	}
	return d.others.Margin + d.a.Margin(d.a.Offer)
}

// Unmargined returns how much of the loads' margin does not fit beside what is in force, under the ceiling of a budget.
func Unmargined(t *ledger.Totals, budget unit.Watts) unit.Watts {
	return max(0, t.Margin-max(0, budget.Percent(contract.CeilingPercent)-t.Ceiling.Total))
}

// underMargin returns the most that a mark may be. The marks keep their order, a quarter as far apart.
func (b Budget) underMargin(percent int) unit.Watts {
	if b.margin == 0 {
		return ledger.Unbounded
	}
	return max(0, b.Target.Percent(contract.CeilingPercent)-b.headroom-b.margin-b.Target.Percent(high-percent)/4)
}

// tooMuchLoad reports whether loads alone would pass full pay or the margin, if this one had so many watts. No battery's cut could mend that.
func (d *decision) tooMuchLoad(watts unit.Watts) bool {
	loads := d.others.PlannedSwitched + watts
	return loads > d.paidInFull() || d.margin > 0 && loads > d.underMargin(high)
}
