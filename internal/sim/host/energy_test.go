package host

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/sim/history"
	"prearm/protocol/unit"
)

// Households here change so fast that hundreds do so within one dip.
func TestEachReportIsWhatItsHomeDelivered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := dip()
		s.Duration = 30 * time.Second
		s.Fleet.Drift = 0.99
		s.Regions[0].Devices *= 8
		s.Regions[0].MW *= 8
		r := start(t, s)
		r.finish(func(life *history.Life) {
			var reported unit.Millijoules
			var joules, watts float64
			var last history.Time
			active := false
			for _, record := range life.Records {
				if active {
					joules += watts * record.At.Sub(last).Seconds()
				}
				last = record.At
				switch record.Kind { //nolint:exhaustive // the others say nothing of energy
				case history.Began, history.Ended:
					active = record.Kind == history.Began
				case history.Power:
					watts = float64(record.Watts)
				case history.Reported:
					reported = record.Energy
				}
			}
			// A step up and a step down may each be seen one sample late.
			if math.Abs(reported.Joules()-joules) > 0.1*float64(life.Rating) {
				t.Errorf("a home of %d W reported %v J, and delivered %.0f J", life.Rating, reported, joules)
			}
		})
	})
}
