package pay

import (
	"slices"

	"prearm/api/topology"
	"prearm/internal/core/availability"
	"prearm/internal/core/fleet"
	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
)

// losses are the times that the books have forgotten. A shard can lose some though the fleet group loses none.
type losses struct {
	fleet   []settlement.Span
	regions map[string][]settlement.Span
}

func lossesOf(regions []topology.Region, books *fleet.Month, floors map[shard.ID][]availability.PeriodFloor) losses {
	all := losses{fleet: books.Forgotten, regions: make(map[string][]settlement.Span)}
	for _, region := range regions {
		for _, id := range region.Shards {
			for i := range floors[id] {
				for _, lost := range floors[id][i].Lost {
					all.regions[region.Name] = append(all.regions[region.Name], settlement.Span{From: lost.From, To: lost.To})
				}
			}
		}
	}
	return all
}

// bearingOn returns those that may have taken some of a region's pay in a stretch: its own, and those of any that could cover for it.
func (l losses) bearingOn(region string, s *stretch) []settlement.Span {
	spans := slices.Clip(l.fleet)
	for other, lost := range l.regions {
		if marketOf(s.sale.SaleOf(other)) == marketOf(s.sale.SaleOf(region)) {
			spans = append(spans, lost...)
		}
	}
	return spans
}
