package planner

import (
	"prearm/internal/core/ledger"
	"prearm/protocol/contract"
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

// mustMakeWay reports whether a wasteful load keeps the shard short. Nobody can take its share before its room is free,
// so it goes first, unless another gap is open. A large one also lets more wasteful loads go before it, since each of
// those leaves the shard less short for the next.
func (d *decision) mustMakeWay() bool {
	filled := d.mark(low)
	if !d.batteriesCouldFill(d.keep.Watts) {
		filled = d.mark(whole - contract.TolerancePercent) // no load may fit what is left
	}
	if d.mark(low) >= d.Target || !d.wasteful() || d.others.Floor.Total+d.keep.Watts < filled {
		return false
	}
	return d.keep.Watts <= d.Target.Percent(largeLoss) || !d.others.PlansMoreWasteful(d.a)
}
