package planner

import (
	"prearm/internal/core/ledger"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// A load still sheds when it has come to draw 5% more than its plan, even if that is over its rating. A rise in the
// voltage does that to all of them at once. So plans keep that margin under the ceiling (promise 5). The ledger does not
// count it, since a gap could then not be filled while the plans that left it were in force. See journal/admission.md.

// marginFor returns the margin, with the device that is being decided, once it no longer fits above the aim. There is none where
// the 97% needs that room: in a hand-over, and where loads are larger than the tolerance, with too few batteries to fill what they leave.
func (b Budget) marginFor(a *ledger.Account, others *ledger.Totals) unit.Watts {
	margin := others.PlannedMargin + a.Margin(a.Offer)
	coarse := b.Largest > b.Target.Percent(contract.TolerancePercent)+others.Offered-others.OfferedSwitched
	if margin <= b.Target.Percent(contract.CeilingPercent-Aim) || b.FillCeiling || coarse {
		return 0
	}
	return margin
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
