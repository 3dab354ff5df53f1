package reserve

import (
	"fmt"
	"maps"
	"slices"

	"prearm/api"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// longerTurns returns each sale of a schedule that follows straight on a shorter product, unless the old one had that turn
// too. A dip may span it, and agents up to 0.2.0 then give nothing for the longer one. Its To is just after the turn.
func longerTurns(old, next contract.Schedule, now unit.UTC) (turns []AskedSale) {
	regions := slices.Sorted(maps.Keys(next.Standing.Shares))
	salesAt := func(s contract.Schedule, t unit.UTC) func(string) contract.Sale {
		block, _ := s.BlockAt(t)
		return func(region string) contract.Sale { return block.SaleOf(region, s.Standing) }
	}
	for _, t := range append([]unit.UTC{now}, slices.Compact(next.Edges(now, unit.LastUTC))...) {
		before, after, oldBefore, oldAfter := salesAt(next, t-1), salesAt(next, t), salesAt(old, t-1), salesAt(old, t)
		to := t + 1
		if t == now { // the change is itself a turn
			before, oldBefore, to = oldAfter, oldAfter, unit.LastUTC
		}
		for _, region := range regions {
			sale := after(region)
			known := outlasts(oldAfter(region), oldBefore(region), old.Standing.Terms) && sale.Share <= oldAfter(region).Share
			if outlasts(sale, before(region), next.Standing.Terms) && !known {
				turns = append(turns, AskedSale{Sale: sale, Region: region, To: to})
			}
		}
	}
	return turns
}

func outlasts(sale, than contract.Sale, terms contract.Terms) bool {
	return sale.Share > 0 && than.Share > 0 && terms.Under(sale.Product).Sustain > terms.Under(than.Product).Sustain
}

// needsEarlierAgents says why a region cannot make such a turn, or is empty. Their offers are estimated from their number.
func (s AskedSale) needsEarlierAgents(r api.Region, terms contract.Terms) string {
	earlier, serving := r.Devices.EarlierAgents, r.Devices.Leased
	if r.LosesOldAgents(s.Product) {
		serving -= r.Devices.OldAgents // the offer already leaves them out
	} else {
		earlier += r.Devices.OldAgents
	}
	sure := r.OfferUnder(terms) * unit.Watts(max(serving-earlier, 0)) / unit.Watts(max(serving, 1))
	if earlier == 0 || s.Share <= sure {
		return ""
	}
	return fmt.Sprintf("%s would turn to %.3f MW of %v straight from a shorter product, and is known to offer %.3f MW for that: "+
		"if a dip spans the turn, %d of its homes give nothing more until their agents of release 0.2.0 or earlier are upgraded",
		r.Name, s.Share.MW(), s.Product, sure.MW(), earlier)
}
