package fleet

import (
	"maps"
	"slices"

	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// A shard turns to a booked product by itself, and takes the room that its own schedule shows. That is the one way in which it
// gains anything unasked. So no sale narrows that room until the shard has heard of it (promise 5).

// A holding is one region's part in one form.
type holding struct {
	region string
	form   form
}

// A course is what one schedule sells of a holding: at present, and the most before that.
type course struct{ sold, most unit.Watts }

type courses struct{ old, next course }

// A narrowing follows two schedules side by side.
type narrowing struct {
	last    contract.Contract // of the next schedule
	courses map[holding]*courses
}

func newNarrowing(ordered contract.Contract) *narrowing {
	return &narrowing{ordered, make(map[holding]*courses)}
}

func (n *narrowing) of(region string, c *contract.Contract) *courses {
	h := holding{region, formOf(c.ProductOf(region))}
	if n.courses[h] == nil {
		n.courses[h] = new(courses)
	}
	return n.courses[h]
}

// at takes what each schedule sells at a moment, in order of time. It returns the regions that turn then, to a product in
// which another leaves less room under the next schedule: it has had more of it, or is to have less.
func (n *narrowing) at(old, next contract.Contract) (regions []string) {
	for region, share := range next.Shares {
		n.of(region, &old).old.sold, n.of(region, &next).next.sold = old.Shares[region], share
	}
	narrowed := make(map[form][]string)
	for h, c := range n.courses {
		if max(0, c.next.most-c.old.most) > c.next.sold-c.old.sold {
			narrowed[h.form] = append(narrowed[h.form], h.region)
		}
		c.old, c.next = course{most: max(c.old.most, c.old.sold)}, course{most: max(c.next.most, c.next.sold)}
	}
	for region, share := range next.Shares {
		p := next.ProductOf(region)
		if share > 0 && p != n.last.ProductOf(region) && slices.ContainsFunc(narrowed[formOf(p)], func(by string) bool { return by != region }) {
			regions = append(regions, region)
		}
	}
	n.last = next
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
