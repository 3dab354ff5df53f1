package continuous

import (
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Takes returns about how much a sale takes from a region's offers for dips. Its homes keep room for the sale and for its
// cover, with some to spare, as far as they reach. They also keep the power that restores their charge.
func Takes(p plan.ContinuousProduct, sale unit.Watts, coverPercent int, reach unit.Watts) unit.Watts {
	return min(sale.Percent(100+coverPercent).Percent(sparePercent), reach).Percent(100 + p.Terms().KeptPercent)
}
