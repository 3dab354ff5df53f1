package device

import (
	"testing"
	"time"

	"prearm/internal/core/filing"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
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

// cutAt returns the share of its energy that a load's disk holds, if the power fails just before each reading of a dip.
// A write takes no time.
func cutAt(dip time.Duration) map[time.Duration]float64 {
	r, shares := armedLoad(10), make(map[time.Duration]float64)
	var checkpoints Checkpoints
	var stored unit.Millijoules
	for age := SamplePeriod; age <= dip; age += SamplePeriod {
		if r.run(SamplePeriod, plan.Full); !r.Activated() {
			continue
		}
		delivered := r.Checkpoint(r.now).Reports[0].Energy
		if delivered > 0 {
			shares[age] = float64(stored) / float64(delivered)
		}
		if checkpoints.Due(r.Device, r.now) {
			checkpoints.Written(r.now)
			stored = delivered
		}
	}
	return shares
}

// Promise 10.
func TestAPowerCutLosesUnderAFiftiethOnceADipHasLastedThreeSeconds(t *testing.T) {
	for age, share := range cutAt(time.Minute) {
		if age >= 3*time.Second && share < 0.98 {
			t.Fatalf("a cut after %v leaves %.1f%% of the energy", age, 100*share)
		}
	}
}

// Promise 10, for one home. What a cut in a dip's first seconds loses cannot be known, so the record says cut_short.
func TestACheckpointOfADipsFirstSecondsSaysThatItIsCutShort(t *testing.T) {
	r := armedLoad(10)
	r.run(200*time.Millisecond, plan.Full)
	for range 60 {
		r.run(SamplePeriod, plan.Full)
		if report := r.Checkpoint(r.now).Reports[0]; !report.EarlyEnd {
			t.Fatalf("after %v it holds %+v", report.Duration, report)
		}
	}
}

// Promise 8.
func TestACheckpointNeverCountsAheadPastTheRating(t *testing.T) {
	r := armedLoad(10)
	r.NoteWriteTime(time.Minute, time.Minute)
	r.run(300*time.Millisecond, plan.Full)
	for range 40 {
		r.run(SamplePeriod, plan.Full)
		if report := r.Checkpoint(r.now).Reports[0]; report.Energy == 0 || filing.ClampReport(&report, r.config.Rating) {
			t.Fatalf("after %v its energy is nothing, or more than its rating allows: %+v", report.Duration, report)
		}
	}
}

func TestOneStalledWriteDoesNotMakeACheckpointCountFarAhead(t *testing.T) {
	r := armedRig(1, plan.Curve{Watts: 1000})
	r.run(2*time.Second, plan.Full)
	measured := r.Checkpoint(r.now).Reports[0]
	r.NoteWriteTime(time.Minute, time.Minute)
	ahead, want := r.Checkpoint(r.now).Reports[0], unit.Watts(1000).For(checkin.MaxLead)
	if more, assumed := ahead.Energy-measured.Energy, ahead.Notes.Assumed-measured.Notes.Assumed; more != want || assumed != want {
		t.Errorf("it adds %v J and assumes %v J, want %v J of each", more, assumed, want)
	}
}

// Promise 4. The response ends just after the checkpoint, which so has more energy than the finished report.
func TestAnOldDisksCheckpointIsACopyThoughItCountedAhead(t *testing.T) {
	h := newServed(t)
	h.live(10*time.Second, plan.Nominal)
	h.NoteWriteTime(100*time.Millisecond, 250*time.Millisecond)
	h.live(4*time.Second, plan.Full)
	checkpoint := h.Checkpoint(h.now)
	old := checkpoint.Append(nil)
	h.live(time.Minute, plan.Nominal)
	if h.expect(1); checkpoint.Reports[0].Energy <= h.stored[0].Energy {
		t.Fatalf("the checkpoint has %v J, and the report %v J", checkpoint.Reports[0].Energy, h.stored[0].Energy)
	}
	h.bootFrom(old)
	h.live(time.Minute, plan.Nominal)
	h.expect(1)
}
