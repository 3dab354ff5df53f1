package device

import (
	"crypto/ed25519"
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/warrant"
)

func planOf(version plan.Version, curve plan.Curve) plan.Plan {
	return plan.Plan{Version: version, Curve: curve, Lease: 2 * time.Minute, Sustain: 15 * time.Minute}
}

// narrowRig has the envelope of a fleet that was founded for the static product.
func narrowRig() *rig {
	r := newRig(1)
	r.config.Authority = checkin.PublicKey(authority.Public().(ed25519.PublicKey))
	r.config.Envelope = contract.WidestEnvelope(2 * time.Minute)
	r.config.Envelope.LeastSustain = 15 * time.Minute
	r.boot()
	r.run(time.Second, plan.Nominal)
	return r
}

// takes offers a plan of 1,000 W under a product, with a widening for it unless the key is nil.
func (r *rig) takes(p contract.Product, key ed25519.PrivateKey) bool {
	r.run(25*time.Second, plan.Nominal)
	reply := checkin.Reply{Plan: planOf(r.plan.Version+1, plan.Curve{Watts: 1000, Shape: p.Shape, Rules: p.Rules})}
	if reply.Plan.Sustain = p.Endurance; key != nil {
		reply.Widening = string(warrant.WideningTo(contract.Terms{}.Under(p).Widen(r.config.Envelope), clusterTime).Sign(key))
	}
	r.answer(reply)
	return r.plan == reply.Plan
}

// Promise 9.
func TestOnlyTheAuthorityWidensAnEnvelope(t *testing.T) {
	for _, p := range []contract.Product{contract.FCRDUp, contract.NordicFFR, contract.GBStaticFFR} {
		r := narrowRig()
		if r.takes(p, nil) || r.takes(p, ed25519.NewKeyFromSeed([]byte("a thief's key, of thirty-two B.."))) {
			t.Errorf("it took %v without the authority's leave", p)
		}
		if !r.takes(p, authority) {
			t.Errorf("it refused %v with the authority's leave", p)
		}
		r.run(time.Second, plan.Nominal)
		if r.boot(); !r.takes(p, nil) || r.request.Telemetry.Widened != clusterTime {
			t.Errorf("after a reboot it refuses %v, or does not name its widening: %+v", p, r.request.Telemetry)
		}
	}
}

func TestAResponseEndsInItsProductsManner(t *testing.T) {
	type stage struct {
		lasts time.Duration
		f     unit.Millihertz
		want  unit.Watts
	}
	const s = time.Second
	for p, stages := range map[contract.Product][]stage{
		contract.FCRDUp:       {{s, 49_900, 0}, {s, 49_860, 100}, {s, 49_500, 1000}, {s, 49_700, 500}},
		contract.StaticFCRDUp: {{s, 49_500, 1000}, {s, 49_700, 1000}, {45 * s, 49_700, 500}, {s, 49_600, 750}},
		contract.NordicFFR:    {{s, 49_700, 0}, {s, 49_690, 1000}, {28 * s, 50_000, 1000}, {77 * s, 50_000, 0}},
	} {
		r := narrowRig()
		r.takes(p, authority)
		for i, stage := range stages {
			if r.run(stage.lasts, stage.f); r.Setpoint() != stage.want {
				t.Errorf("%v gives %d W after stage %d, want %d W", p, r.Setpoint(), i+1, stage.want)
			}
		}
	}
}

func TestATimedResponseStandsForAPlanOfAnotherProduct(t *testing.T) {
	for _, c := range []struct {
		running contract.Product
		watts   unit.Watts
		taken   bool
	}{{contract.NordicFFR, 1000, true}, {contract.NordicFFR, 1001, false}, {contract.StaticFCRDUp, 1000, false}} {
		r := narrowRig()
		r.takes(c.running, authority)
		r.run(25*time.Second, 49_500)
		static := planOf(r.plan.Version+1, plan.Curve{Watts: c.watts})
		if r.answer(checkin.Reply{Plan: static}); (r.plan == static) != c.taken || r.Setpoint() != 1000 {
			t.Errorf("offered %d W in a response of %v, it holds %v and gives %d W", c.watts, c.running, r.plan.Curve, r.Setpoint())
		}
	}
}

// O1027.
func TestTelemetryHasNoDrawThatWasNotMeasured(t *testing.T) {
	r := armedLoad(0)
	for _, unread := range []bool{false, true, false} {
		r.Observe(r.now, Equipment{Draw: 3000, Unread: unread})
		if draw := r.telemetry(r.now).Draw; (draw == 0) != unread {
			t.Errorf("unread: %v, and it says that it draws %d W", unread, draw)
		}
	}
}

// The response to a plan for 30 s has ended, and frequency stays under the trigger.
func TestAResponseThatHasServedItsTimeIsFollowedOnlyUnderALongerPlan(t *testing.T) {
	r := newRig(1)
	r.boot()
	offer := func(watts unit.Watts, sustain time.Duration) bool {
		for !r.exchange.open {
			r.run(SamplePeriod, r.meter.frequency)
		}
		p := planOf(r.plan.Version+1, plan.Curve{Watts: watts})
		p.Sustain = sustain
		r.tell(0, checkin.Reply{Plan: p, Next: time.Second})
		return r.plan == p
	}
	r.run(time.Second, plan.Nominal)
	offer(1000, 30*time.Second)
	const low, served = 49_600, 31*time.Second + plan.ReturnWindow
	if r.run(served, low); r.Setpoint() != 0 || offer(1000, 30*time.Second) || !offer(0, 15*time.Minute) {
		t.Fatalf("it gives %d W, and holds %+v", r.Setpoint(), r.plan)
	}
	if r.run(100*time.Millisecond, low); r.request.Answered() || r.request.Offer == 0 {
		t.Fatalf("told of a longer sustain time, it says %+v", r.request)
	}
	if offer(1000, 30*time.Second) {
		t.Fatal("it takes the short plan again, by which a server could have it stop and start for ever")
	}
	offer(2000, 15*time.Minute)
	if r.run(100*time.Millisecond, low); r.Setpoint() != 2000 {
		t.Fatalf("it gives %d W under %+v", r.Setpoint(), r.plan)
	}
	r.run(2*time.Second, plan.Nominal)
	if reports := r.stored().Reports; len(reports) != 1 || reports[0].Curve.Watts != 1000 || reports[0].Peak() != 2000 {
		t.Errorf("it reports %+v", reports)
	}
}

func TestALongerPlanThatIsHeldTakesOverFromAResponseWithNoGap(t *testing.T) {
	r := newRig(1)
	r.boot()
	r.run(time.Second, plan.Nominal)
	for i, sustain := range []time.Duration{30 * time.Second, 15 * time.Minute} {
		p := planOf(plan.Version(i+1), plan.Curve{Watts: 1000})
		p.Sustain = sustain
		r.tell(0, checkin.Reply{Plan: p, Next: time.Second})
		r.run(2*time.Second, 49_600)
	}
	for range 110 * time.Second / SamplePeriod {
		if r.now = r.now.Add(SamplePeriod); r.Sample(r.now, 49_600) != 1000 {
			t.Fatalf("it lets go at %v", r.now)
		}
	}
}

// A response of 30 s shows nothing about a plan of 15 minutes, which the device takes while it runs.
func TestARunningResponseIsNotOfferedForALongerPlanThatItCouldNotKeepUp(t *testing.T) {
	for name, c := range map[string]struct {
		sustain       time.Duration
		lasting, want unit.Watts
	}{
		"the same time":            {30 * time.Second, -1000, 1500},
		"a shorter one":            {10 * time.Second, -1000, 1500},
		"a longer one":             {15 * time.Minute, -1000, 500},
		"a longer one that it can": {15 * time.Minute, -3000, 2500},
	} {
		r := newRig(1)
		r.boot()
		r.run(time.Second, plan.Nominal)
		grant := plan.Plan{Version: 1, Curve: plan.Curve{Watts: 1500}, Lease: 2 * time.Minute, Sustain: 30 * time.Second}
		r.answer(checkin.Reply{Plan: grant})
		for r.request.Version != 1 || r.Setpoint() == 0 {
			r.run(SamplePeriod, 49_600)
		}
		grant.Version, grant.Sustain = 2, c.sustain
		r.answer(checkin.Reply{Plan: grant, Confirm: true})
		r.natural.Lasting = c.lasting
		r.observe()
		if r.plan.Version != 2 || r.Setpoint() != 1500 {
			t.Fatalf("%s: it holds version %d, and gives %d W", name, r.plan.Version, r.Setpoint())
		}
		if offer, counted := r.Offer(r.now), min(r.request.Offer, 1500); offer != c.want || counted > offer {
			t.Errorf("%s: it offers %d W, not %d, and has let the cluster count on %d", name, offer, c.want, counted)
		}
	}
}
