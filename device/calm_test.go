package device

import (
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// between is over the releases of static and FFR, and under that of FCR-D.
const between unit.Millihertz = 49_930

// wideRig is of a fleet that may sell FCR-D and FFR, and holds 1,000 W of a product.
func wideRig(p contract.Product) *rig {
	r := narrowRig()
	for _, allowed := range []contract.Product{contract.FCRDUp, contract.NordicFFR} {
		r.config.Envelope = contract.Terms{}.Under(allowed).Widen(r.config.Envelope)
	}
	r.config.Envelope.Fallback = r.config.Fallback.Watts
	r.boot()
	r.run(time.Minute, plan.Nominal)
	r.grantOf(p, 1000)
	return r
}

func (r *rig) grantOf(p contract.Product, watts unit.Watts) {
	grant := planOf(r.plan.Version+1, plan.Curve{Shape: p.Shape, Rules: p.Rules}.WithWatts(watts))
	grant.Sustain = contract.Terms{Sustain: grant.Sustain}.Under(p).Sustain
	r.answer(checkin.Reply{Plan: grant, Watch: p.Rules.Reach()})
}

// Promise 1.
func TestACrossingAfterAProductsOwnReleaseIsUnderThePlanThatIsValidThen(t *testing.T) {
	for _, p := range []contract.Product{contract.Static, contract.Droop, contract.NordicFFR} {
		for name, c := range map[string]struct {
			renewed bool
			want    unit.Watts
		}{"its lease has ended": {false, 300}, "it is disarmed": {true, 0}, "its share has grown": {true, 2000}} {
			r := wideRig(p)
			r.run(3*time.Second, plan.Full)
			if r.run(130*time.Second, between); r.Setpoint() != 0 || !r.Activated() {
				t.Fatalf("%v: between the dips it gives %d W, and is activated: %v", p, r.Setpoint(), r.Activated())
			}
			if c.renewed {
				r.grantOf(p, c.want)
			}
			if r.run(time.Second, plan.Full); r.Setpoint() != c.want {
				t.Errorf("%v, %s: it gives %d W, want %d W", p, name, r.Setpoint(), c.want)
			}
		}
	}
}

// Promise 5. The cluster gives a silent home's share away by the product's release.
func TestTheFleetsLaterReleaseDoesNotPutOffAHandBack(t *testing.T) {
	r := wideRig(contract.Static)
	r.run(3*time.Second, plan.Full)
	r.run(2*time.Second, between)
	due := r.HandBack()
	if r.run(2*time.Second, plan.Nominal); r.Activated() || r.Setpoint() == 0 || r.HandBack() != due {
		t.Errorf("it gives %d W, and its hand-back has moved by %v", r.Setpoint(), r.HandBack().Sub(due))
	}
}

func TestCalmIsStatedOfTheHighestBandThatHasIt(t *testing.T) {
	r := wideRig(contract.Static)
	wide := contract.FCRDUp.Rules.Band()
	for i, c := range []struct {
		f    unit.Millihertz
		calm time.Duration
		band plan.Band
	}{{plan.Nominal, plan.QuietAfter, wide}, {49_915, plan.QuietAfter, 0}, {49_880, plan.QuietAfter, 0}, {49_810, 0, 0}, {between, plan.QuietAfter, 0}, {plan.Nominal, plan.QuietAfter, wide}} {
		if r.run(70*time.Second, c.f); r.request.Calm != c.calm || r.request.CalmBand != c.band {
			t.Errorf("stage %d: it states %v of calm over %v", i+1, r.request.Calm, r.request.CalmBand.Trigger())
		}
	}
}

// The cluster takes any other activation for a false one, if its shard's band is calm (promise 8).
func TestAnActivationIsShallowUntilTheWatchedTriggerIsCrossed(t *testing.T) {
	for name, c := range map[string]struct {
		product contract.Product
		f       unit.Millihertz
		boots   bool
		want    bool
	}{
		"it boots under static's release":     {contract.Static, 49_835, true, true},
		"it boots under static's trigger":     {contract.Static, 49_790, true, false},
		"its fallback acts, and FFR does not": {contract.NordicFFR, 49_785, false, true},
		"its fallback acts, and so would FFR": {contract.NordicFFR, 49_690, false, false},
	} {
		r := wideRig(c.product)
		if r.run(130*time.Second, plan.Nominal); c.boots {
			r.boot()
		}
		r.run(3*time.Second, c.f)
		r.grantOf(c.product, 0)
		r.run(10*time.Second, c.f)
		r.grantOf(c.product, 1000)
		if r.run(30*time.Second, c.f); !r.request.Frozen || r.request.Shallow != c.want {
			t.Errorf("%s: it is frozen: %v, and shallow: %v", name, r.request.Frozen, r.request.Shallow)
		}
	}
}

// Rule 15: the delay counts from the last release. The score allows just that (promise 10).
func TestADeepDipsLoadIsBackWithinTheWindowOfTheLastRelease(t *testing.T) {
	r := wideRig(contract.StaticFCRDUp)
	r.run(3*time.Second, plan.Full)
	for range 25 {
		r.run(2*time.Second, plan.Nominal)
		r.run(2*time.Second, 49_880)
	}
	if r.Setpoint() <= 100 {
		t.Errorf("it gives %d W, so it has kept to the ramp of an earlier release", r.Setpoint())
	}
	if r.run(plan.ReleaseDwell+plan.ReturnWindow, plan.Nominal); r.Setpoint() > 0 {
		t.Errorf("75 s after the last release it gives %d W", r.Setpoint())
	}
}

// lines have a frequency at which each asks for nothing, though it is under its release.
var lines = []struct {
	product contract.Product
	level   plan.Level
	rest    unit.Millihertz
}{
	{contract.FCRDUp, 0, 49_930},
	{contract.FCRDUp, 0, 49_902}, // within the deadband of the last frequency that asked for power
	{contract.Droop, 0, 49_830},
	{contract.Droop, 10, 49_750},
	{contract.StaticFCRDUp, 0, 49_930},
	{contract.StaticFCRDUp, 3, 49_930},
}

// C1021, C1030 and C1033.
func TestACrossingAfterARestIsUnderThePlanThatIsValidThen(t *testing.T) {
	for _, line := range lines {
		for name, c := range map[string]struct {
			rests   time.Duration
			renewed bool
			want    unit.Watts
		}{
			"its lease has ended":        {2 * time.Minute, false, 300},
			"it is disarmed":             {time.Minute, true, 0},
			"its share has grown":        {time.Minute, true, 2000},
			"its sustain time has ended": {35 * time.Minute, true, 1000},
		} {
			r, curve := wideRig(line.product), plan.Curve{Watts: 1000, Shape: plan.Line, Rules: line.product.Rules}
			if line.level > 0 {
				curve.Shape, curve.Level = plan.Step, line.level
			}
			grant := func(w unit.Watts) {
				p := planOf(r.plan.Version+1, curve.WithWatts(w))
				r.answer(checkin.Reply{Plan: p, Watch: curve.Rules.Reach()})
			}
			r.run(25*time.Second, plan.Nominal)
			grant(1000)
			if r.run(2*time.Second, curve.Threshold()-2); r.Setpoint() == 0 {
				t.Fatalf("%v gives nothing under its threshold", curve)
			}
			for range c.rests / time.Minute {
				if r.run(time.Minute, line.rest); c.renewed {
					grant(1000)
				}
			}
			if r.run(25*time.Second, line.rest); !r.Activated() || r.request.Holding.Watts != 0 || c.renewed && (r.Setpoint() != 0 || r.request.Answered()) {
				t.Errorf("%v, %s: at rest it gives %d W, and holds %v", curve, name, r.Setpoint(), r.request.Holding)
			}
			if c.renewed {
				grant(c.want)
			}
			if r.run(time.Second, plan.Full); r.Setpoint() != c.want {
				t.Errorf("%v, %s: it gives %d W, want %d W", curve, name, r.Setpoint(), c.want)
			}
		}
	}
}

func TestALineOutlastsItsLeaseThroughABriefRecoveryOrAGapInTheReadings(t *testing.T) {
	for name, pause := range map[string][]unit.Millihertz{"a recovery": {between}, "a gap": {between, 0, between}} {
		r := wideRig(contract.FCRDUp)
		r.run(130*time.Second, plan.Full)
		for _, f := range pause {
			if f == 0 {
				r.run(2*time.Second, f)
			} else {
				r.run(r.config.ID.RestDelay()-time.Second, f)
			}
		}
		if r.run(time.Second, plan.Full); r.Setpoint() != 1000 {
			t.Errorf("after %s it gives %d W", name, r.Setpoint())
		}
	}
}

// Rule 17. The cluster gives a silent home's share away by this.
func TestARestIsStatedWhileFrequencyKeepsClearOfTheTrigger(t *testing.T) {
	for _, p := range []contract.Product{contract.FCRDUp, contract.Droop} {
		r, fleet := wideRig(p), contract.FCRDUp.Rules.Band()
		for i, c := range []struct {
			f    unit.Millihertz
			band plan.Band
			rest bool
		}{{plan.Full, 0, false}, {49_830, 0, p == contract.Droop}, {49_919, 0, false}, {49_920, fleet, true}, {plan.Nominal, 0, false}} {
			if r.run(70*time.Second, c.f); (r.request.Rest == plan.QuietAfter) != c.rest || r.request.RestBand != c.band {
				t.Errorf("%v, stage %d: it states %v of rest over %v", p, i+1, r.request.Rest, r.request.RestBand.Trigger())
			}
		}
	}
}
