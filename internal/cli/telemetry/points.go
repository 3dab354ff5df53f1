// Package telemetry passes the API's telemetry on to a grid operator: live, as points of IEC 60870-5-104, and afterwards, from a log.
package telemetry

import (
	"slices"

	"prearm/api"
	"prearm/internal/sys/iec104"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// Points returns every point of the given regions, in an order that never changes. An address is 1,000 times the region's
// number, plus 10 times the product's, plus the figure's. The points of a product that a region does not sell are zero.
// Those of a region that t lacks are invalid.
func Points(t api.Telemetry, regions []string) (points []iec104.Point) {
	for n, name := range regions {
		var r api.RegionTelemetry
		if i := slices.IndexFunc(t.Regions, func(r api.RegionTelemetry) bool { return r.Region == name }); i >= 0 {
			r = t.Regions[i]
		}
		figures := []float64{
			r.Power.MW(), r.Baseline.MW(), r.Activated.MW(), r.Held.MW(), r.Sold.MW(),
			r.Endurance.Duration().Minutes(), float64(r.BaselineAge), float64(r.ActivatedAge),
		}
		// An operator's own product is number 0.
		sold := 1 + slices.IndexFunc(contract.Presets, func(p contract.Product) bool { return p.String() == r.Product })
		for product := range 1 + len(contract.Presets) {
			for i, figure := range figures {
				p := iec104.Point{Address: uint32(1000*(n+1) + 10*product + i + 1), Invalid: !r.Whole}
				if product == sold {
					p.Value, p.Invalid = float32(figure), p.Invalid || r.Unknown && (i == powerFigure || i == activatedFigure)
				}
				points = append(points, p)
			}
		}
		points = appendContinuous(points, 1000*(n+1), r)
	}
	return append(points, iec104.Point{Address: 1, Value: float32(t.Hz), Invalid: t.Hz == 0})
}

// The places of the figures that need the response.
const powerFigure, activatedFigure = 0, 2

// firstContinuous is added to a continuous product's own number, which leaves room for more presets.
const firstContinuous = 50

// appendContinuous appends the three figures that a continuous product has, under the same numbers: the response, what is held, and what is sold.
func appendContinuous(points []iec104.Point, base int, r api.RegionTelemetry) []iec104.Point {
	for _, product := range contract.ContinuousPresets {
		c := api.ContinuousTelemetry{Activated: new(unit.Watts)}
		if r.Continuous != nil && r.Continuous.Product == product {
			c = *r.Continuous
		}
		for i, figure := range []*unit.Watts{c.Activated, &c.Held, &c.Sold} {
			p := iec104.Point{Address: uint32(base + 10*(firstContinuous+int(product)) + 3 + i), Invalid: !r.Whole || figure == nil}
			if figure != nil {
				p.Value = float32(figure.MW())
			}
			points = append(points, p)
		}
	}
	return points
}
