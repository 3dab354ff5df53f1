package planner

import (
	"prearm/internal/core/ledger"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// Under two kinds of product, loads can cost the fleet its pay. In a long timed response cars leave and tanks run cold. On a
// line that must be followed, a load is a step and comes back late, and a car by seconds. So there loads carry only what
// batteries cannot, and on the line cars carry only what heaters cannot either. Covering the target comes before that.

// ranked takes the share from a load that the homes ahead of it can do without.
func (d *decision) ranked(want unit.Watts) unit.Watts {
	if want == 0 || !d.a.Switched || !d.atRest() || !d.follows() && !d.Product.WantsSurplus() {
		return want
	}
	offered, planned, alike := d.ahead()
	if d.newcomer() || offered.Percent(ledger.BatteryUse)+alike >= d.mark(Aim) && d.mayStandBy(offered-planned) {
		return 0
	}
	return want
}

// ahead returns the offers and plans of the homes that rank before a load, and the plans of those that rank with it.
func (d *decision) ahead() (offered, planned, alike unit.Watts) {
	o := d.others
	if d.follows() && d.a.IsCar() {
		return o.Fillable - o.FillableByCars, o.Planned.Total - o.PlannedByCars, o.PlannedByCars
	}
	if alike = o.PlannedSwitched; d.follows() {
		alike -= o.PlannedByCars
	}
	return o.Fillable - o.OfferedSwitched, o.Planned.Total - o.PlannedSwitched, alike
}

// mayStandBy reports whether the target is covered without the load, or soon will be by homes with so much to spare.
func (d *decision) mayStandBy(spare unit.Watts) bool {
	switch gap := d.Target - d.others.Floor.Total; {
	case gap <= 0:
		return true
	case d.keep.Watts > 0: // on a line, the surplus is too small for a large load to leave by
		return d.follows() && d.others.Floor.Total+d.keep.Watts >= d.mark(low) && gap <= d.Target.Percent(contract.TolerancePercent-1)
	default: // steep steps can leave batteries no room
		return spare > soonFills*gap && (!d.follows() || d.others.PlannedReach().Needs(d.Product)+gap <= d.kept().ceiling())
	}
}
