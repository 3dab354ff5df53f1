package reserve

import (
	"fmt"
	"slices"
	"sort"
	"strings"

	"prearm/api"
	"prearm/internal/core/continuous"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Sold is all that a fleet has sold: for dips, and of its continuous product.
type Sold struct {
	Dips       contract.Schedule
	Continuous contract.ContinuousSales
}

// Crowding names each region's first time at which a change sells more of either kind of product, and the homes could not
// hold both. It is empty if there is none. Each kind by itself is for [Asked.Refusal] and [Overreach].
func Crowding(before, after Sold, c *api.Capacity) string {
	var clauses []string
	for i := 0; c.Continuous != nil && i < len(c.Continuous.Regions); i++ {
		held := c.Continuous.Regions[i]
		cover := after.Dips.Standing.Cover(held.Name)
		if len(c.Shards) == 1 {
			cover = 0 // there is nobody to cover for
		}
		if j := slices.IndexFunc(c.Regions, func(r api.Region) bool { return r.Name == held.Name }); j >= 0 {
			if why := crowdingIn(c.Regions[j], held, cover, before, after, unit.FromTime(c.Time)); why != "" {
				clauses = append(clauses, why)
			}
		}
	}
	return strings.Join(clauses, "; ")
}

func crowdingIn(region api.Region, held api.ContinuousRegion, cover int, before, after Sold, now unit.UTC) string {
	name := region.Name
	dipsAt := func(s contract.Schedule, t unit.UTC) contract.Sale {
		block, _ := s.BlockAt(t)
		return block.SaleOf(name, s.Standing)
	}
	for _, sale := range after.Continuous.In(name) {
		if sale.Share <= held.Sold || sale.To <= now { // the offers already lack what the present sale takes
			continue
		}
		from := max(sale.From, now)
		times := slices.Concat([]unit.UTC{from}, after.Dips.Edges(from, sale.To-1), before.Dips.Edges(from, sale.To-1))
		for _, old := range before.Continuous.In(name) {
			times = append(times, slices.DeleteFunc([]unit.UTC{old.From, old.To}, func(t unit.UTC) bool { return t <= from || t >= sale.To })...)
		}
		slices.Sort(times)
		for _, t := range times {
			dips := dipsAt(after.Dips, t)
			raised := sale.Share > before.Continuous.At(name, t).Share ||
				harder(dips, dipsAt(before.Dips, t), after.Dips.Standing.Terms, before.Dips.Standing.Terms)
			terms := contract.Terms{Sustain: after.Dips.Standing.Sustain}.Under(dips.Product)
			left := leftForDips(offering(region, terms, t.Sub(now)), terms, sale.Product, held, cover)
			if raised && dips.Share > left(sale.Share) {
				fits := unit.Watts(max(sort.Search(int(sale.Share/unit.Kilowatt)+1, func(kW int) bool { return dips.Share > left(unit.Watts(kW)*unit.Kilowatt) })-1, 0))
				return fmt.Sprintf("%s would owe %.3f MW of %v from %v, and its %.3f MW of %v would leave about %.3f MW for that. Beside all of it, about %.3f MW of %[6]v can be sold",
					name, dips.Share.MW(), dips.Product, t, sale.Share.MW(), sale.Product, left(sale.Share).MW(), (fits * unit.Kilowatt).MW())
			}
		}
	}
	return ""
}

// leftForDips returns what a region could offer for dips beside a continuous sale, by its power and by its stores.
// Each home that does not serve that product is taken to offer the region's mean.
func leftForDips(region api.Region, terms contract.Terms, p plan.ContinuousProduct, held api.ContinuousRegion, cover int) func(sale unit.Watts) unit.Watts {
	offer, homes := region.OfferUnder(terms), 0
	for _, g := range region.Equipment {
		homes += g.Homes
	}
	others := offer * unit.Watts(max(homes-held.Homes, 0)) / unit.Watts(max(homes, 1))
	return func(sale unit.Watts) unit.Watts {
		more := continuous.Takes(p, sale, cover, held.Reach) - continuous.Takes(p, held.Sold, cover, held.Reach)
		return max(min(offer-more, others+continuous.StoresLeave(p, sale, held.Reach, terms.Sustain)), 0)
	}
}
