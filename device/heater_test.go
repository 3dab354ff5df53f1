package device

import (
	"math"
	"slices"
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// heaterInADip sheds a heater of 3 kW in a dip of 15 s. Its thermostat opens after the given time, and
// the owner's limits hand it back after 6 s. It returns the report, and each draw that the device read.
func heaterInADip(opens time.Duration) (report checkin.Report, draws []unit.Watts) {
	r := newRig(1)
	r.config.Thermostat, r.config.Actuation = true, 200*time.Millisecond
	r.natural = Equipment{Draw: 3000}
	r.boot()
	r.run(time.Second, plan.Nominal)
	r.answer(checkin.Reply{Plan: plan.Plan{Version: 1, Curve: plan.Curve{Watts: 3000}, Lease: time.Minute, Sustain: time.Minute}})
	for at := time.Duration(0); at < 15*time.Second; at += SamplePeriod {
		if at >= opens {
			r.natural.Draw = 0
		}
		if at >= 6*time.Second {
			r.natural.Least, r.natural.Lasting = OffLimits, OffLimits
		}
		r.run(SamplePeriod, 49_600)
		r.observe()
		draws = append(draws, r.equipment.Draw)
	}
	r.run(2*time.Second, plan.Nominal)
	return r.stored().Reports[0], draws
}

// Promise 10.
func TestAHeaterThatStaysOffIsNotPaidAfterItsHandBack(t *testing.T) {
	sound, _ := heaterInADip(time.Hour)
	warm, _ := heaterInADip(6 * time.Second)
	if more := (warm.Energy - sound.Energy).Joules(); sound.Energy.Joules() < 17_400 || more < 0 || more > 750 {
		t.Errorf("6 s at 3 kW are reported as %v J, and as %v J if the thermostat then opens", sound.Energy.Joules(), warm.Energy.Joules())
	}
}

// No rule can pay both of these heaters within 2%, since one delivered five times what the other did.
func TestNoReadingShowsWhenAThermostatOpenedBehindAnOpenRelay(t *testing.T) {
	_, early := heaterInADip(time.Second)
	_, late := heaterInADip(5 * time.Second)
	if !slices.Equal(early, late) {
		t.Errorf("the draws are %v and %v", early, late)
	}
}

// handBackAHeater sheds a heater of 3 kW in a dip of 10 s, which is released after 11 s. The owner's limits hand it
// back at one time, and it comes on after a delay. It returns the joules of the first report that is sent.
func handBackAHeater(t *testing.T, handBack, delay time.Duration) float64 {
	r := newRig(1)
	r.config.Thermostat, r.config.Actuation = true, 200*time.Millisecond
	r.natural = Equipment{Draw: 3000}
	r.boot()
	r.run(time.Second, plan.Nominal)
	grant := checkin.Reply{Plan: plan.Plan{Version: 1, Curve: plan.Curve{Watts: 3000}, Lease: time.Minute, Sustain: time.Minute}}
	r.answer(grant)
	for at := time.Duration(0); at < time.Minute; at += SamplePeriod {
		if at >= handBack {
			r.natural = Equipment{Least: OffLimits, Lasting: OffLimits}
		}
		if at >= handBack+delay {
			r.natural.Draw = 3000
		}
		f := plan.Nominal
		if at < 10*time.Second {
			f = 49_600
		}
		r.run(SamplePeriod, f)
		r.observe()
		if len(r.request.Reports) > 0 {
			return r.request.Reports[0].Energy.Joules()
		}
		if at >= 11*time.Second {
			r.answer(checkin.Reply{Time: unit.FromTime(time.Unix(1_800_000_000, 0).Add(at))})
		}
	}
	t.Fatal("no report was sent")
	return 0
}

// Promise 10.
func TestAHeaterThatIsSlowToComeOnIsPaidUntilItDoes(t *testing.T) {
	for _, c := range []struct{ handBack, delay, until time.Duration }{
		{4 * time.Second, 500 * time.Millisecond, 4500 * time.Millisecond},
		{4 * time.Second, 4500 * time.Millisecond, 8500 * time.Millisecond},
		{9 * time.Second, 4 * time.Second, 11 * time.Second}, // the release comes first
		{9 * time.Second, time.Hour, 9100 * time.Millisecond},
	} {
		const shed = 150 * time.Millisecond // after the dip began
		if got, want := handBackAHeater(t, c.handBack, c.delay), 3000*(c.until-shed).Seconds(); math.Abs(got/want-1) > 0.02 {
			t.Errorf("handed back after %v, and on %v later, it reports %.0f J of %.0f", c.handBack, c.delay, got, want)
		}
	}
}

// Promise 10. The command is the first dip's, and the read that fails began before the second.
func TestAGapIsNotPaidFromBeforeItsOwnDip(t *testing.T) {
	r := newRig(1)
	r.config.Actuation = 600 * time.Millisecond
	r.natural = Equipment{Draw: 3000}
	r.boot()
	r.run(time.Second, plan.Nominal)
	r.answer(checkin.Reply{Plan: plan.Plan{Version: 1, Curve: plan.Curve{Watts: 3000}, Lease: time.Minute, Sustain: time.Minute}})
	unread := func(samples int, f unit.Millihertz) {
		for range samples {
			r.now = r.now.Add(SamplePeriod)
			r.Sample(r.now, f)
			r.serve()
			r.Setpoint()
		}
	}
	unread(4, 49_600)
	unread(24, plan.Nominal)
	unread(4, 49_600)
	r.Observe(r.now, Equipment{Draw: 3000, Unread: true, MayStayHeld: true})
	r.run(5*time.Second, 49_600)
	r.run(2*time.Second, plan.Nominal)
	second := r.stored().Reports[1]
	if most := unit.Watts(3000).For(second.Duration); second.Energy > most || second.Energy < most*97/100 {
		t.Errorf("%v at 3 kW are reported as %v J", second.Duration, second.Energy.Joules())
	}
}
