package chaos

import (
	"slices"
	"testing"

	"prearm/internal/sim/scenario"
)

func TestAHundredContinuousSchedulesTryEachTrouble(t *testing.T) {
	tried := map[string][]bool{}
	for seed := range uint64(100) {
		s := WithContinuous(seed + 1)
		dip, sales := s.Dips()[0], s.Continuous.Sales
		for trouble, has := range map[string]bool{
			"a change of sale in a dip": len(sales) > 1 && dip.Crossing < sales[1].At && sales[1].At < dip.Release,
			"liars":                     s.Fleet.Hostile.Share > 0,
			"a wrong clock":             s.Uses(scenario.Clock),
			"reboots of homes":          s.Uses(scenario.RebootDevices),
			"a cut":                     s.Uses(scenario.CutRegion),
			"a move":                    len(s.Growth) > 0,
			"an upgrade":                s.Uses(scenario.Upgrade),
		} {
			tried[trouble] = append(tried[trouble], has)
		}
	}
	for trouble, has := range tried {
		n := len(slices.DeleteFunc(has, func(b bool) bool { return !b }))
		if t.Logf("%d have %s", n, trouble); n < 10 {
			t.Errorf("that is under ten")
		}
	}
}
