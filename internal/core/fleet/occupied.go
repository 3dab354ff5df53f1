package fleet

import (
	"slices"
	"sort"

	"prearm/internal/core/shard"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// A region's share may be cut in a dip, and come back while its responses still run. Those already have their room, so
// plans for the same watts need no more. See journal/bugs/V801-a-region-armed-in-a-dip-fills-late.md.

// ownResponses returns how much of a shard's excess its own growth could take the place of. That is its responses, less what an earlier
// contract has been given room for. Where regions sell different products it is only those of its present one, whose total they are in.
func (r Rollout) ownResponses(s *shard.Summary, harmless unit.Watts) unit.Watts {
	if s.Assignment.Kept > 0 {
		return 0
	}
	watts := min(s.Outlasting, s.Excess)
	if r.Turns.Mixed {
		watts = min(watts, s.OwnExcess)
	}
	return max(0, watts-harmless)
}

// occupied returns how much further than in a plain step each region's share can rise, for no more new room in all its shards together.
// The summaries are as for [Config.NextStep].
func (c *Config) occupied(plain Advance, summaries []shard.Summary, harmless unit.Watts) (watts map[string]unit.Watts) {
	r, of := c.Rollout, c.byShard(summaries)
	if !slices.ContainsFunc(summaries, func(s shard.Summary) bool { return r.ownResponses(&s, harmless) > 0 }) {
		return nil
	}
	plain.Last = true
	grown, _ := r.grow(&plain)
	for _, region := range c.Topology.Regions {
		share := r.Ordered.Shares[region.Name]
		room := max(0, grown.Ordered.Shares[region.Name]-share)
		overflows := func(further int) bool {
			var needs unit.Watts
			for _, id := range region.Shards {
				rise := c.partOf(region, id, share+room+unit.Watts(further)+1) - c.partOf(region, id, share)
				needs += max(0, rise-r.ownResponses(of[id], harmless))
			}
			return needs > room
		}
		if slices.ContainsFunc(region.Shards, func(id shard.ID) bool { return !c.isCurrent(of[id]) }) {
			continue
		}
		if further := sort.Search(int(r.Due.Shares[region.Name]-share-room), overflows); further > 0 {
			if watts == nil {
				watts = make(map[string]unit.Watts)
			}
			watts[region.Name] = unit.Watts(further)
		}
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
