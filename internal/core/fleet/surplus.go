package fleet

import (
	"maps"
	"slices"

	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A swap's earlier plans end within a lease. If old responses then hold room that a region lacks, those who sell the same
// product and take no part pass it the room of their surplus. They fill their smaller ceilings, which still covers their
// shares. A line needs that room for its staircase. See journal/swapping-products.md.

// surplus returns by how much less than its share such a region is ordered.
func surplus(share unit.Watts) unit.Watts { return share / 40 }

// toSpare returns the regions that should now do that.
func (r Rollout) toSpare(now unit.UTC) (regions []string) {
	lacked := make(map[form]bool)
	for region, at := range r.TurnedAt {
		if now.Sub(at) > r.Due.Lease*3/4 && r.Ordered.Shares[region] < r.Kept[region].Percent(100-contract.TolerancePercent) {
			lacked[formOf(r.Due.ProductOf(region))] = true
		}
	}
	for region, share := range r.Due.Shares {
		f := formOf(r.Due.ProductOf(region))
		if lacked[f] && f.Shape == plan.Step && len(r.Turns.Left[region]) == 0 && r.Ordered.Shares[region] > share-surplus(share) {
			regions = append(regions, region)
		}
	}
	slices.Sort(regions)
	return regions
}

// spare orders them down. Others grow only once summaries show that they have followed (promise 5).
func (r Rollout) spare(regions []string) Rollout {
	r.Revision++
	r.Ordered.Shares, r.Spared = maps.Clone(r.Ordered.Shares), maps.Collect(maps.All(r.Spared))
	for _, region := range regions {
		r.Spared[region] = surplus(r.Due.Shares[region])
		r.Ordered.Shares[region] = min(r.Ordered.Shares[region], r.Due.Shares[region]-r.Spared[region])
	}
	return r
}

// lacking returns the growth that each region waits for, and its sum in each product. A surplus comes back last.
func (r Rollout) lacking() (regions map[string]unit.Watts, forms map[form]unit.Watts) {
	regions, forms = make(map[string]unit.Watts), make(map[form]unit.Watts)
	for region, share := range r.Due.Shares {
		regions[region] = max(0, share-r.Ordered.Shares[region]-r.Spared[region])
		forms[formOf(r.Due.ProductOf(region))] += regions[region]
	}
	first := maps.Clone(forms)
	for region := range r.Spared {
		if f := formOf(r.Due.ProductOf(region)); first[f] == 0 {
			regions[region] = r.Due.Shares[region] - r.Ordered.Shares[region]
			forms[f] += regions[region]
		}
	}
	return regions, forms
}
