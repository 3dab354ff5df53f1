package pay

import (
	"cmp"
	"slices"
	"sort"

	"prearm/api/topology"
	"prearm/internal/core/earnings"
	"prearm/internal/core/quarters"
	"prearm/internal/core/sales"
	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Edges cuts a month at each quarter-hour, and wherever a continuous sale begins or ends, or its terms change.
func Edges(span settlement.Span, sold contract.ContinuousSales, contracts []sales.Stretch) []unit.UTC {
	edges := []unit.UTC{span.To}
	for t := span.From; t < span.To; t = t.Add(plan.Quarter) {
		edges = append(edges, t)
	}
	for _, s := range sold {
		edges = append(edges, min(max(s.From, span.From), span.To), min(max(s.To, span.From), span.To))
	}
	for _, s := range contracts {
		edges = append(edges, min(max(s.From, span.From), span.To))
	}
	slices.Sort(edges)
	return slices.Compact(edges)
}

// Continuous returns a month of a continuous product, which has money and no hours. logs has each shard's answer about the edges.
// A region is paid for its mean floor between two of those, as far as it had sold that or covered for others. contracts are
// from [sales.History.Sharing].
func Continuous(edges []unit.UTC, regions []topology.Region, sold contract.ContinuousSales, contracts []sales.Stretch, logs map[shard.ID]quarters.Log, now unit.UTC) Reckoning {
	r := Reckoning{Rates: make(map[string]earnings.Rates), step: plan.Quarter, openFrom: now.Add(-quarters.Awaited), stretches: make(stretches, len(edges)-1)}
	r.From, r.To = edges[0].Time(), edges[len(edges)-1].Time()
	for n := range r.stretches {
		r.stretches[n] = stretch{Span: settlement.Span{From: edges[n], To: edges[n+1]}, held: make([]int64, len(regions))}
	}
	for i, region := range regions {
		r.Regions = append(r.Regions, emptyMonth(region.Name))
		r.stretches.sell(region.Name, sold.In(region.Name), contracts)
		for _, id := range region.Shards {
			for n, wattSeconds := range logs[id].Armed {
				r.stretches[n].held[i] += 1000 * wattSeconds
			}
		}
	}
	for n := range r.stretches {
		s := &r.stretches[n]
		sort.Slice(s.sale.Sales, func(a, b int) bool { return s.sale.Sales[a].Region < s.sale.Sales[b].Region })
		s.count(regions)
		for i, region := range regions {
			rate := earnings.Rate{From: s.From, To: s.To, Held: s.held[i], Payable: s.counted[i]}
			if own := sold.In(region.Name); len(own) > 0 && s.lostIn(region, logs) { // a sale may have been forgotten too
				rate.Undecided, s.continuous = true, cmp.Or(s.continuous, own[0].Product)
			}
			r.Rates[region.Name] = append(r.Rates[region.Name], rate)
		}
	}
	return r
}

// sell gives each stretch a region's sale.
func (all stretches) sell(region string, sold contract.ContinuousSales, contracts []sales.Stretch) {
	for n := range all {
		s := &all[n]
		for len(sold) > 0 && sold[0].To <= s.From {
			sold = sold[1:]
		}
		for len(contracts) > 1 && contracts[1].From <= s.From {
			contracts = contracts[1:]
		}
		sale := sales.Sale{Region: region}
		if len(contracts) > 0 {
			sale = contracts[0].SharingOf(region)
		}
		if len(sold) > 0 && sold[0].From <= s.From {
			sale.Watts, sale.Price, s.continuous = sold[0].Share, sold[0].Price, sold[0].Product
		}
		s.sale.Sales = append(s.sale.Sales, sale)
	}
}

// lostIn reports whether one of a region's shards has forgotten what it held in some of the stretch.
func (s *stretch) lostIn(region topology.Region, logs map[shard.ID]quarters.Log) bool {
	for _, id := range region.Shards {
		for _, lost := range logs[id].Lost {
			if lost.From < s.To && lost.To > s.From {
				return true
			}
		}
	}
	return false
}
