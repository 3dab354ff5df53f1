package planner

import "prearm/protocol/unit"

// firstLastingShare is [firstShare] under a long timed product. It is smaller, so that a fleet which comes together spreads the share.
const firstLastingShare = 2 * firstShare / 3

// lasting keeps batteries near their even parts of a long timed product, in which no home may take the place of one that drops
// out. None then runs down, and an owner who opts out takes little away. Covering the target comes first; the surplus does not.
func (d *decision) lasting(want unit.Watts) unit.Watts {
	if d.a.Switched || !d.atRest() || !d.Product.WantsSurplus() {
		return want
	}
	if d.newcomer() {
		want = min(want, d.a.Offer.Percent(firstLastingShare))
	}
	if d.others.PlannedSwitched > 0 { // loads need the whole surplus to leave by
		return want
	}
	return min(want, max(d.Target-d.others.Floor.Total, d.fair()+d.a.Offer.Percent(deadband)))
}

func (d *decision) atRest() bool { return !d.a.Frozen && d.a.Holding.Watts == 0 }

// newcomer reports whether the home has only just come, perhaps with the whole fleet. It then leaves room for the rest, and is
// recalled if they leave a gap.
func (d *decision) newcomer() bool { return d.keep.Watts == 0 && !d.a.Sure() && !d.a.Recalled }
