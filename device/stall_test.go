package device

import (
	"testing"
	"time"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A slowBattery obeys each setpoint after a lag, and is read at every sample.
type slowBattery struct {
	*rig
	lag     time.Duration
	asked   unit.Watts
	askedAt unit.Instant
}

func newSlowBattery(lag, actuation time.Duration) *slowBattery {
	b := &slowBattery{rig: armedBattery(), lag: lag}
	b.Device.config.Actuation = actuation
	b.resumption.actuation = actuation
	return b
}

func (b *slowBattery) step(f unit.Millihertz) {
	b.now = b.now.Add(SamplePeriod)
	if b.now.Sub(b.askedAt) >= b.lag {
		b.obeyed = b.asked
	}
	b.Sample(b.now, f)
	b.observe()
	if b.Setpoint() != b.asked {
		b.asked, b.askedAt = b.Setpoint(), b.now
	}
}

// ride answers a dip and waits for the hand-back. The shell may stall as the response begins, and the
// home's load changes to the given draw meanwhile.
func (b *slowBattery) ride(stall time.Duration, draw unit.Watts) {
	for b.Setpoint() == 0 {
		b.step(49_600)
	}
	b.now = b.now.Add(stall)
	for range 60 {
		b.step(49_600)
	}
	b.natural.Draw = draw
	for b.Setpoint() > 0 {
		b.step(plan.Nominal)
	}
}

// A stall spoils the battery's timing, a kettle takes just what it was giving, and the next dip follows closely.
func TestASlowBatteryGetsItsBaselineRightAfterAStall(t *testing.T) {
	for name, c := range map[string]struct {
		lag, actuation time.Duration
		timedBefore    bool
	}{
		"by waiting":             {100 * time.Millisecond, 400 * time.Millisecond, false},
		"from an earlier timing": {300 * time.Millisecond, 800 * time.Millisecond, true},
	} {
		for calm := c.lag - filterDelay; calm < 1200*time.Millisecond; calm += SamplePeriod {
			b := newSlowBattery(c.lag, c.actuation)
			if c.timedBefore {
				b.ride(0, b.natural.Draw)
				for range 200 {
					b.step(plan.Nominal)
				}
			}
			b.ride(1100*time.Millisecond, -2070)
			for range calm / SamplePeriod {
				b.step(plan.Nominal)
			}
			for range time.Second / SamplePeriod {
				b.step(49_600)
			}
			if b.obeyed != 930 || b.Baseline() != -2070 {
				t.Errorf("%s: 1 s into a dip %v after the hand-back it gives %d W against %d W, want 930 W against -2070 W", name, calm, b.obeyed, b.Baseline())
			}
		}
	}
}
