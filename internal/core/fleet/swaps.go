package fleet

import (
	"maps"
	"slices"

	"prearm/internal/core/handover"
	"prearm/internal/core/ledger"
	"prearm/internal/core/shard"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// Where regions sell different products, a change can move a product between them and leave every region's watts
// as they were. So a region gains a product only as others let go of it (promise 5). See journal/swapping-products.md.

// A form is what products have in common whose plans a home cannot tell apart.
type form = ledger.Form

func formOf(p contract.Product) form { return ledger.FormOf(p) }

// byForm sums a contract's shares.
func byForm(c contract.Contract) map[form]unit.Watts {
	sums := make(map[form]unit.Watts)
	for region, share := range c.Shares {
		sums[formOf(c.ProductOf(region))] += share
	}
	return sums
}

// Turns says which products may be left in force, since the last change finished.
type Turns struct {
	// Left holds those that each region has turned away from.
	Left map[string][]contract.Product `json:",omitempty"`
	// Mixed says that regions have sold different ones at once.
	Mixed bool `json:",omitempty"`
}

func turnsBetween(old, next contract.Contract) Turns {
	t := Turns{Left: make(map[string][]contract.Product), Mixed: old.Mixed() || next.Mixed()}
	for region := range old.Shares {
		if p := old.ProductOf(region); p != next.ProductOf(region) {
			t.Left[region] = []contract.Product{p}
		}
	}
	return t
}

func (t Turns) and(more Turns) Turns {
	if t.Mixed = t.Mixed || more.Mixed; len(more.Left) == 0 {
		return t
	}
	left := maps.Collect(maps.All(t.Left))
	for region, products := range more.Left {
		for _, p := range products {
			if !slices.Contains(left[region], p) {
				left[region] = append(slices.Clip(left[region]), p)
			}
		}
	}
	t.Left = left
	return t
}

// former returns the forms that a region may still have in force, other than the one that it is ordered.
func (r Rollout) former(region string) (forms []form) {
	for _, p := range r.Turns.Left[region] {
		if f := formOf(p); f != formOf(r.Ordered.ProductOf(region)) && !slices.Contains(forms, f) {
			forms = append(forms, f)
		}
	}
	return forms
}

// forms returns those, and the one that it is ordered.
func (r Rollout) forms(region string) []form {
	return append(r.former(region), formOf(r.Ordered.ProductOf(region)))
}

// watts returns a contract whose shares bound what each region may plan for, in all products together.
func (r Rollout) watts() contract.Contract {
	shares := maps.Clone(r.Ordered.Shares)
	for region, share := range shares {
		shares[region] = max(share, r.Kept[region])
	}
	return contract.Contract{Shares: shares}
}

// Swapping reports whether some region waits for room in its product, and holds another meanwhile.
func (r Rollout) Swapping() bool { return r.watts().Total() > r.Ordered.Total() }

// turning cuts the shares of the regions that turn to a product, to what the due contract has room for
// while every region may still hold all that it has had of it.
func (r Rollout) turning(shares map[string]unit.Watts, due contract.Contract) map[string]unit.Watts {
	room, wanted, gains := byForm(due), make(map[form]unit.Watts), make(map[string]unit.Watts)
	for region, limit := range r.Limit {
		for _, f := range r.forms(region) {
			room[f] -= limit
		}
	}
	for region, share := range shares {
		if f := formOf(due.ProductOf(region)); f != formOf(r.Ordered.ProductOf(region)) {
			if gains[region] = share; slices.Contains(r.former(region), f) {
				gains[region] = max(0, share-r.Limit[region])
			}
			wanted[f] += gains[region]
		}
	}
	shares = maps.Clone(shares)
	heldByOthers := r.heldByOthers()
	for region, gain := range gains {
		if f := formOf(due.ProductOf(region)); room[f] < 0 || r.alone && heldByOthers(region, f) {
			shares[region] = 0
		} else {
			shares[region] += partOfRoom(gain, wanted[f], room[f]) - gain
		}
	}
	return shares
}

// partOfRoom returns how much of a gain fits, when all the gains that are wanted share the room.
func partOfRoom(gain, wanted, room unit.Watts) unit.Watts {
	if room = max(0, room); room >= wanted {
		return gain
	}
	return handover.Portion(gain, room, wanted)
}

// mostGrowth returns by how much each region may grow and keep its product within the due contract's, or nil if only
// watts limit that. The summaries are as for [Config.NextStep], and unheard is what regions may hold beyond their orders.
func (c *Config) mostGrowth(summaries []shard.Summary, unheard map[string]unit.Watts) map[string]unit.Watts {
	r := &c.Rollout
	if !r.Turns.Mixed {
		return nil
	}
	taken, left := make(map[form]unit.Watts), make(map[form]remains)
	for i, id := range c.Topology.Shards() {
		if s := &summaries[i]; c.isCurrent(s) {
			region, _ := c.Topology.RegionOf(id)
			taken[formOf(r.Ordered.ProductOf(region.Name))] += s.OwnExcess
			for _, f := range r.former(region.Name) {
				old := left[f]
				old[r.lastSold(region.Name, func(sold form) bool { return sold == f })] += s.LeftoversOf(f)
				left[f] = old
			}
		}
	}
	for region, watts := range unheard {
		taken[formOf(r.Ordered.ProductOf(region))] += watts
	}
	// An unheard shard may still be renewing an earlier product's plans, for which no earlier contract has room.
	for region, watts := range c.unheardBeyond(nil, summaries) {
		for _, f := range r.former(region) {
			taken[f] += watts
		}
	}
	due, ordered, most := byForm(r.Due), byForm(r.Ordered), make(map[string]unit.Watts)
	for f, old := range left {
		taken[f] += old.total() - r.fitEarlier(old, func(c contract.Contract) unit.Watts { return byForm(c)[f] })
	}
	lacks, wanted := r.lacking()
	for region, lack := range lacks {
		f := formOf(r.Due.ProductOf(region))
		room := due[f] - ordered[f] - taken[f]
		most[region] = min(room, partOfRoom(lack, wanted[f], room))
	}
	return most
}

// crossesProducts reports whether a loan is outstanding between regions that have come to sell different products. Its
// borrower may be using it for the product that the lender has left, so the change is not over (promise 5).
func (c *Config) crossesProducts(l shard.Loan) bool {
	lender, _ := c.Topology.RegionOf(l.Lender)
	borrower, _ := c.Topology.RegionOf(l.Borrower)
	ordered := &c.Rollout.Ordered
	return l.Outstanding() > 0 && ordered.ProductOf(lender.Name) != ordered.ProductOf(borrower.Name)
}

// withinBoth returns a contract that asks no more than the due one, nor than another that may turn out to be sold.
// A region that takes the other's product has no more of it than a change to that contract would begin with.
func (r Rollout) withinBoth(other contract.Contract) contract.Contract {
	least := other.Within(r.Due)
	if begun := r.begin(other, r.Since); begun.Turns.Mixed {
		for region := range turnsBetween(r.Due, least).Left {
			least.Shares[region] = min(least.Shares[region], begun.Ordered.Shares[region])
		}
	}
	return least
}

// handsOn reports whether a change turns a region away from a product that another gains.
func handsOn(region string, old, next contract.Contract) bool {
	f := formOf(old.ProductOf(region))
	if old.Shares[region] == 0 || f == formOf(next.ProductOf(region)) {
		return false
	}
	for other, share := range next.Shares {
		if share > 0 && formOf(next.ProductOf(other)) == f && (formOf(old.ProductOf(other)) != f || share > old.Shares[other]) {
			return true
		}
	}
	return false
}
