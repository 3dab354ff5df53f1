package device

import (
	"testing"
	"time"

	"prearm/protocol/plan"
)

// The rig, like a slow driver, shows the equipment only when it changes.
func TestACheckpointHoldsTheEnergyOfItsWholeDuration(t *testing.T) {
	r := newRig(1)
	r.boot()
	r.run(time.Second, plan.Nominal)
	r.run(4*time.Second, plan.Full)

	report := r.Checkpoint(r.now).Reports[0]
	whole := float64(r.config.Fallback.Watts) * report.Duration.Seconds()
	if got := report.Energy.Joules(); got < 0.9*whole || got > whole {
		t.Errorf("a checkpoint of %v holds %.0f J, want nearly %.0f J", report.Duration, got, whole)
	}
	if last := report.Power[len(report.Power)-1]; last.After != report.Duration {
		t.Errorf("its power ends after %v, of %v", last.After, report.Duration)
	}
}
