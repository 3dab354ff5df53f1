package check

import (
	"testing"

	"prearm/internal/sim/history"
)

func TestResponsesThatHaveEndedAllowNoMoreThanTheNewLimitBesideTheRest(t *testing.T) {
	f := &fleet{world: new(world), findings: new(findings), totals: &totals{regions: []regionTotals{{oldResponses: []sum{{20_000}}}}}}
	f.Regions, f.outlasting.peaks = make([]history.Region, 1), [][]sum{{{100_000}}}
	f.findings.regions = make([]regionFindings, 1)
	p := plans{fleet: f, first: deepest, slice: everything, borrowed: [][]float64{{0}}}
	selling := func(share float64) []contract {
		return []contract{{shares: []float64{share}, products: make([]product, 1)}}
	}
	if got := p.allowed(0, selling(10_000), selling(100_000), deepest); got != 30_500 {
		t.Errorf("a share of 10 kW and responses of 20 kW allow %.0f W", got)
	}
}
