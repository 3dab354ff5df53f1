package fleet

import (
	"maps"

	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A shard turns to a booked product by itself. It cannot know that another region's share still stands, since a stand-down waits
// for no shard, and yet leaves that region's responses running. So without the fleet group's order it takes nothing of a product
// that others may hold. And nobody is sold a product that a shard would take for free, until that shard has heard (promise 5).

// longestRemains is how long after a sale has ended a response under it may still run, whatever the terms.
const longestRemains = contract.MaxLease + contract.MaxSustain + plan.ReturnWindow

// heldByOthers returns whether any other region may have a form in force, for a region that turns to it.
func (r Rollout) heldByOthers() func(region string, f form) bool {
	holders, lastHolder := make(map[form]int), make(map[form]string)
	for region, limit := range r.Limit {
		for _, f := range r.forms(region) {
			if limit > 0 {
				holders[f], lastHolder[f] = holders[f]+1, region
			}
		}
	}
	return func(region string, f form) bool { return holders[f] > 1 || holders[f] == 1 && lastHolder[f] != region }
}

// A holding is one region's part in one form.
type holding struct {
	region string
	form   form
}

// A course follows one schedule, in order of time.
type course struct {
	present contract.Contract
	// soldUntil has when each form was last sold, and leftAt when each region last turned away from it.
	soldUntil map[form]unit.UTC
	leftAt    map[holding]unit.UTC
}

func newCourse() *course {
	return &course{soldUntil: make(map[form]unit.UTC), leftAt: make(map[holding]unit.UTC)}
}

// reach takes what is sold from a time on. It returns the regions that turn then to a share of another form, each with
// when others last sold that form without it, or zero.
func (c *course) reach(t unit.UTC, next contract.Contract) map[string]unit.UTC {
	for region, share := range c.present.Shares {
		if share > 0 {
			c.soldUntil[formOf(c.present.ProductOf(region))] = t
		}
	}
	turns := make(map[string]unit.UTC)
	for region := range c.present.Shares {
		from, to := formOf(c.present.ProductOf(region)), formOf(next.ProductOf(region))
		if from == to {
			continue
		}
		if c.leftAt[holding{region, from}] = t; next.Shares[region] == 0 {
			continue
		}
		if turns[region] = 0; c.soldUntil[to] > c.leftAt[holding{region, to}] {
			turns[region] = c.soldUntil[to]
		}
	}
	c.present = next
	return turns
}

// surprised returns the regions whose product is free under one schedule as they turn to it, and may be held by others under the
// next. It takes the results of [course.reach] for the time t.
func surprised(t unit.UTC, old, next map[string]unit.UTC) (regions []string) {
	for region, until := range next {
		if before, turns := old[region]; turns && before == 0 && until != 0 && until.Add(longestRemains) > t {
			regions = append(regions, region)
		}
	}
	return regions
}

// turnedUnderProposal cuts the shares of the regions that have turned by themselves while a proposal stood, to the room
// that they would have if it was recorded.
func (c *Config) turnedUnderProposal(ordered contract.Contract, now Now) map[string]unit.Watts {
	p, shares := c.Proposal, maps.Clone(ordered.Shares)
	if len(p.Schedule.Edges(p.Since+min(0, now.lead()), max(now.Cluster, now.Meter))) == 0 {
		return shares
	}
	recorded := *c
	recorded.Schedule = p.Schedule
	other := recorded.At(now).Rollout.Ordered
	for region, share := range shares {
		if product := ordered.ProductOf(region); product == other.ProductOf(region) && product != c.Rollout.Ordered.ProductOf(region) {
			shares[region] = min(share, other.Shares[region])
		}
	}
	return shares
}
