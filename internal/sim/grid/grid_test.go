package grid

import (
	"math"
	"testing"
	"time"

	"prearm/internal/sim/scenario"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

const loss = 1000 * unit.Megawatt

// The figures come from a separate integration of the same equation.
func TestNadirs(t *testing.T) {
	for _, c := range []struct {
		inertia unit.Joules
		fleet   Fleet
		nadir   float64
	}{
		{200e9, Fleet{}, 49.453},
		{200e9, Fleet{Watts: 180 * unit.Megawatt, Delay: 250 * time.Millisecond}, 49.548},
		{200e9, Fleet{Watts: 180 * unit.Megawatt, Delay: 5 * time.Second}, 49.480},
		{120e9, Fleet{}, 49.343},
		{120e9, Fleet{Watts: 180 * unit.Megawatt, Delay: time.Second}, 49.466},
	} {
		g := GB()
		g.Inertia = c.inertia
		if got := g.Trip(loss, c.fleet).Nadir; math.Abs(got.Hz-c.nadir) > 0.003 {
			t.Errorf("%d J, %+v: nadir %+v, want %.3f Hz", c.inertia, c.fleet, got, c.nadir)
		}
	}
}

func TestATripIsOneDip(t *testing.T) {
	without := GB().Trip(loss, Fleet{})
	for _, product := range []contract.Product{contract.Static, contract.Droop} {
		trip := GB().Trip(loss, Fleet{Product: product, Watts: 180 * unit.Megawatt, Delay: 300 * time.Millisecond})
		s := scenario.Scenario{Duration: time.Minute, Frequency: trip.Trace}
		dips := s.Dips()
		if len(dips) != 1 || dips[0].Release > 25*time.Second || trip.Trace.At(time.Minute) != scenario.NominalHz {
			t.Errorf("%v: dips %+v, want one that is released within 25 s and a nominal end", product, dips)
		}
		if trip.Nadir.Hz < without.Nadir.Hz+0.05 {
			t.Errorf("%v: nadir %+v, want it well above %+v", product, trip.Nadir, without.Nadir)
		}
	}
}
