package fleet

import (
	"slices"

	"prearm/api/topology"
	"prearm/internal/core/directive"
	"prearm/internal/core/shard"
	"prearm/protocol/admission"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// outlook returns what a shard's managed batteries should have the charge for. It goes by the schedule and not by the
// rollout, since charge takes no room from anyone, and must not be let go while a share waits for its order.
// The homes of a region that is stood down are left alone.
func (c *Config) outlook(region topology.Region, id shard.ID, now unit.UTC, present contract.Product) (o directive.Outlook) {
	s := &c.Schedule
	if slices.Contains(s.StoodDown, region.Name) {
		return o
	}
	percent := c.percentWithCover(region)
	saleAt := func(t unit.UTC) directive.Sale {
		block, _ := s.BlockAt(t)
		sale := block.SaleOf(region.Name, s.Standing)
		if watts := c.partOf(region, id, sale.Share).Percent(percent); watts > 0 {
			return directive.Sale{Watts: watts, Sustain: s.Standing.Under(sale.Product).Sustain, Turned: sale.Product != present, TakesSlow: admission.TakesSlow(sale.Product)}
		}
		return directive.Sale{}
	}
	o.Running = saleAt(now)
	most := o.Running.Energy()
	for _, edge := range s.Edges(now, now.Add(plan.Notice(contract.MaxSustain))) {
		if sale := saleAt(edge); sale.Energy() > most && edge.Sub(now) <= plan.Notice(sale.Sustain) {
			if o.Next, most = sale, sale.Energy(); o.From == 0 {
				o.From = edge
			}
		}
	}
	return o
}

// percentWithCover returns the percentage of its share that a region's homes should be ready for.
func (c *Config) percentWithCover(region topology.Region) int {
	if len(c.Topology.Regions) > 1 || len(region.Shards) > 1 {
		return 100 + c.Schedule.Standing.Cover(region.Name)
	}
	return 100
}
