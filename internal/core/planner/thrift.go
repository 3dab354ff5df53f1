package planner

import (
	"prearm/internal/core/ledger"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A switched load takes its rating in the ceiling, and adds only its draw to the floor. Once that displaces other
// plans, shares go to the devices that are nearest to their ratings.

// wasteful reports whether the device's headroom would displace plans, though thriftier devices could cover the budget.
func (d *decision) wasteful() bool {
	if d.displaced() == 0 || d.a.Headroom(d.a.Offer) == 0 {
		return false
	}
	offered, alike := d.others.Thriftier(d.a)
	return offered.Percent(ledger.BatteryUse)+alike >= d.Target.Percent(Aim)-d.displaced()
}

// thrifty takes the share from such a load.
func (d *decision) thrifty(want unit.Watts) unit.Watts {
	switch {
	case d.a.Holding.Watts > 0, !d.wasteful(): // a response's room is taken anyway
		return want
	case d.a.Frozen:
		return min(want, d.keep.Watts)
	default:
		return 0
	}
}

// keepsShardShort reports whether the load is wasteful, and the shard cannot cover its budget while such loads have shares.
func (d *decision) keepsShardShort() bool { return d.mark(low) < d.Target && d.wasteful() }

// mustMakeWay reports whether such a load is to go now. Nobody can take its share before its room is free, so it goes
// first, unless another gap is open.
func (d *decision) mustMakeWay() bool {
	return d.keepsShardShort() && !d.gapIsOpen() && !d.letsOthersGoFirst()
}

// letsOthersGoFirst reports whether a large load would leave the shard short by more than its rating, and
// there are more wasteful ones. Each of those leaves the shard less short for the next.
func (d *decision) letsOthersGoFirst() bool {
	return d.isLarge(d.keep.Watts) && d.others.Floor.Total+d.a.Reach(d.keep).Watts < d.Target && d.others.PlansMoreWasteful(d.a)
}

// waitsToMakeWay reports whether a load that keeps the shard short should soon be asked again. Few are large, so that causes no storm.
func (d *decision) waitsToMakeWay(c plan.Curve) bool {
	return d.isLarge(c.Watts) && !d.a.Frozen && d.a.Holding.Watts == 0 && d.keepsShardShort()
}

func (d *decision) isLarge(share unit.Watts) bool { return share > d.Target.Percent(largeLoss) }

// gapIsOpen reports whether earlier leavers have yet to be replaced. No home may fit a small gap, so that counts only
// while shares are changing hands, or if batteries will fill it.
func (d *decision) gapIsOpen() bool {
	o := d.others
	floor := o.Floor.Total + d.keep.Watts
	switch gap := d.mark(low) - floor; {
	case gap <= 0:
		return false
	case floor < d.mark(whole-contract.TolerancePercent):
		return true
	default:
		changing := o.Ceiling.Total-o.Headroom-o.UnplannedResponses-o.Floor.Total > d.Target.Percent(Aim-low)
		return changing || d.batteriesCouldFill(gap) && d.roomForBatteries() >= gap
	}
}

// roomForBatteries returns the least that the ceiling leaves them, if the load keeps its step.
func (d *decision) roomForBatteries() unit.Watts {
	reach, size := d.a.Reach(d.keep).Watts, d.kept().ceiling()
	slope := reach
	if d.keep.Level > 0 {
		slope = reach * unit.Watts(plan.Deepest) / unit.Watts(d.keep.Level)
	}
	form := plan.Curve{Shape: d.Product.Shape, Rules: d.Product.GrantedRules()}
	return d.others.Room(new(ledger.Account), form, d.Product, max(0, size-reach), max(0, size-slope))
}
