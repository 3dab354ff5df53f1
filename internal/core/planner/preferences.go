package planner

import (
	"time"

	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// These are the preferences. None can raise a share past the ceiling, since [decision.fit] comes after them all. A mistake
// here costs reserve, pay or even duty. But none may put off the cut that an [decision.overfull] shard owes.

const (
	// deadband, a percentage of a device's offer, is the smallest change of share that is worth a new plan.
	deadband = 15
	// drawNoise, a percentage of its plan, is the largest rise in a switched load's draw that is not worth a new plan.
	drawNoise = 2
	// firstShare, a percentage of its offer, is the most that a battery which a long dip could drain is given to fill
	// a gap, if it has no share. It is recalled for the rest if the gap remains. This applies only where the
	// difference would go mostly to batteries that offer their ratings, and not to switched loads.
	firstShare = 70
	// minOffer is the smallest offer that gets a share, unless there is a gap. A battery that is
	// running out would otherwise be replanned all the way down to a watt.
	minOffer unit.Watts = 200
	// rotationInterval is the period of the rotation in which every switched load takes its turn at holding a share.
	rotationInterval = 10 * time.Minute
	// largeLoss, a percentage of the budget, is a loss that takes a second or two to make up.
	largeLoss = 2
	// soonFills is how many times a gap some homes must have to spare, to fill it at their next check-ins.
	soonFills = 4
)

// preferred returns the share that the device should have, if there is room for it. Each step adjusts the one before.
func (d *decision) preferred() unit.Watts {
	watts := d.want()            // fill a gap, or else share the duty evenly
	watts = d.thrifty(watts)     // where room is scarce, leave it to those that are nearest to their ratings
	watts = d.spare(watts)       // open no gap by a cut
	watts = d.withinQuota(watts) // keep loads to the part that the product admits
	watts = d.lasting(watts)     // run no battery down in a long response
	watts = d.tolerated(watts)   // keep a dip within what the buyer pays for
	watts = d.swapping(watts)    // leave room for a swap of products
	return d.makeRoom(watts)     // leave room for a large load that is needed
}

// want returns the share that the device would get if the ledger let it.
func (d *decision) want() unit.Watts {
	keep, offer := d.keep.Watts, d.a.Offer
	planned := d.others.Planned.Total + keep
	switch {
	case planned < d.mark(low) && d.a.Switched:
		return offer
	case planned < d.mark(low) && keep == 0 && !d.a.AtRating && d.others.OfferedAtRating > d.others.OfferedSwitched:
		return min(offer.Percent(firstShare), d.mark(Aim)-d.others.Planned.Total)
	case planned < d.mark(low):
		return min(offer, d.mark(Aim)-d.others.Planned.Total)
	}
	fair := d.fair()
	switch {
	case d.a.Holding.Watts > 0: // its response stays in the ceiling, so a cut would free nothing
		return keep
	case d.Limit == 0 && planned <= d.mark(high) && !d.overfull(): // no other home could take up what it left
		return keep
	case offer < minOffer:
		return 0
	case d.overfull() && d.cutIsDueNow():
		return d.dueCut()
	case d.a.Frozen: // in mid-event a share is raised only to fill a gap
		return keep
	case d.a.Switched && d.others.PlannedSwitched+keep > d.mark(high): // no battery's cut could mend that, so it does not wait for its turn to end
		return 0
	case planned > d.mark(high):
		return min(keep, fair)
	case max(fair-keep, keep-fair) > offer.Percent(deadband):
		return fair
	default:
		return keep
	}
}

// fair returns the device's even part of the duty: a fraction of its offer for a battery, and that
// fraction of the time for a switched load.
func (d *decision) fair() unit.Watts {
	aim, offer := d.mark(Aim), d.a.Offer
	if !d.a.Switched {
		return min(offer, d.fairForBattery(max(0, aim-d.others.PlannedSwitched)))
	}
	period := rotationInterval.Milliseconds()
	turn := (int64(d.lot) + int64(d.now)) % period
	if turn*int64(d.others.Offered+offer) < period*int64(aim) {
		return offer
	}
	return 0
}

// fairForBattery returns a battery's part of what all the batteries must arm. Each has the same fraction of
// its offer, up to a half. Beyond that, those that offer their whole ratings are filled first. The others could
// not hold such a share again after a long dip, and it would take up room in the ceiling until they were restored.
func (d *decision) fairForBattery(needed unit.Watts) unit.Watts {
	offer, atRating := d.a.Offer, d.others.OfferedAtRating
	all := d.others.Offered - d.others.OfferedSwitched + offer
	if d.a.AtRating {
		atRating += offer
	}
	rest := all - atRating
	switch {
	case 2*needed <= all:
		return offer * needed / max(1, all)
	case d.a.AtRating:
		return offer * (needed - rest/2) / max(1, atRating)
	default:
		return offer * max(rest/2, needed-atRating) / max(1, rest)
	}
}

// spare limits a cut so that it does not take the floor under the low mark. The ceiling comes first (promise 5): plans that
// nobody has acknowledged are in no floor, and may be in force all the same.
func (d *decision) spare(want unit.Watts) unit.Watts {
	needed := min(d.keep.Watts, d.mark(low)-d.others.Floor.Total)
	switch {
	case want >= needed:
		return want
	case !d.a.Switched:
		return max(want, min(needed, d.besidePlans()))
	case d.overfull() && !d.leavesCutToBatteries(), d.mustMakeWay(), d.coveredWithout():
		return want
	default:
		return d.keep.Watts
	}
}

// coveredWithout reports whether a load can end its turn. In a small shard, it could not do so between the low mark and the high.
// Headroom lowers the marks, but not what the shard owes. If loads alone are past full pay, the tolerance will do.
func (d *decision) coveredWithout() bool {
	if d.tooMuchLoad(d.keep.Watts) && d.Limit > 0 {
		return d.others.Floor.Total >= d.Target.Percent(whole-contract.TolerancePercent)
	}
	if o := d.others; o.Offered == o.OfferedSwitched && d.displaced() == 0 && o.Planned.Total+d.keep.Watts <= d.mark(high) {
		return false // loads alone need the surplus: any of them may stop while the region is cut off (V2220)
	}
	return d.others.Floor.Total >= d.mark(whole)+max(0, d.displaced()-d.Target.Percent(contract.TolerancePercent)) && !d.leavesDent()
}

// leavesCutToBatteries reports whether a load is too large for the cut that a full ceiling needs, and batteries can make that instead.
func (d *decision) leavesCutToBatteries() bool {
	o, reach := d.others, d.a.Reach(d.keep).Watts
	return o.Planned.Total+reach < d.Target && o.PlannedSwitched+o.PlannedHeadroom+reach <= d.Target
}

// tolerated limits a raise so that a dip would get no more than the high mark. That counts all that may be in force: load
// that is still off, and plans whose cuts are yet to be acknowledged. Only covering the budget comes before it.
func (d *decision) tolerated(want unit.Watts) unit.Watts {
	keep, room := d.keep.Watts, d.mark(high)-(d.others.Ceiling.Total-d.others.Headroom)
	switch gap := d.mark(whole) - d.others.Planned.Total - d.others.Resuming; {
	case want <= max(keep, d.a.Holding.Watts):
		return want
	case !d.a.Switched:
		// Batteries could take every sliver of room, and leave none in which a load could begin its turn.
		return min(want, max(min(room, d.mark(Aim)-d.others.Planned.Total), keep, gap))
	case want <= room, gap > keep && !d.batteriesCouldFill(want) && !d.overshoots(want, gap):
		return want
	default:
		return keep
	}
}

// batteriesCouldFill reports whether batteries have so much to spare that they will soon fill a gap to the watt.
func (d *decision) batteriesCouldFill(gap unit.Watts) bool {
	o := d.others
	return o.Offered-o.OfferedSwitched-(o.Planned.Total-o.PlannedSwitched) > soonFills*gap
}

// overshoots reports whether a load is too large for a gap. It leaves one that is within the tolerance to smaller equipment,
// and leaves it open sooner than take the loads past full pay. A wider gap is left only if smaller equipment can fill it.
func (d *decision) overshoots(want, gap unit.Watts) bool {
	o := d.others
	switch unpaid := d.tooMuchLoad(want); {
	case o.Planned.Total+want <= d.mark(high):
		return false
	case gap <= d.mark(whole)-d.Target.Percent(whole-contract.TolerancePercent):
		return unpaid || o.SpareUnder(want) > soonFills*want
	default:
		return unpaid && o.SpareUnder(want) >= gap
	}
}

// waitsItsTurn reports whether a home that has withdrawn a large share keeps its plan for one
// more check-in, because another gap is still being filled. Most homes withdraw a whole lease
// before they must stop, and two that left a small shard at once would take it under 97%.
func (d *decision) waitsItsTurn() bool {
	held := d.a.Held.Curve
	switch {
	case !d.isLarge(held.Watts - d.keep.Watts), d.a.Recalled, d.a.MissedPlan():
		return false
	case d.a.Frozen, d.others.Holding > 0:
		return false // in an event or just after, a home that withdraws has stopped
	case d.Limit == 0, !Suits(held, d.a.Switched, d.Product):
		return false
	case d.Over && d.a.Reach(held).Watts > d.Target.Percent(contract.CeilingPercent)-d.others.Leased.Total:
		return false // the plan would outlast the change's one lease (promise 5)
	default:
		return d.others.Floor.Total+held.Watts < d.Target
	}
}
