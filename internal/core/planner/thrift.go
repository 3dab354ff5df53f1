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
	return offered-d.shutOut()+alike >= d.Target.Percent(Aim)-d.displaced()
}

// thrifty takes the share from such a load.
func (d *decision) thrifty(want unit.Watts) unit.Watts {
	switch {
	case d.a.Holding.Watts > 0: // a response's room is taken anyway
		return want
	case d.keep.Watts == 0 && !d.a.Recalled && d.leavesRoom():
		return 0
	case !d.wasteful():
		return want
	case d.a.Frozen && !d.keepsShardShort(): // an activation can last long, with nothing responding
		return min(want, d.keep.Watts)
	default:
		return 0
	}
}

// leavesRoom reports whether a load leaves the room to thriftier homes, which may not have been heard yet. It is recalled if they leave a gap.
// Once it had a share it could make way only at its next check-in, or in a dip only once it was back. The very first home
// takes a share all the same, since nothing shows that others will come.
func (d *decision) leavesRoom() bool {
	headroom := d.a.Headroom(d.a.Offer)
	return d.a.Frozen && d.isLarge(headroom) || d.Gathering && d.others.Planned.Total > 0 && headroom > 0 && (d.isLarge(headroom) || d.displaced() > 0)
}

// keepsShardShort reports whether the load is wasteful, and the shard cannot cover its budget while such loads have shares.
func (d *decision) keepsShardShort() bool { return d.mark(low) < d.Target && d.wasteful() }

// mustMakeWay reports whether such a load is to go now. Nobody can take its share before its room is free, so it goes
// first, unless earlier leavers have yet to be replaced. Where that could leave the shard beyond the promise of 97%, it waits for even a
// small gap to close. If the promise still holds, a load that is large or would break it also lets more wasteful ones go first,
// since each leaves the shard less short. It does not wait for one that is still off, if that would break the promise too.
func (d *decision) mustMakeWay() bool {
	floor := d.others.Floor.Total + d.keep.Watts
	switch {
	case !d.keepsShardShort(), floor < d.mark(whole-contract.TolerancePercent):
		return false
	case d.others.Floor.Total+d.Largest >= d.Target:
		return true
	case d.isClosing(d.mark(low) - floor):
		return false
	default:
		slack := floor + d.Largest - d.Target.Percent(whole-contract.TolerancePercent)
		harms := d.isLarge(d.keep.Watts) || d.keep.Watts > slack
		return !d.risksPromise() || !harms || !d.others.PlansMoreWasteful(d.a, slack)
	}
}

// risksPromise reports whether the shard has 97% of its target, less its largest home, and would have little more without the device.
func (d *decision) risksPromise() bool {
	without := d.others.Floor.Total + d.Largest
	return without < d.Target && without+d.keep.Watts >= d.Target.Percent(whole-contract.TolerancePercent)
}

// waitsToMakeWay reports whether a load that has kept a curve for that reason should soon be asked again. Few loads
// are large or have much headroom, and the others wait only as long as batteries take, so this causes no storm.
func (d *decision) waitsToMakeWay(c plan.Curve) bool {
	if c.Watts == 0 || d.a.Frozen || d.a.Holding.Watts > 0 || !d.keepsShardShort() {
		return false
	}
	return d.isLarge(8*d.a.Headroom(c.Watts)) || d.risksPromise() && (d.isLarge(c.Watts) || d.isClosing(d.mark(low)-d.others.Floor.Total-c.Watts))
}

// recalledAhead returns the spare power that has been recalled, and would fill a gap as well as this device's.
// Where room is scarce, no load does so as well as a battery.
func (d *decision) recalledAhead() unit.Watts {
	if !d.a.Switched && d.displaced() > 0 {
		return max(0, d.others.Recalled-d.others.RecalledLoads)
	}
	return d.others.Recalled
}

func (d *decision) isLarge(share unit.Watts) bool { return share > d.Target.Percent(largeLoss) }

// isClosing reports whether shares are changing hands, or batteries will fill a gap. Otherwise no home may ever fit it.
func (d *decision) isClosing(gap unit.Watts) bool {
	o := d.others
	changing := o.Ceiling.Total-o.Headroom-o.UnplannedResponses-o.Floor.Total > d.Target.Percent(Aim-low)
	return gap > 0 && (changing || d.batteriesCouldFill(gap) && d.roomForBatteries() >= gap)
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
