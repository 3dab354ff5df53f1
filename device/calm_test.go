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
