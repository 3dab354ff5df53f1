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
