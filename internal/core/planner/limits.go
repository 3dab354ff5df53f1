package planner

import (
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// These are the limits, which keep promise 5 whatever the preferences want. A raise gets no more than the ledger has room
// for. And once a budget has shrunk, the plans that are renewed must come to fit it.

// ceiling returns the most that a raise may bring the plans in force to (promise 5).
func (b Budget) ceiling() unit.Watts {
	return max(0, b.Limit.Percent(contract.CeilingPercent)-b.SensorMargin)
}

// mostPlanned returns the ceiling, less what the planned loads' headroom takes of it.
func (b Budget) mostPlanned() unit.Watts { return max(0, b.ceiling()-b.headroom) }

// kept returns the budget without the loans that are on their way back. Nothing is raised into those: the lender's
// share may have shrunk, and that budget is then in no contract (promise 5).
func (b Budget) kept() Budget {
	b.Limit = min(b.Limit, b.Target)
	return b
}

// fit gives the share the product's form, and limits it to the room under the
// ceiling (promise 5). Where that fails the device keeps what it has.
func (d *decision) fit(want unit.Watts) plan.Curve {
	if want == 0 {
		return plan.Curve{}
	}
	form := d.step(0)
	switch {
	case d.Product.Shape == plan.Step:
	case !d.a.Switched:
		form.Shape = plan.Line
	case !d.Product.Granted(d.keep):
		return d.chooseStep(want)
	case want > d.keep.Watts && d.keep.Level < d.shallowest(want):
		// Refuse the raise. Otherwise a load could take a shallow step with one watt, and
		// then grow at that level. It must still move down if the staircase is too steep.
		want = d.keep.Watts
		form.Level = d.flatten(want)
	default:
		form.Level = d.fillDent(want)
	}
	switch room := d.room(form); {
	case room >= want:
		return form.WithWatts(want)
	case !d.a.Switched && (room >= d.keep.Watts || !d.Product.Granted(d.keep)):
		return form.WithWatts(room)
	case !Suits(d.keep, d.a.Switched, d.Product):
		return plan.Curve{}
	default:
		return d.keep.WithWatts(min(want, d.keep.Watts))
	}
}

func (d *decision) room(form plan.Curve) unit.Watts {
	own := d.kept()
	own.Limit -= d.OtherProducts + d.Kept
	size := d.Beside + d.kept().ceiling() - d.marginOfLeavers()
	// It would respond at once, beside responses that no plan can cut. A load may be all that can fill a gap, unless the product is changing.
	if d.a.Frozen && (!d.a.Switched || d.others.Leftovers(d.Product) > 0) {
		size = min(size, d.kept().paidInFull()-d.Spill+d.others.Headroom)
	}
	return d.others.Room(d.a, form, d.Product, size, own.ceiling())
}

// Suits reports whether a curve may be kept under a product. Under droop any
// form but the planner's own would bend the line, and take far more room than its watts.
func Suits(c plan.Curve, switched bool, product contract.Product) bool {
	return c.Watts == 0 || product.Granted(c) && (product.Shape == plan.Step || switched == (c.Shape == plan.Step))
}

// step returns the form of the product's step at a level.
func (d *decision) step(level plan.Level) plan.Curve {
	return plan.Curve{Level: level, Rules: d.Product.GrantedRules()}
}

// overfull reports whether the plans exceed 105% of the target, as they do after the budget has shrunk.
func (d *decision) overfull() bool {
	return d.a.Reach(d.keep).Watts > d.besidePlans()
}

// besidePlans returns what the others' plans leave of 105% of the target.
func (d *decision) besidePlans() unit.Watts {
	return d.Target.Percent(contract.CeilingPercent) - d.others.Planned.Total - d.others.PlannedHeadroom
}

// cutIsDueNow reports whether an overfull shard cannot spread its cut evenly over the batteries.
//   - A switched load cannot be cut in part.
//   - After an event, or while a lender waits, the first devices to check in must free all the room.
//   - Frequency may rest under the release for longer than a change may take.
//   - After a restore, the homes that were heard first have been renewed in full.
func (d *decision) cutIsDueNow() bool {
	return d.a.Switched || d.others.Holding > 0 || d.repaying() || d.a.Frozen || d.Limit == 0
}

// dueCut returns what the device then keeps.
func (d *decision) dueCut() unit.Watts {
	if d.a.Switched || d.others.Holding > 0 || d.repaying() {
		return 0
	}
	return min(d.keep.Watts, max(0, d.mark(Aim)-d.others.Planned.Total))
}
