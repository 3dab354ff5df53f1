package device

import (
	"testing"
	"time"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Promise 10. The battery is last read a second before the dip.
func TestABatteryThatFilledSinceItWasReadReportsNoBaselineOfCharging(t *testing.T) {
	const charging unit.Watts = 1250
	for fullIn, want := range map[time.Duration]unit.Watts{time.Second / 2: 0, 2 * time.Second: charging} {
		r := armedRig(1, plan.Curve{Watts: 2000})
		r.natural.Draw, r.natural.Fills, r.natural.Room = charging, true, charging.For(fullIn)
		r.observe()
		r.run(time.Second, plan.Nominal)
		r.run(5*time.Second, 49_600)
		r.run(2*time.Second, plan.Nominal)
		if got := r.stored().Reports[0].Baseline; got != want {
			t.Errorf("full after %v, it reports a baseline of %d W, want %d", fullIn, got, want)
		}
	}
}

func TestARequestSaysHowMuchOfItsOfferWouldLastLonger(t *testing.T) {
	r := armedRig(1, plan.Curve{Watts: 2000})
	if s := r.stamina(r.now, 4000); s.Given {
		t.Errorf("with equipment that does not say, it says %+v", s)
	}
	// It charges at 1 kW for 40 minutes more, and could discharge at 2 kW.
	r.natural.Draw, r.natural.Fills, r.natural.Room = 1000, true, unit.Watts(1000).For(40*time.Minute)
	r.natural.Least, r.natural.Lasting = -2000, -2000
	r.natural.Longer, r.natural.KnowsLonger = [...]unit.Watts{-5000, -1250, -750, OffLimits}, true
	r.observe()
	if s := r.stamina(r.now, 3000); s.Percent != [...]uint8{100, 75, 25, 0} {
		t.Errorf("of 3 kW, %v%% would last", s.Percent)
	}
}
