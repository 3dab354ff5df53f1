package device

import (
	"math"
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/warrant"
)

func (r *rig) newestReport() *checkin.Report {
	reports := r.stored().Reports
	return &reports[len(reports)-1]
}

// The test asks for all of the share. The real dip that ends it asks for a twentieth.
func TestATestsPowerIsNotPaidInTheDipThatEndsIt(t *testing.T) {
	r := narrowRig()
	r.takes(contract.StaticFCRDUp, authority)
	r.run(25*time.Second, plan.Nominal)
	test := warrant.Test{
		Start: epoch.Add(time.Duration(r.now) + 5*time.Second), Shards: []checkin.ShardID{r.config.ID.Shard()}, MostWatts: 1000,
		Signal: warrant.Signal{Points: []warrant.Point{{Frequency: 49_500}, {At: time.Minute, Frequency: 49_500}}},
	}
	r.answer(checkin.Reply{Test: string(test.Sign(authority))})
	r.run(15*time.Second, plan.Nominal)
	r.run(10*time.Second, 49_880)
	r.run(plan.ReturnWindow, plan.Nominal)
	reports := r.stored().Reports
	if len(reports) != 2 || !reports[0].Test {
		t.Fatalf("it reports %+v, want the test and then the dip", reports)
	}
	if asked := unit.Watts(50).For(12 * time.Second); reports[1].Energy > asked {
		t.Errorf("the dip asked for at most %v J, and its report has %v J", asked.Joules(), reports[1].Energy.Joules())
	}
}

// Promise 10.
func TestAPlansEnergyIsNotReportedAsTheFallbacks(t *testing.T) {
	r := wideRig(contract.Static)
	r.run(20*time.Second, plan.Full)
	r.run(130*time.Second, between)
	r.run(time.Second, plan.Full)
	r.run(2*time.Second, plan.Nominal)
	for _, report := range r.Device.disk.Reports {
		if report.OnFallback() && report.Energy.Joules() > 1000 {
			t.Errorf("%.0f J are reported as the fallback's, which gave 300 W for 2 s", report.Energy.Joules())
		}
	}
}

// The dip ends the test, or comes while its power is on the way back.
func TestADipAfterATestIsPaidAsIfThereHadBeenNone(t *testing.T) {
	energy := func(p contract.Product, f unit.Millihertz, length time.Duration) float64 {
		r := narrowRig()
		r.takes(contract.StaticFCRDUp, authority)
		r.run(25*time.Second, plan.Nominal)
		r.grantOf(p, 1000)
		r.run(25*time.Second, plan.Nominal)
		if length > 0 {
			test := warrant.Test{
				Start: epoch.Add(time.Duration(r.now) + 5*time.Second), Shards: []checkin.ShardID{r.config.ID.Shard()}, MostWatts: 1000,
				Signal: warrant.Signal{Points: []warrant.Point{{Frequency: 49_500}, {At: length, Frequency: 49_500}}},
			}
			r.answer(checkin.Reply{Test: string(test.Sign(authority))})
		}
		if r.run(15*time.Second, plan.Nominal); (r.Setpoint() > 0) != (length > 0) {
			t.Fatalf("%v gives %d W before the dip", p, r.Setpoint())
		}
		r.run(20*time.Second, f)
		r.run(plan.ReturnWindow, plan.Nominal)
		return r.newestReport().Energy.Joules()
	}
	for _, p := range []contract.Product{contract.Static, contract.Droop, contract.FCRDUp, contract.StaticFCRDUp} {
		for _, f := range []unit.Millihertz{49_880, 49_700, 49_400} {
			for _, length := range []time.Duration{9 * time.Second, time.Minute} {
				if got, want := energy(p, f, length), energy(p, f, 0); math.Abs(got-want) > 0.02*want {
					t.Errorf("%v at %v, after a test of %v: %.0f J are reported, and %.0f J with no test", p, f, length, got, want)
				}
			}
		}
	}
}

// Promise 10. The plan gives 1,000 W, and the fallback 300 W.
func TestAReportDividesItsEnergyBetweenPlansAndTheFallback(t *testing.T) {
	r := wideRig(contract.Static)
	first := r.plan.Version
	var fallback float64
	run := func(d time.Duration, f unit.Millihertz) {
		for range d / SamplePeriod {
			if r.run(SamplePeriod, f); r.response.version == 0 {
				fallback += r.Setpoint().For(SamplePeriod).Joules()
			}
		}
	}
	run(20*time.Second, plan.Full)
	run(130*time.Second, between)
	run(10*time.Second, plan.Full)
	run(time.Minute, between)
	r.grantOf(contract.Static, 1000)
	run(10*time.Second, plan.Full)
	run(2*time.Second, plan.Nominal)
	if got := r.newestReport(); got.Version != first || fallback < 3000 || math.Abs(got.FallbackEnergy().Joules()-fallback) > 0.02*fallback {
		t.Errorf("it names version %d, and gives the fallback %v J; want %d and %.0f J", got.Version, got.FallbackEnergy(), first, fallback)
	}
}

// Promise 10. The home's demand changes between the two responses.
func TestAReportStatesItsFirstBaselineAndThatThereWasAnother(t *testing.T) {
	for name, gap := range map[string]time.Duration{"two responses of its own": 0, "what is left of the last dip's, and its own": 1200 * time.Millisecond} {
		r := wideRig(contract.Static)
		first := r.natural.Draw
		r.run(5*time.Second, plan.Full)
		r.run(gap, plan.Nominal)
		r.run(90*time.Second, 49_880)
		r.natural.Draw += 400
		r.observe()
		r.run(5*time.Second, plan.Full)
		r.run(2*time.Second, plan.Nominal)
		if got := r.newestReport(); got.Baseline != first || !got.Notes.Rebased {
			t.Errorf("%s: it states %d W, where the first was %d W, with the notes %+v", name, got.Baseline, first, got.Notes)
		}
	}
}
