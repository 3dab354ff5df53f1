package continuous

import (
	"time"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Takes returns about how much a sale takes from a region's offers for dips. Its homes keep room for the sale and for its
// cover, with some to spare, as far as they reach. They also keep the power that restores their charge.
func Takes(p plan.ContinuousProduct, sale unit.Watts, coverPercent int, reach unit.Watts) unit.Watts {
	return min(sale.Percent(100+coverPercent).Percent(sparePercent), reach).Percent(100 + p.Terms().KeptPercent)
}

// StoresLeave returns what the stores of a region's batteries can hold for dips of some sustain time, beside a sale. Their
// reach shows only the least that they store. That binds in a small battery, and in a large one its power does first.
func StoresLeave(p plan.ContinuousProduct, sale, reach unit.Watts, sustain time.Duration) unit.Watts {
	t, unsold := p.Terms(), max(reach-sale.Percent(tightPercent), 0)
	return max(unit.Watts(float64(unsold)*2*t.Endurance.Seconds()/(sustain+t.FadeBelow).Seconds()), unsold.Percent(100+t.KeptPercent))
}
