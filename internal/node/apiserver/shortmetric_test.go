package apiserver

import (
	"maps"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"prearm/api"
)

func TestTheMetricsNameARegionThatIsWarnedOfAsShort(t *testing.T) {
	c := api.Capacity{
		Regions:  []api.Region{{Name: "north"}, {Name: "coast"}},
		Warnings: []api.Warning{{Code: "contract_short", Region: "north"}, {Code: "region_covered", Region: "coast"}},
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) { metricWriter(out).capacity(c) }))
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	short := map[string]float64{}
	for _, family := range families {
		for _, series := range family.GetMetric() {
			if family.GetName() == "prearm_region_contract_short" {
				short[series.GetLabel()[0].GetValue()] = series.GetGauge().GetValue()
			}
		}
	}
	if !maps.Equal(short, map[string]float64{"north": 1, "coast": 0}) {
		t.Errorf("the regions are short as %v", short)
	}
}
