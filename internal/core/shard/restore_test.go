package shard_test

import (
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// With random delays, a shard of 1,000 homes is about 20% over its mean in the busiest ten seconds.
func TestPlannedPowerWouldComeBackEvenly(t *testing.T) {
	const carResumeDelay, window = 2 * time.Second, 10 * time.Second
	for seed := range uint64(4) {
		w := armed(t, seed, static, 1000)
		w.drift = 0.0002
		w.run(2 * time.Minute)

		var total, busiest unit.Watts
		returns := map[time.Duration]unit.Watts{}
		for _, h := range w.regions[0].homes {
			at := h.ID.RestoreDelay(h.plan.Restore)
			if h.Kind == checkin.EVCharger {
				at += carResumeDelay
			}
			returns[at] += h.plan.Curve.Watts
			total += h.plan.Curve.Watts
		}
		for from := range returns {
			var sum unit.Watts
			for at, watts := range returns {
				if from <= at && at < from+window {
					sum += watts
				}
			}
			busiest = max(busiest, sum)
		}
		even := total * unit.Watts(window) / unit.Watts(plan.RestoreWindow)
		if busiest > even.Percent(108) {
			t.Errorf("seed %d: %d W would come back in ten seconds, where an even ramp has %d W", seed, busiest, even)
		}
	}
}
