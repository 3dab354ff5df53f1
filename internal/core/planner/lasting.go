package planner

// batteryUse is the percentage of the batteries' offers that is counted on, before a switched load is let off a long response.
const batteryUse = 90

// leftToBatteries reports whether a switched load is to have no share of a long timed product. Cars leave and tanks run
// cold, and no home may take their place once frequency is back. So loads carry only what batteries cannot.
// One is let off only while the target is covered without it, and batteries then refill the surplus.
func (d *decision) leftToBatteries() bool {
	if !d.a.Switched || d.a.Frozen || d.a.Holding.Watts > 0 || !d.Product.WantsSurplus() {
		return false
	}
	o := d.others
	batteries := (o.Fillable - o.OfferedSwitched).Percent(batteryUse)
	return o.Floor.Total >= d.Target && batteries+o.PlannedSwitched >= d.mark(Aim)
}
