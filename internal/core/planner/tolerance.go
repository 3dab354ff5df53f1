package planner

import (
	"prearm/internal/core/handover"
	"prearm/internal/core/ledger"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// The buyer meters all that the homes give: by their plans, by responses that are still running, and by the fallbacks of
// those whose leases have ended. So that sum is what must keep within the tolerance, at whatever depth a dip ends.
// The ceiling only bounds it. See journal/tolerance.md.

// Tolerated returns the most that a dip may get for a budget, and be paid in full.
func Tolerated(p contract.Product, budget unit.Watts) unit.Watts {
	_, over := p.Tolerance()
	return budget.Percent(whole + over)
}

// Beside fallbacks a shard cannot know that their homes have power, and must keep 97% without them. It aims at no less than
// safeAim while the tolerance allows that, and never at less than leastAim. Plans rest within restsWithin of the aim, and
// leave spareTolerance free if they can. All are per mille.
const safeAim, leastAim, restsWithin, spareTolerance = 990, 973, 2, 3

// MostSpill returns the most [Budget.Spill] for which the plans of a budget can make way.
func MostSpill(budget unit.Watts) unit.Watts {
	return budget * (10*high - restsWithin - leastAim) / 1000
}

// FinestBand returns the least distance between the low mark and the high, beside a spill. A larger load could step over both.
func FinestBand(budget unit.Watts) unit.Watts { return budget * (restsWithin + Aim - low) / 1000 }

// SpillForLoads returns the [Budget.Spill] by which loads that are larger than that make way for some watts, or zero if they cannot be sure to.
// Their sum rests up to one load over the marks, and must keep its 97% when another stops. Loads of over three quarters of
// a percent rest that low already, for their margin.
func SpillForLoads(watts, largest, budget unit.Watts) unit.Watts {
	most := MostSpill(budget) - largest
	if 4*largest > budget.Percent(3) || watts+largest > most+FinestBand(budget) {
		return 0
	}
	return min(watts+largest, most)
}

// RoomForFallbacks returns the most of them beside which a dip is paid in full.
func RoomForFallbacks(p contract.Product, budget unit.Watts) unit.Watts {
	return MostSpill(budget) + Tolerated(p, budget) - budget.Percent(high)
}

// besideSpill lowers a mark by [Budget.Spill]. Plans come to rest anywhere between the marks, so those also close in on the aim.
func (b Budget) besideSpill(percent int) unit.Watts {
	mark, aim, perMille := b.markAlone(percent), b.markAlone(Aim), b.Target/1000
	spill := b.Spill - max(0, Tolerated(b.Product, b.Target)-b.Target.Percent(high))
	if spill <= 0 {
		return mark
	}
	top := b.markAlone(high) - restsWithin*perMille
	least := max(b.Target*leastAim/1000, min(b.Target*safeAim/1000, top-spill))
	lowered := min(aim, max(min(top, max(aim, top-spareTolerance*perMille))-spill, least))
	if percent == high {
		return min(mark, lowered+max(restsWithin*perMille, mark-aim-spill))
	}
	return min(mark, lowered-perMille*unit.Watts(Aim-percent))
}

// responsesFallTo returns the sum in force that is to be left once the first loads are back.
func (b Budget) responsesFallTo() unit.Watts {
	if b.Yielding {
		return min(b.kept().ceiling(), b.Target.Percent(Aim)+b.headroom)
	}
	return b.kept().ceiling()
}

// A Resale is a share before and after a change of product.
type Resale struct {
	_ struct{} `cbor:",toarray"`

	From, To unit.Watts
}

// Scale returns the watts of the new contract that stand for some of the earlier one's.
func (r Resale) Scale(earlier unit.Watts) unit.Watts {
	return earlier*(r.To/r.From) + handover.Portion(earlier, r.To%r.From, r.From)
}

// A Change is a shard's part in a change of product.
type Change struct {
	// Resale is of all that the buyer scores together.
	Resale
	// Target is what the shard should give by now, in watts of the new contract. InDip is what it may be raised to in a
	// dip, since the other shards then stand still.
	Target, InDip unit.Watts
	// Owed is the lesser of its own two shares.
	Owed unit.Watts
	// Grows says that the new one is the larger, and Paced that Target has yet to reach it.
	Grows, Paced bool
}

// turnsByDepth reports whether the earlier product's curves still keep the shard's watts from meaning what the new share
// does. Going by watts, a dip could then get less than either contract asks at its depth, or more.
func (d *decision) turnsByDepth() bool {
	o, c := d.others, d.Change
	switch {
	case c.From == 0, d.Limit == 0, d.Kept > 0, d.a.Holding.Watts > 0:
		return false
	case c.To <= c.From && d.Product.Shape == plan.Line && o.Foreign() == 0: // a line is nowhere over the step with the same rules
		return false
	case d.a.Frozen:
		return o.Leftovers(d.Product) > 0 && (c.Grows || o.Ceiling.Total-o.Headroom+d.keep.Watts > d.mark(high))
	default: // after a dip, the loads that are still off must be given plans for the share to be covered
		return o.Holding == 0 && (c.Paced || o.PlannedEarlier(d.Product) > 0) && (c.Grows || o.Planned.Total+d.keep.Watts > d.mark(high))
	}
}

// byDepth returns a home's share meanwhile. The new product gains the same part of its share as the earlier one has lost of
// its own, so a dip of any depth gets something between the two contracts.
func (d *decision) byDepth() unit.Watts {
	given, keep, target := d.givenByOthers(), d.keep.Watts, d.Change.Target
	if d.a.Frozen {
		target = d.Change.InDip
	} else { // whatever the others do, its own watts must cover what it owes
		given = min(given, d.others.Planned.Total+(target-d.Change.Owed).Percent(Aim))
	}
	gap := max(0, target.Percent(Aim)-given)
	switch {
	case d.Product.Granted(d.keep) && given+keep >= target.Percent(low) && (d.a.Frozen || given+keep <= target.Percent(high)):
		return keep
	case !d.a.Switched:
		return min(d.a.Offer, gap)
	case 2*gap >= d.a.Offer && (!d.a.Frozen || given+d.a.Offer <= Tolerated(d.Product, target)):
		return d.a.Offer
	default:
		return 0
	}
}

// givenByOthers returns what the other homes would give, in watts of the new contract. In a dip that is all that they have
// in force, since a response outlasts its plan.
func (d *decision) givenByOthers() unit.Watts {
	o := d.others
	if !d.a.Frozen {
		return d.weigh(&o.Planned, o.PlannedEarlier(d.Product))
	}
	earlier := o.Ceiling.Line + o.Foreign()
	for _, step := range o.Ceiling.Steps[1:] {
		earlier += step
	}
	if d.Product.Shape == plan.Line {
		earlier = o.Ceiling.Steps[0]
	}
	return handover.Portion(d.weigh(&o.Ceiling, min(earlier, o.Ceiling.Total)), o.Ceiling.Total-o.Headroom, o.Ceiling.Total)
}

// weigh returns a sum, with the part that is of the earlier product scaled to the new share. A step on a line that
// shrinks cannot be scaled. It counts if a dip reaches it before the line meets the new share, where the contracts leave no play.
func (d *decision) weigh(sum *ledger.Sum, earlier unit.Watts) unit.Watts {
	c, watts := d.Change, sum.Total-earlier
	for level := plan.Level(1); level <= plan.Deepest && d.Product.Shape == plan.Step && c.To < c.From; level++ {
		earlier -= sum.Steps[level]
		if c.From*unit.Watts(level) <= c.To*unit.Watts(plan.Deepest) {
			watts += sum.Steps[level]
		}
	}
	return watts + c.Scale(max(0, earlier))
}

// owed returns what the plans must come to before homes with spare power are left in peace.
func (d *decision) owed() unit.Watts {
	switch owed := min(d.Target, d.Target.Percent(high)-d.displaced()-d.Target.Percent(high-Aim)/4); {
	case d.turnsByDepth(): // each home that turns brings the next part of the share
		return 0
	case d.Lacking > 0:
		return max(owed, min(d.sold(), d.mostPlanned())-d.Target.Percent(high-Aim))
	case d.Spill > 0:
		return min(owed, d.mark(whole))
	default:
		return owed
	}
}
