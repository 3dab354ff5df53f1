package pay

import (
	"slices"
	"sort"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/availability"
	"prearm/internal/core/sales"
	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A stretch is a time within one hour in which no region's sale changes.
type stretch struct {
	settlement.Span
	sale sales.Stretch
	// continuous, unless zero, is the product of all its sales.
	continuous plan.ContinuousProduct
	// held and counted are each region's watt-milliseconds: all that it held, and as much of that as was sold.
	// own is the part of counted that was of its own sale. The rest made good others' sales: covered has how much of whose, or is nil.
	held, counted, own []int64
	covered            [][]int64
	// pieces say when in the stretch that was held, until it has been counted. With none, it was held evenly.
	pieces []piece
	// doubt is how much of a region's counted time depends on covers that are only assumed.
	doubt []int64
	// estimated are the regions that may have held more: see [availability.PeriodFloor.Estimated].
	estimated []int
}

// stretches follow each other with no gap.
type stretches []stretch

// stretchesOf cuts a span at each of its hours and sales, and finds what each region held and can count in each piece.
func stretchesOf(span settlement.Span, regions []topology.Region, sold []sales.Stretch, floors map[shard.ID][]availability.PeriodFloor) (all stretches) {
	// The half hours at its ends may be shared with other months, which must divide them alike.
	sale, end := sales.Stretch{}, availability.PeriodOf(span.To-1).Add(availability.Period)
	for from := availability.PeriodOf(span.From); from < end; from = all[len(all)-1].To {
		for ; len(sold) > 0 && sold[0].From <= from; sold = sold[1:] {
			sale = divided(sold[0], regions)
		}
		to := min(span.From.Add(from.Sub(span.From).Truncate(time.Hour)+time.Hour), span.To)
		if from < span.From {
			to = span.From
		} else if from >= span.To {
			to = end
		}
		if len(sold) > 0 {
			to = min(to, sold[0].From)
		}
		all = append(all, stretch{Span: settlement.Span{From: from, To: to}, sale: sale, held: make([]int64, len(regions))})
	}
	for i, region := range regions {
		for _, id := range region.Shards {
			for _, floor := range floors[id] {
				for _, part := range partsOf(floor) {
					all.place(part, i, region.Name, floor.Estimated)
				}
			}
		}
	}
	for i := range all {
		all[i].count(regions)
	}
	return slices.DeleteFunc(all, func(s stretch) bool { return s.From < span.From || s.From >= span.To })
}

// divided gives a fleet's total to its region, if it has only ever had one.
func divided(s sales.Stretch, regions []topology.Region) sales.Stretch {
	if len(regions) == 1 && len(s.Sales) == 1 {
		s.Sales = slices.Clone(s.Sales)
		s.Sales[0].Region = regions[0].Name
	}
	return s
}

// partsOf returns parts that add up to a period's figure. A shard's own say only how that was spread.
func partsOf(floor availability.PeriodFloor) []availability.FloorPart {
	parts, weights := slices.Clone(floor.Parts), make([]int64, len(floor.Parts))
	for i, p := range parts {
		weights[i] = p.WattMillis
	}
	if total(weights) == 0 {
		return []availability.FloorPart{{From: floor.From, To: floor.From.Add(availability.Period), WattMillis: floor.WattMillis, Highest: contract.MaxShare}}
	}
	for i, own := range apportion(floor.WattMillis, weights) {
		parts[i].WattMillis = own
	}
	return parts
}

// place adds a part of a floor to the stretches that it meets. If the floor varied within it, then it is taken to have
// followed the region's sales, as far as its highest allows.
func (all stretches) place(part availability.FloorPart, region int, name string, estimated bool) {
	met := all[sort.Search(len(all), func(i int) bool { return all[i].To > part.From }):]
	met = met[:sort.Search(len(met), func(i int) bool { return met[i].From >= part.To })]
	sold, room := make([]int64, len(met)), make([]int64, len(met))
	for i, s := range met {
		from, to := max(s.From, part.From), min(s.To, part.To)
		if sold[i] = wattMillis(part.Highest, from, to); s.known() {
			sold[i] = min(sold[i], wattMillis(s.sale.SaleOf(name).Watts, from, to))
		}
		room[i] = wattMillis(part.Highest, from, to) - sold[i]
	}
	within := min(part.WattMillis, total(sold))
	sold, room = apportion(within, sold), apportion(part.WattMillis-within, room)
	for i := range met {
		when := settlement.Span{From: max(met[i].From, part.From), To: min(met[i].To, part.To)}
		met[i].pieces = append(met[i].pieces, piece{when, region, sold[i] + room[i]})
		if met[i].held[region] += sold[i] + room[i]; estimated {
			met[i].estimated = append(met[i].estimated, region)
		}
	}
}

func wattMillis(w unit.Watts, from, to unit.UTC) int64 { return int64(w) * to.Sub(from).Milliseconds() }

// known reports whether the books say what each region had sold.
func (s *stretch) known() bool {
	return s.sale.Source != sales.Assumed && (s.sale.ByRegion() || s.sale.Total() == 0)
}

func (s *stretch) sold(region string) int64 {
	return wattMillis(s.sale.SaleOf(region).Watts, s.From, s.To)
}

// lostPay reports whether a region is short in a stretch that meets a forgotten time, so that it may have held more than is recorded.
func (s *stretch) lostPay(region int, name string, forgotten []settlement.Span) bool {
	return s.own[region] < s.sold(name) && slices.ContainsFunc(forgotten, func(gap settlement.Span) bool { return gap.From < s.To && gap.To > s.From })
}

// Bearing returns the named regions, and those that ever sold in one market with one of them. No other's floors bear on their pay.
func Bearing(regions []topology.Region, sold []sales.Stretch, named []string) []topology.Region {
	return slices.DeleteFunc(slices.Clone(regions), func(r topology.Region) bool {
		return !slices.Contains(named, r.Name) && !slices.ContainsFunc(sold, func(s sales.Stretch) bool {
			other := s.SaleOf(r.Name)
			return other.Watts > 0 && slices.ContainsFunc(named, func(name string) bool {
				own := s.SaleOf(name)
				return own.Watts > 0 && marketOf(own) == marketOf(other)
			})
		})
	})
}
