package reserve

import (
	"slices"
	"time"

	"prearm/api"
	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// leastSampled is the fewest homes that can stand for a region. Fewer may all have been heard before they had followed.
const leastSampled = 10

// Telemetry returns a region's, from readings of all the shards.
func Telemetry(region string, sold contract.Contract, owing settlement.Owing, readings []Reading, now unit.UTC) api.RegionTelemetry {
	terms := sold.TermsOf(region)
	t := api.RegionTelemetry{Region: region, Product: terms.Product.String(), Sold: sold.Shares[region]}
	t.Whole = !slices.ContainsFunc(readings, func(r Reading) bool { return r.Region == region && (!r.Heard || r.CutOff()) })
	readings = slices.DeleteFunc(slices.Clone(readings), func(r Reading) bool { return r.Region != region || !r.Heard })
	var ages time.Duration
	for i := range readings {
		r, m := &readings[i], &readings[i].Metered
		t.Held += shard.Armed(r.FloorUnder(terms), terms.Product)
		t.Baseline -= m.Draw + m.Delivered
		t.Activated += m.Delivered
		t.Restoring += m.Restoring
		t.Metered += m.Homes
		ages += m.Age * time.Duration(m.Homes)
	}
	t.BaselineAge = api.InSeconds(ages / time.Duration(max(t.Metered, 1)))
	t.ActivatedAge = t.BaselineAge
	endurance := terms.Sustain
	if owing.Owed[region] > 0 && now.Sub(owing.At) <= staleAfter {
		endurance = max(endurance-now.Sub(owing.Crossing), 0)
		t.Estimated = true // even with no sample, since most homes last checked in before the dip
		if e := estimate(owing, sold, readings, now); e != nil && e.Sampled >= leastSampled {
			t.Activated, t.ActivatedAge = e.Delivered, e.Age
		} else { // the sum lacks some homes, until each has had its turn to check in
			t.Unknown = now.Sub(max(owing.Crossing, owing.Since[region])) < terms.CheckIn*3/2
		}
	}
	side := terms.Product.Side
	t.Baseline, t.Activated = side.Draw(t.Baseline), side.Draw(t.Activated)
	if t.Power = t.Baseline + t.Activated; t.Held > 0 {
		t.Endurance = api.InSeconds(endurance)
	}
	return t
}
