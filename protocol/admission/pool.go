package admission

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Sizes is how many sizes of load are told apart: four for each doubling, from 512 W to 16 kW.
const Sizes = 22

// Size returns that of equipment which offers so many watts. A battery has the smallest, since it can give any part of them.
func Size(kind checkin.Kind, offer unit.Watts) int {
	if !kind.Switched() || offer < 512 {
		return 0
	}
	high := bits.Len64(uint64(offer)) - 1
	return min(1+4*(high-9)+int(offer>>(high-2)&3), Sizes-1)
}

// A Group is some homes of one kind and [Size].
type Group struct {
	Kind    checkin.Kind
	Homes   int
	Offered unit.Watts
	// Slow says that they are batteries which only some products take: see [TakesSlow].
	Slow bool `json:",omitempty"`
}

// step returns what each of the group's loads sheds.
func (g Group) step() unit.Watts { return max(g.Offered/unit.Watts(max(g.Homes, 1)), 1) }

// A Pool is what a region's homes offer, whether or not its present product admits them.
type Pool []Group

// Plus returns the two pools as one.
func (pool Pool) Plus(other Pool) Pool {
	pool = slices.Clone(pool)
	for _, g := range other {
		i := slices.IndexFunc(pool, func(h Group) bool {
			return h.Kind == g.Kind && h.Slow == g.Slow && Size(h.Kind, h.step()) == Size(g.Kind, g.step())
		})
		if i < 0 {
			i, pool = len(pool), append(pool, Group{Kind: g.Kind, Slow: g.Slow})
		}
		pool[i].Homes, pool[i].Offered = pool[i].Homes+g.Homes, pool[i].Offered+g.Offered
	}
	return pool
}

// Of returns the sum of the groups of one kind.
func (pool Pool) Of(kind checkin.Kind) Group {
	sum := Group{Kind: kind}
	for _, g := range pool {
		if g.Kind == kind {
			sum.Homes, sum.Offered = sum.Homes+g.Homes, sum.Offered+g.Offered
		}
	}
	return sum
}

// Slow returns the sum of the groups of slow batteries.
func (pool Pool) Slow() Group {
	return slices.DeleteFunc(slices.Clone(pool), func(g Group) bool { return !g.Slow }).Of(checkin.Battery)
}

// Batteries returns the sum of the batteries that are fast enough for a product.
func (pool Pool) Batteries(p contract.Product) Group {
	return slices.DeleteFunc(slices.Clone(pool), func(g Group) bool { return g.Slow && !TakesSlow(p) }).Of(checkin.Battery)
}

// Loads returns what the loads offer that a product admits.
func (pool Pool) Loads(p contract.Product) (sum unit.Watts) {
	for _, g := range pool.loads(p) {
		sum += g.Offered
	}
	return sum
}

// loads returns their groups, from the smallest step up.
func (pool Pool) loads(p contract.Product) Pool {
	loads := slices.DeleteFunc(slices.Clone(pool), func(g Group) bool { return !g.Kind.Switched() || !Admits(p, g.Kind) })
	slices.SortFunc(loads, func(a, b Group) int { return cmp.Compare(a.step(), b.step()) })
	return loads
}

// LeastSpread is the fewest batteries over which a long timed product may be spread. Owners opt out of 4.6% of them in
// half an hour. With fewer, chance alone would take the 8% that loses pay in over one response of a hundred.
const LeastSpread = 200

// TooFew reports whether a product must be spread over more batteries than the pool has.
func (pool Pool) TooFew(p contract.Product) bool {
	load := Typical(checkin.WaterHeater)
	load.Switched = false // whatever the definition says of loads, it is their dropping out that shows how long the product is
	return Judge(p, load) == Fleeting && pool.Batteries(p).Homes < LeastSpread
}

// LargestStep returns the most that one load may shed on a product's line. The ceiling keeps the loads' staircase under
// the line, so just before a step it lacks all of that step.
func LargestStep(p contract.Product, share unit.Watts) unit.Watts {
	under, _ := p.Tolerance()
	if Follows(p) { // loads that come back late take the other half of the tolerance
		return share.Percent(under) / 2
	}
	return share.Percent(under)
}

// LoadsPart returns the percentage of a product's share that loads may hold. On a line that follows frequency, one that
// is shed a second time may stay off for 3.6 s, and with earlier agents it does. Loads alone were then 15% over the line, on a recovery of 11 mHz a second.
// A quarter of the tolerance is left for the plans' surplus, and for the loads' larger part while a fleet boots.
func LoadsPart(p contract.Product) int {
	const secondWait, overAlone = 3600 * time.Millisecond, 15
	if _, over := p.Tolerance(); Follows(p) && secondWait > p.FullWithin()-lagUnder {
		return min(75*over/overAlone, 100)
	}
	return 100
}

// Fit returns the largest share, up to the one given, that the pool can keep within a product's tolerance at every depth.
func (pool Pool) Fit(p contract.Product, share unit.Watts) unit.Watts {
	if pool.TooFew(p) {
		return 0
	}
	batteries, loads := pool.Batteries(p).Offered, pool.loads(p)
	if part := unit.Watts(LoadsPart(p)); part < 100 {
		share = min(share, 100*batteries/(100-part))
	}
	if p.Shape == plan.Step {
		return loads.wholeSteps(p, share, batteries)
	}
	best, finer := min(share, batteries), batteries
	for _, g := range loads {
		if finer += g.Offered; g.step() <= LargestStep(p, min(share, finer)) {
			best = min(share, finer)
		}
	}
	return best
}

// wholeSteps is Fit for a step. The planner takes loads as they come, so they must make the share in any order.
func (pool Pool) wholeSteps(p contract.Product, share, batteries unit.Watts) unit.Watts {
	_, over := p.Tolerance()
	ceiling, least := share.Percent(contract.CeilingPercent), share.Percent(100-contract.TolerancePercent)
	most := min(ceiling, share.Percent(100+over))
	// A fine load fits under the ceiling in any gap that is beyond the tolerance, and batteries can take off its excess.
	fineStep := min(ceiling-least, most-least+batteries)
	var all, fine, smallest, largest unit.Watts
	for _, g := range pool {
		if g.step() <= ceiling { // no other ever gets a share
			all, smallest, largest = all+g.Offered, cmp.Or(smallest, g.step()), g.step()
		}
		if g.step() <= fineStep {
			fine += g.Offered
		}
	}
	// Failing that, the sum is sure only if every load has a share, or all are alike. It must fit beside batteries that came first.
	var sum unit.Watts
	switch {
	case batteries+fine >= share:
		return share
	case all <= most:
		sum = all
	case largest <= smallest.Percent(101):
		sum = most / largest * smallest
	default:
		return pool.wholeSteps(p, max(batteries+fine, min(largest*100/contract.CeilingPercent, share)-1), batteries)
	}
	if sum += batteries; least <= sum && sum <= ceiling && share <= batteries+all {
		return share
	}
	return pool.wholeSteps(p, min(sum, share.Percent(99)), batteries)
}
