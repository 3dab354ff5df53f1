package scenario

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Continuous is what is sold of a continuous product, such as FCR-N, beside the contract.
type Continuous struct {
	Product string           `yaml:"product"`
	Sales   []ContinuousSale `yaml:"sales"`
}

// A ContinuousSale is booked at time zero, and must start and end by itself.
type ContinuousSale struct {
	At  time.Duration      `yaml:"at"`
	For time.Duration      `yaml:"for"`
	MW  map[string]float64 `yaml:"mw,flow"`
}

// Preset returns the product, or zero if there is none of that name.
func (c *Continuous) Preset() plan.ContinuousProduct {
	p, _ := plan.ContinuousNamed(c.Product)
	return p
}

// Share returns what a region sells.
func (s ContinuousSale) Share(region string) unit.Watts { return unit.FromMW(s.MW[region]) }

func (c *Continuous) scaled(factor float64) *Continuous {
	if c == nil {
		return nil
	}
	scaled := &Continuous{Product: c.Product}
	for _, sale := range c.Sales {
		sale.MW = Amendment{MW: sale.MW}.scaled(factor).MW
		scaled.Sales = append(scaled.Sales, sale)
	}
	return scaled
}

func (s *Scenario) reviewContinuous(r *review) {
	c := s.Continuous
	if c == nil {
		return
	}
	r.need(c.Preset() != 0, "continuous.product", "%q is no continuous product: use %v or %v", c.Product, plan.FCRN, plan.ContinentalFCR)
	r.need(s.Side() == plan.Low && s.Frequency.Nominal() == NominalHz, "continuous", "it is sold by a fleet that answers falls from 50 Hz")
	r.need(s.Fleet.Managed != nil && s.Fleet.Managed.Continuous, "continuous", "no battery may serve it: set fleet.managed.continuous to true")
	r.need(len(c.Sales) > 0, "continuous.sales", "list at least one, such as {at: 2m, for: 1h, mw: {north: 0.1}}")
	var free time.Duration
	for i, sale := range c.Sales {
		key := fmt.Sprintf("continuous.sales[%d]", i)
		r.need(sale.At >= free, key+".at", "sales are in order and do not overlap, so this one can begin at %v or later", free)
		r.need(sale.At <= s.Duration, key+".at", "%v is outside the run, which lasts %v", sale.At, s.Duration)
		r.need(sale.For > 0, key+".for", "say how long it lasts, such as 1h")
		r.need(len(sale.MW) > 0, key+".mw", "give at least one region its megawatts")
		for _, region := range slices.Sorted(maps.Keys(sale.MW)) {
			r.need(s.Region(region) >= 0 && s.Regions[s.Region(region)].Devices > 0, key+".mw", "there is no region %q at time zero", region)
			r.need(within(sale.MW[region], 0, 1e6), key+".mw", "%v is not a share: give megawatts, zero or more", sale.MW[region])
		}
		free = sale.At + sale.For
	}
}
