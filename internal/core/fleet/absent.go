package fleet

import (
	"fmt"
	"maps"
	"slices"

	"prearm/internal/core/handover"
	"prearm/internal/core/shard"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// After a loss no share rises until every shard has forgotten its loans and relearned its plans. One that stays away may go on
// renewing what it borrowed, and nobody remembers how much that is. But if only shards have lost entries, its share and its
// cover are known. So the others first come down by that whole cover, and then go on without it (promise 5).

// absentees returns the shards that keep a relearning fleet waiting, if all have been silent for a lease and the fleet may
// go on without them. The summaries are as for [Config.NextStep].
func (c *Config) absentees(summaries []shard.Summary) (absent []shard.ID) {
	r := &c.Rollout
	if !r.Relearning || !r.SharesKnown || r.Earlier != nil || c.Proposal != nil {
		return nil
	}
	var now unit.UTC
	for i := range summaries {
		now = max(now, summaries[i].Time)
	}
	for i, id := range c.Topology.Shards() {
		switch s := &summaries[i]; {
		case c.Shrunk(s):
		case s.Assignment.Revision == 0, now.Sub(s.Time) > r.Due.Lease:
			absent = append(absent, id)
		default:
			return nil
		}
	}
	if len(absent) == len(summaries) {
		return nil
	}
	return absent
}

// goOnWithout makes room for what some shards may have borrowed. If that was ordered before, it ends the hold.
func (c *Config) goOnWithout(absent []shard.ID) (_ Rollout, audit string) {
	r := c.Rollout
	r.Revision++
	absent = slices.DeleteFunc(slices.Clone(absent), func(id shard.ID) bool { return slices.Contains(r.Absent, id) })
	if len(absent) == 0 {
		r.Relearning = false
		return r, fmt.Sprintf("let shares rise again without shards %v", r.Absent)
	}
	r.Absent = slices.Concat(r.Absent, absent)
	borrowed, present := make(map[form]unit.Watts), make(map[form]unit.Watts)
	for _, region := range c.Topology.Regions {
		f := formOf(r.Ordered.ProductOf(region.Name))
		for _, id := range region.Shards {
			if slices.Contains(absent, id) {
				borrowed[f] += r.mayHaveBorrowed(region.Name, c.partOf(region, id, r.Limit[region.Name]))
			} else if !slices.Contains(r.Absent, id) {
				present[f] += c.partOf(region, id, r.Ordered.Shares[region.Name])
			}
		}
	}
	r.Ordered.Shares = maps.Clone(r.Ordered.Shares)
	for _, region := range c.Topology.Regions {
		f := formOf(r.Ordered.ProductOf(region.Name))
		if share := r.Ordered.Shares[region.Name]; share > 0 && borrowed[f] > 0 && slices.ContainsFunc(region.Shards, r.isPresent) {
			r.Ordered.Shares[region.Name] = handover.Portion(share, max(0, present[f]-borrowed[f]), max(1, present[f]))
		}
	}
	return r, fmt.Sprintf("ordered %s, which leaves room for what shards %v may have borrowed", describe(r.Ordered), absent)
}

func (r Rollout) isPresent(id shard.ID) bool { return !slices.Contains(r.Absent, id) }

// mayHaveBorrowed returns the cover of so much of a region's limit.
func (r Rollout) mayHaveBorrowed(region string, limit unit.Watts) unit.Watts {
	return limit.Percent(contract.Contract{Covers: r.CoverLimit}.Cover(region))
}

// forgottenPlansEnded reports whether every shard of a relearning fleet has begun this epoch, and has outlasted the plans that it forgot.
func (c *Config) forgottenPlansEnded(known LastKnown) bool {
	return c.Rollout.Relearning && !slices.ContainsFunc(c.Topology.Shards(), func(id shard.ID) bool {
		s, heard := known(id)
		return !heard || s.Assignment.Epoch != c.Epoch || s.Loss > s.Assignment.Loss || s.LearningFor > 0
	})
}
