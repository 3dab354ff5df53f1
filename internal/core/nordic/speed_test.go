package nordic

import (
	"math"
	"slices"
	"testing"
	"time"

	"prearm/protocol/admission"
)

// lagging returns the rules that a fleet of like batteries fails. Each does nothing for a dead time, and is then a first-order lag.
func lagging(t *testing.T, dead, full, sensorLag time.Duration) (failed []int) {
	weight, given := 1-math.Exp(-Step.Seconds()*math.Ln10/(full-dead).Seconds()), 0.0
	logs := model{delay: dead, distort: func(at time.Duration, part float64) float64 {
		if given += weight * (part - given); at == 0 {
			given = part
		}
		return given
	}}.play(DynamicProgramme())
	for i := range logs {
		logs[i].SensorLag = sensorLag
	}
	verdicts, err := Score(logs)
	if err != nil {
		t.Fatal(err)
	}
	for _, v := range verdicts {
		if !v.Passed {
			failed = append(failed, v.Rule)
		}
	}
	return failed
}

// The slowest sensor that leaves a battery any time measures in 0.25 s, and so is stated to lag by 0.5 s.
func TestTheSlowestBatteriesThatAreAdmittedPassByTheirSensorsOwnLag(t *testing.T) {
	const ms, allowance = time.Millisecond, 200 * time.Millisecond // the probe's, which is no delay in a test
	for _, dead := range []time.Duration{200 * ms, 500 * ms, time.Second - allowance} {
		for _, lag := range []time.Duration{100 * ms, 200 * ms, 500 * ms} {
			if failed := lagging(t, dead, admission.Slowest-allowance, lag); failed != nil {
				t.Errorf("with %v dead and a sensor's %v, they fail %v", dead, lag, failed)
			}
		}
	}
	if failed := lagging(t, 800*ms, admission.Slowest-allowance, 0); !slices.Contains(failed, 8) {
		t.Errorf("with the default lag, they fail %v", failed)
	}
	if failed := lagging(t, 800*ms, 5*time.Second, 100*ms); !slices.Equal(failed, []int{8}) {
		t.Errorf("batteries that take 5 s fail %v, want only stability", failed)
	}
}
