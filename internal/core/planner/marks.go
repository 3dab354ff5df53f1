package planner

import (
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// The planner's marks, as percentages of the budget. Plans cover the budget, and stay within the product's tolerance,
// so that a dip is paid in full. Between high and the contract's ceiling of 105% there is room to refill a gap
// while the plans that left it are still in force.
const (
	whole = 100
	low   = whole + contract.TolerancePercent/3 // under this, whoever checks in fills the gap
	Aim   = whole + contract.TolerancePercent*2/3
	high  = whole + contract.TolerancePercent // over this, shares are only kept or cut

	// Slack is how much of the ceiling can be left free while the plans still aim at 97%.
	Slack = contract.CeilingPercent - (high - Aim) - (whole - contract.TolerancePercent)
)

// mark returns low, Aim or high in watts.
func (b Budget) mark(percent int) unit.Watts {
	if b.Spill > 0 {
		return min(b.besideSpill(percent), b.underMargin(percent))
	}
	return min(b.markAlone(percent), b.underMargin(percent))
}

// markAlone is mark, adjusted only for Lacking, Stuck and FillCeiling.
func (b Budget) markAlone(percent int) unit.Watts {
	usual := max(0, b.Target.Percent(percent)-b.displaced())
	if percent >= whole { // while headroom leaves no surplus, the marks close up under the ceiling
		usual = max(usual, min(b.Target.Percent(percent), b.Target.Percent(high)-b.displaced()-b.Target.Percent(high-percent)/4))
	}
	if b.Lacking > 0 {
		usual = max(usual, min(b.mostPlanned(), b.sold().Percent(percent)))
	}
	if b.Stuck > 0 {
		left := b.Limit.Percent(contract.CeilingPercent) - b.Stuck - b.headroom
		if percent != high {
			left -= b.Target.Percent(high - Aim)
		}
		return max(0, min(usual, left))
	}
	if !b.FillCeiling {
		return usual
	}
	_, over := b.Product.Tolerance()
	perMille := 10 * unit.Watts(min(whole+over, contract.CeilingPercent))
	if percent != high {
		perMille--
	}
	return max(usual, min(b.mostPlanned(), b.Target*perMille/1000))
}

// Displaced returns how much less a budget can plan for, because of its switched loads' headroom. Some of that fits over the high mark.
func Displaced(headroom, budget unit.Watts) unit.Watts {
	return max(0, headroom-budget.Percent(contract.CeilingPercent-high))
}

func (b Budget) displaced() unit.Watts { return Displaced(b.headroom, b.Target) }

// paidInFull returns the most that a dip may get: the tolerance of this contract, or of a larger one before it.
func (b Budget) paidInFull() unit.Watts {
	return max(Tolerated(b.Product, b.Limit+b.Lacking), b.Limit.Percent(high)+b.Beside*high/contract.CeilingPercent)
}
