package planner

import (
	"prearm/protocol/admission"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A product may admit loads to only a part of its share. They take turns at so little that a dip is paid in full though
// all of them stay off, and fill the rest only where batteries cannot. No sale needs more than that part, but if offers
// fall, covering the target comes first. See journal/droop.md.

// quota returns how much of the target the loads take turns at.
func (d *decision) quota() unit.Watts {
	limited := admission.LoadsPart(d.Product) < whole && d.follows()
	standBy := d.batteriesFirst(d.others) && !d.Gathering // while its own homes come back, whichever is first fills the gap
	if !limited && !standBy {
		return 2 * d.Target
	}
	return d.Target.Percent(high - Aim)
}

// withinQuota takes the share from a load that is beyond the quota, if batteries can do without it.
func (d *decision) withinQuota(want unit.Watts) unit.Watts {
	o := d.others
	if want == 0 || !d.a.Switched || !d.atRest() {
		return want
	}
	if d.inTheWay() && d.mayLeaveGap() {
		return 0
	}
	if o.PlannedSwitched+want <= d.quota() {
		return want
	}
	batteries := o.Fillable - o.OfferedSwitched
	if d.newcomer() || batteries+o.PlannedSwitched >= d.mark(Aim) && d.mayStandBy(batteries-(o.Planned.Total-o.PlannedSwitched)) {
		return 0
	}
	return want
}

// mayStandBy reports whether the target is covered without the load, or soon will be by batteries with so much to spare.
func (d *decision) mayStandBy(spare unit.Watts) bool {
	switch gap := d.Target - d.others.Floor.Total; {
	case gap <= 0:
		return true
	case d.keep.Watts > 0: // the surplus is too small for a large load to leave by
		return d.others.Floor.Total+d.keep.Watts >= d.mark(low) && gap <= d.Target.Percent(contract.TolerancePercent-1)
	default: // steep steps can leave batteries no room
		return spare > soonFills*gap && d.roomForBatteries() >= gap
	}
}

// The rest is about loads whose steps are too large for their line. No sale counts on one, so it gets a share only
// where more was sold, or offers have fallen.

// coarse reports whether a step is one of those. A load that is still off has its room already.
func (d *decision) coarse(watts unit.Watts) bool {
	return (d.eases() || d.follows()) && watts > admission.LargestStep(d.Product, d.Target) && d.a.Holding.Watts == 0
}

// fine returns what the equipment offers that is not too large.
func (d *decision) fine() unit.Watts {
	return d.others.OfferedUpTo(min(admission.LargestStep(d.Product, d.Target), d.a.Offer*3/4))
}

// lastResort reports whether such a load is needed for a gap: the rest offer too little, or responses leave them no room.
func (d *decision) lastResort() bool {
	o := d.others
	gap := d.mark(whole) - o.Planned.Total
	blocked := d.responsesTakeRoom() && (d.a.Recalled || d.roomForBatteries() < gap)
	return gap > 0 && !d.newcomer() && (d.fine() < d.mark(coveredAt) || blocked)
}

// responsesTakeRoom reports whether loads that are off take more of the ceiling than their plans do: by having none, or a deeper step.
func (d *decision) responsesTakeRoom() bool {
	o := d.others
	return o.UnplannedResponses > 0 ||
		o.Holding > 0 && o.ByShape[plan.Line].Needs(d.Product) > o.Staircase().Needs(d.Product)+d.Target.Percent(contract.TolerancePercent)
}

// inTheWay reports whether a load has such a step and is not needed, as after the share has shrunk. The rest have its
// room only once it has gone, so it is asked back until no other gap is open.
func (d *decision) inTheWay() bool {
	return d.a.Switched && d.coarse(d.keep.Watts) && d.atRest() && d.Limit > 0 && !d.responsesTakeRoom() && d.fine() >= d.Target
}

// mayLeaveGap reports whether the shard would be short by that load alone, or can come no nearer to that beside it.
// It can while another load has only just left, and that room is yet to be free.
func (d *decision) mayLeaveGap() bool {
	gap := d.mark(whole) - d.others.Floor.Total - d.keep.Watts
	return gap <= 0 || gap <= d.Target.Percent(whole-coveredAt) && d.roomForBatteries() < gap && !d.isClosing(gap)
}
