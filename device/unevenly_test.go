package device

import (
	"testing"
	"time"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A kettle takes just what the battery was giving, and the next dip is seen just after the battery has resumed. The shell reads it at uneven times.
func TestABatteryThatIsReadUnevenlyHasItsNewBaseline(t *testing.T) {
	const ms, lag = time.Millisecond, 140 * time.Millisecond
	for _, lastBefore := range []time.Duration{100 * ms, 120 * ms, 130 * ms, 139 * ms} {
		r := armedLoad(0)
		r.natural = Equipment{Draw: 0, Least: -3000, Lasting: -3000}
		r.observe()
		sample := func(f unit.Millihertz) { r.now = r.now.Add(SamplePeriod); r.Sample(r.now, f); r.serve() }
		for r.Setpoint() == 0 {
			sample(49_600)
		}
		r.now = r.now.Add(lastBefore)
		r.observe() // it has yet to obey
		r.now, r.obeyed = r.now.Add(220*ms-lastBefore), 3000
		r.observe()
		r.run(3*time.Second, 49_600)
		r.natural.Draw = -3000
		for r.Setpoint() > 0 {
			sample(plan.Nominal)
		}
		handedBack := r.now
		sample(plan.Nominal)
		for range 12 {
			if sample(49_600); !r.Answered() || !r.Activated() {
				if r.now.Sub(handedBack) >= lag {
					r.obeyed = 0
				}
				r.observe()
			}
		}
		if r.Baseline() != -3000 {
			t.Errorf("last read %v after its first command: the baseline is %d W, and it drew -3000 W (unsettled: %v)", lastBefore, r.Baseline(), r.start.unsettled)
		}
	}
}
