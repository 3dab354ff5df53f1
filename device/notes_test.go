package device

import (
	"math"
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Promise 10. The battery gives 2 kW.
func TestOnlyWhatAMeterSawGoOutIsNotAssumed(t *testing.T) {
	for draw, part := range map[unit.Watts]float64{-500: 0, 0: 0, 500: 0.25, 2500: 1} {
		r := armedRig(1, plan.Curve{Watts: 2000})
		r.natural.Draw = draw
		r.observe()
		r.run(10*time.Second, 49_600)
		r.run(2*time.Second, plan.Nominal)
		got := r.stored().Reports[0]
		if n := got.Notes; !n.Given || n.Unsettled || n.Unmeasured > 0 || got.Energy == 0 || n.Assumed.Joules() != part*got.Energy.Joules() {
			t.Errorf("from a draw of %d W it reports %v J, with %+v", draw, got.Energy, n)
		}
	}
}

// Promise 10. After a second dip, the first response's remainder may end before the second's own way back does.
func TestAReportHasWhatIsGivenUntilTheHandBack(t *testing.T) {
	for seed := range uint64(120) {
		r := armedRig(seed, plan.Curve{Watts: 2000})
		r.run(3*time.Second, 49_600)
		if seed%2 == 1 {
			r.run(1200*time.Millisecond, plan.Nominal)
			grant := usualPlan(2)
			grant.Curve, grant.Restore = []plan.Curve{{}, {Watts: 500}, {Watts: 500, Shape: plan.Line}}[seed%3], plan.Slot(seed)
			r.answer(checkin.Reply{Plan: grant})
			r.run(time.Second, 49_600)
		}
		for r.Activated() {
			r.run(SamplePeriod, plan.Nominal)
		}
		reports, released := r.stored().Reports, r.now
		var given unit.Millijoules
		for ; r.Setpoint() > 0; r.run(SamplePeriod, plan.Nominal) {
			given += r.Setpoint().For(SamplePeriod)
		}
		n := reports[len(reports)-1].Notes
		if (n.WayBack-r.now.Sub(released)).Abs() > SamplePeriod || math.Abs((n.WayBackEnergy()-given).Joules()) > 150 {
			t.Errorf("seed %d: it gave %v J in %v, and reports %+v", seed, given, r.now.Sub(released), n)
		}
	}
}

// Promise 10. The draw falls with the baseline, which must not be taken for the battery having resumed.
func TestABatteryWhoseRoomRunsOutAsItIsHandedBackIsPaidUntilItObeys(t *testing.T) {
	const charging, lag = 1800, 4 // watts, and readings
	for full := 2 * time.Second; full < 4*time.Second; full += SamplePeriod {
		r := armedRig(1, plan.Curve{Watts: 1000, Shape: plan.Line})
		asked := make([]unit.Watts, lag)
		var given unit.Millijoules
		for at := time.Duration(0); at < 5*time.Second; at += SamplePeriod {
			e, f := r.equipment, plan.Nominal
			e.Draw, e.Fills, e.Room = -asked[0], true, unit.Watts(charging).For(full-at)
			if at < full {
				e.Draw += charging
			}
			if at < 3*time.Second {
				f = 49_500
			}
			r.now = r.now.Add(SamplePeriod)
			r.Observe(r.now, e)
			given, asked = given+asked[0].For(SamplePeriod), append(asked[1:], r.Sample(r.now, f))
			r.serve()
		}
		if got := r.stored().Reports[0].Energy; math.Abs((got - given).Joules()) > 51 {
			t.Errorf("full after %v, it gave %v J and reports %v J", full, given, got)
		}
	}
}

// Promise 10. A second dip finds the battery still giving, but with no share. By the time that its lease ends, the home takes all its power.
func TestAResponseThatCommandsNothingLeavesTheReportsBaseline(t *testing.T) {
	r := armedRig(1, plan.Curve{Watts: 2000})
	drew := r.natural.Draw
	r.run(3*time.Second, 49_600)
	r.run(1200*time.Millisecond, plan.Nominal)
	grant := usualPlan(2)
	grant.Curve = plan.Curve{}
	r.answer(checkin.Reply{Plan: grant})
	for r.Setpoint() > 0 {
		r.run(SamplePeriod, 49_600)
	}
	r.run(10*time.Second, 49_600)
	r.natural.Draw = r.natural.Least
	r.observe()
	r.run(r.config.Lease, 49_600)
	if !r.Answered() || r.Setpoint() > 0 {
		t.Fatalf("its fallback should have begun, with nothing to give: answered %v, at %d W", r.Answered(), r.Setpoint())
	}
	r.run(2*time.Second, plan.Nominal)
	reports := r.stored().Reports
	if got := reports[len(reports)-1]; got.Energy == 0 || got.Baseline != drew {
		t.Errorf("it reports %v J against a baseline of %d W, and drew %d W before its only command", got.Energy, got.Baseline, drew)
	}
}
