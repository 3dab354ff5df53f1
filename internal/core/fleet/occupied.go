package fleet

import (
	"prearm/internal/core/handover"
	"prearm/internal/core/shard"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// A region's share may be cut in a dip, and come back while its responses still run. Those already have their room, so
// plans for the same watts need no more. See journal/bugs/V801-a-region-armed-in-a-dip-fills-late.md.

// occupied returns by how much each region's share can rise before any of its shards has more than its responses take.
// The summaries are as for [Config.NextStep].
func (c *Config) occupied(summaries []shard.Summary) (watts map[string]unit.Watts) {
	of := c.byShard(summaries)
	for _, region := range c.Topology.Regions {
		due := c.Rollout.Due.Shares[region.Name]
		least := due - c.Rollout.Ordered.Shares[region.Name]
		for _, id := range region.Shards {
			if s, part := of[id], c.partOf(region, id, due); !c.isCurrent(s) {
				least = 0
			} else if part > 0 {
				least = min(least, handover.Portion(due, min(s.Outlasting, s.Excess, part), part))
			}
		}
		if least <= 0 {
			continue
		}
		if watts == nil {
			watts = make(map[string]unit.Watts)
		}
		watts[region.Name] = least
	}
	return watts
}

// mayOccupy returns that, less the excess for which the due contract has no room, in watts or in the
// region's product. The new plans outlast the responses (promise 5).
func (r Rollout) mayOccupy(step *Advance, wanted unit.Watts) contract.Contract {
	shares := make(map[string]unit.Watts)
	for region, watts := range step.Occupied {
		shares[region] = max(0, watts-max(0, step.Excess-wanted, -step.MostGrowth[region]))
	}
	return contract.Contract{Shares: shares}
}
