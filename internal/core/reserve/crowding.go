package reserve

import (
	"fmt"
	"slices"
	"strings"

	"prearm/api"
	"prearm/internal/core/continuous"
	"prearm/protocol/contract"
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
		// The offers already lack what the present sale takes.
		more := continuous.Takes(sale.Product, sale.Share, cover, held.Reach) - continuous.Takes(sale.Product, held.Sold, cover, held.Reach)
		if more <= 0 || sale.To <= now {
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
			if left := max(offering(region, terms, t.Sub(now)).OfferUnder(terms)-more, 0); raised && dips.Share > left {
				return fmt.Sprintf("%s would owe %.3f MW of %v from %v, and its %.3f MW of %v would leave about %.3f MW for that",
					name, dips.Share.MW(), dips.Product, t, sale.Share.MW(), sale.Product, left.MW())
			}
		}
	}
	return ""
}
