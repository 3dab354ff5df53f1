package fleet

import (
	"maps"

	"prearm/internal/core/handover"
	"prearm/internal/core/shard"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A swap's earlier plans end within a lease. If old responses then hold room that a region lacks, the others that sell the same
// product share that lack, as far as their surplus goes. They fill their smaller ceilings, which still cover what they
// owe. A line needs that room for its staircase. See journal/late-swaps.md.

// leastHeld is the percentage of its share that such a region can still plan for.
const leastHeld = 100 - contract.TolerancePercent + 1

// mostSurplus returns by how much less a region can be ordered. overhead sums [shard.Summary.Overhead].
func mostSurplus(share, overhead unit.Watts) unit.Watts {
	return max(0, share-(share.Percent(leastHeld)+overhead)*100/contract.CeilingPercent)
}

// waits reports whether a region that has turned lacks more of its product than the buyer tolerates.
func (r Rollout) waits(region string) bool {
	_, turned := r.TurnedAt[region]
	return turned && r.Spared[region] == 0 && r.Ordered.Shares[region] < r.Kept[region].Percent(100-contract.TolerancePercent)
}

// toSpare returns the surplus of each region that should now give it up. The summaries are as for [Config.NextStep].
func (c *Config) toSpare(summaries []shard.Summary, now unit.UTC) map[string]unit.Watts {
	r := &c.Rollout
	lacked := make(map[form]unit.Watts)
	for region, at := range r.TurnedAt {
		if f := formOf(r.Due.ProductOf(region)); f.Shape == plan.Step && now.Sub(at) > r.Due.Lease*3/4 && r.waits(region) {
			lacked[f] += r.Kept[region] - r.Ordered.Shares[region]
		}
	}
	if len(lacked) == 0 {
		return nil
	}
	spare, due, of := make(map[string]unit.Watts), byForm(r.Due), c.byShard(summaries)
	for _, region := range c.Topology.Regions {
		name, share, f := region.Name, r.Due.Shares[region.Name], formOf(r.Due.ProductOf(region.Name))
		if lacked[f] == 0 || r.waits(name) || r.Spared[name] > 0 {
			continue
		}
		var overhead unit.Watts
		for _, id := range region.Shards {
			overhead += of[id].Overhead
		}
		if watts := min(mostSurplus(share, overhead), handover.Portion(lacked[f], share, due[f])); r.Ordered.Shares[name] > share-watts {
			spare[name] = watts
		}
	}
	return spare
}

// spare orders them down. Others grow only once summaries show that they have followed (promise 5).
func (r Rollout) spare(surplus map[string]unit.Watts) Rollout {
	r.Revision++
	r.Ordered.Shares, r.Spared = maps.Clone(r.Ordered.Shares), maps.Collect(maps.All(r.Spared))
	for region, watts := range surplus {
		r.Spared[region] = watts
		r.Ordered.Shares[region] = min(r.Ordered.Shares[region], r.Due.Shares[region]-watts)
	}
	return r
}

// lacking returns the growth that each region waits for, and its sum in each product. No surplus comes back while
// a region waits for it.
func (r Rollout) lacking() (regions map[string]unit.Watts, forms map[form]unit.Watts) {
	regions, forms = make(map[string]unit.Watts), make(map[form]unit.Watts)
	awaited := make(map[form]bool)
	for region := range r.TurnedAt {
		if r.waits(region) {
			awaited[formOf(r.Due.ProductOf(region))] = true
		}
	}
	for region, share := range r.Due.Shares {
		f := formOf(r.Due.ProductOf(region))
		if awaited[f] {
			share -= r.Spared[region]
		}
		regions[region] = max(0, share-r.Ordered.Shares[region])
		forms[f] += regions[region]
	}
	return regions, forms
}
