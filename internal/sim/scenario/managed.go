package scenario

import (
	"fmt"
	"time"
)

// Managed says which measured batteries are commanded all the time, and by whose wish. The rest are left to their inverters.
type Managed struct {
	// Spot and SelfConsumption are parts of the batteries.
	Spot            float64 `yaml:"spot"`
	SelfConsumption float64 `yaml:"self_consumption"`
	// Prices are those of a megawatt-hour in each hour from the midnight before the start, in whole days. They repeat.
	Prices []float64 `yaml:"prices,omitempty,flow"`
	// Continuous says that their owners let them serve a continuous product too.
	Continuous bool `yaml:"continuous,omitempty"`
	// Charge, unless zero, is how full each begins, above its reserve. It spares a short run the hours of getting ready.
	Charge float64 `yaml:"charge,omitempty"`
	// KWh, unless empty, is the least and the most that each stores. Otherwise all have the measured homes' 6.4 kWh.
	KWh []float64 `yaml:"kwh,omitempty,flow"`
}

// madeUpPrices are a day's, with a peak in the morning and one in the evening that is worth exporting for.
var madeUpPrices = []float64{30, 25, 20, 22, 28, 40, 70, 110, 120, 90, 70, 55, 45, 42, 48, 60, 90, 140, 160, 130, 90, 65, 50, 38}

// Day returns the prices of the day that holds a time, counted from the midnight before the start.
func (m *Managed) Day(at time.Duration) []float64 {
	if len(m.Prices) == 0 {
		return madeUpPrices
	}
	first := int(at.Hours()) / 24 * 24 % len(m.Prices)
	return m.Prices[first : first+24]
}

func (m *Managed) review(r *review, homes Homes) {
	r.need(homes == Measured, "fleet.managed", "only measured homes have a day to follow: set fleet.homes to measured")
	r.part(m.Spot, "fleet.managed.spot")
	r.part(m.SelfConsumption, "fleet.managed.self_consumption")
	r.part(m.Charge, "fleet.managed.charge")
	r.need(len(m.KWh) == 0 || len(m.KWh) == 2 && within(m.KWh[0], 1, 100) && within(m.KWh[1], m.KWh[0], 100), "fleet.managed.kwh",
		"%v is not a range of stores: give the least and the most, from 1 to 100, such as [5, 15]", m.KWh)
	r.need(m.Spot+m.SelfConsumption <= 1.001, "fleet.managed", "the parts add up to %.3g: make them add up to 1 or less", m.Spot+m.SelfConsumption)
	r.need(len(m.Prices)%24 == 0, "fleet.managed.prices", "there are %d: give 24 for each day", len(m.Prices))
	for i, price := range m.Prices {
		r.need(within(price, -1e6, 1e6), fmt.Sprintf("fleet.managed.prices[%d]", i), "%v is not a price", price)
	}
}
