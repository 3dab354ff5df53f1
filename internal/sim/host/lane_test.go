package host

import (
	"testing"
	"time"

	"prearm/device"
	"prearm/internal/sim/scenario"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// BenchmarkReadings takes the whole fleet's readings on one core, with the
// physics but no packets. At 208 ns a reading it would need all of that core.
func BenchmarkReadings(b *testing.B) {
	s := dip()
	s.Regions = []scenario.Region{{Name: "all", Devices: 240_000, MW: 180}}
	c := newCluster(s)
	h, err := Start(b.Context(), Config{Scenario: s, Count: 1, Enroller: c, Clock: c.clock, Listen: c.listen, Disk: &disk{}})
	must(err)
	must(h.Close())
	sweep := func() {
		for _, l := range h.lanes {
			l.now = l.now.Add(device.SamplePeriod)
			l.read()
		}
	}
	for _, f := range []unit.Millihertz{plan.Nominal, 49_600} {
		h.Play(scenario.Frequency{Points: []scenario.Point{{Hz: f.Hz()}}})
		for _, l := range h.lanes {
			l.strike()
		}
		for range 3 * time.Second / device.SamplePeriod {
			sweep()
		}
		b.Run(f.String(), func(b *testing.B) {
			for b.Loop() {
				sweep()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*s.Devices()), "ns/reading")
		})
	}
}
