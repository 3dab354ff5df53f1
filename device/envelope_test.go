package device

import (
	"math"
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

const days49 = (1 << 32) * time.Millisecond

func usualPlan(version plan.Version) plan.Plan {
	return plan.Plan{Version: version, Curve: plan.Curve{Watts: 1000, Level: 10}, Lease: 2 * time.Minute, Sustain: 15 * time.Minute}
}

// confinedRig has sent its first request.
func confinedRig() *rig {
	r := newRig(1)
	r.config.Envelope = plan.Envelope{
		Trigger: 49_700, Fallback: 200, Lease: 5 * time.Minute, Hold: 20 * time.Minute, Silence: 40 * time.Second, Jump: 1 << 32,
		LeastSustain: time.Minute,
	}
	r.config.Fallback = plan.Curve{Watts: 300, Level: 10}
	r.boot()
	r.run(time.Second, plan.Nominal)
	return r
}

// tell answers the open request with exactly the given reply.
func (r *rig) tell(gateway int, a checkin.Reply) {
	a.Number = r.request.Number
	r.Receive(r.now, gateway, &a)
	r.serve()
}

func TestAGrantOutsideTheEnvelopeIsRefused(t *testing.T) {
	for name, spoil := range map[string]func(*plan.Plan){
		"nothing":          nil,
		"over the rating":  func(p *plan.Plan) { p.Curve.Watts = 3001 },
		"a higher trigger": func(p *plan.Plan) { p.Curve.Level = 9 },
		"the droop line":   func(p *plan.Plan) { p.Curve = plan.Curve{Watts: 1000, Shape: plan.Line} },
		"a long lease":     func(p *plan.Plan) { p.Lease = 5*time.Minute + time.Millisecond },
		"a long hold":      func(p *plan.Plan) { p.Sustain = 20*time.Minute - plan.RestoreWindow + time.Millisecond },
		"a short sustain":  func(p *plan.Plan) { p.Sustain = time.Minute - time.Millisecond },
		"a jump":           func(p *plan.Plan) { p.Version = 1 << 33 },
		"the last version": func(p *plan.Plan) { p.Version = math.MaxUint64 },
	} {
		r, grant := confinedRig(), usualPlan(1)
		want := grant.Curve.Watts
		if spoil != nil {
			spoil(&grant)
			want = r.config.Envelope.Fallback
		}
		r.tell(0, checkin.Reply{Plan: grant})
		r.run(time.Second, 49_500)
		if taken := r.stored().Version != 0; taken != (spoil == nil) || r.Setpoint() != want {
			t.Errorf("%s: taken is %v, and it delivers %d W, want %d", name, taken, r.Setpoint(), want)
		}
	}
}

func TestNoReplyKeepsADeviceAway(t *testing.T) {
	r := confinedRig()
	r.tell(0, checkin.Reply{Next: days49, Resend: days49})
	sends := 0
	r.sent = func(Send, int) { sends++ }
	r.run(r.config.Envelope.Silence+maxResendDelay+time.Second, plan.Nominal)
	if sends < 2 {
		t.Errorf("%d sends, want a request and a resend", sends)
	}
}

func TestATinyLeaseLeavesTimeForTheNextReply(t *testing.T) {
	r, grant := confinedRig(), usualPlan(1)
	grant.Lease = time.Millisecond
	r.tell(0, checkin.Reply{Plan: grant, Resend: minResendDelay, Confirm: true})
	asked := r.request.Number
	r.run(time.Second, plan.Nominal)
	if r.request.Number != asked {
		t.Errorf("it gave up %d requests in a second", r.request.Number-asked)
	}
}

func TestAThiefCannotUseUpTheVersions(t *testing.T) {
	r := confinedRig()
	for range 200 {
		r.run(2*time.Second, plan.Nominal)
		for jump := plan.Version(1 << 52); jump > 0 && r.exchange.open; jump /= 2 {
			if grant := usualPlan(r.plan.Version + jump); r.allows(r.now, grant) {
				r.tell(0, checkin.Reply{Plan: grant, Confirm: true})
			}
		}
	}
	stolen := r.plan.Version
	r.run(2*time.Second, plan.Nominal)
	r.tell(1, checkin.Reply{Plan: usualPlan(stolen + 1000)})
	if stolen < 1<<32 || stolen > 1<<33 || r.plan.Version != stolen+1000 {
		t.Errorf("the thief reached version %d, and the true cluster then %d", stolen, r.plan.Version)
	}
}

// A thief could name a dead node as the one to prefer, and hope to get each resend.
func TestNoRedirectionKeepsADeviceFromTheOthers(t *testing.T) {
	r := confinedRig()
	thief := r.retry.home
	dead := (thief + 1) % r.config.Gateways
	r.tell(thief, checkin.Reply{Plan: usualPlan(1), Next: time.Second})
	r.now = r.now.Add(2 * r.config.Envelope.Silence)
	firstAsked := map[int]bool{}
	for range 100 {
		r.Prefer(dead)
		r.retry.unanswered = 0
		gateway, _ := r.route(r.now, true)
		firstAsked[gateway] = true
	}
	if firstAsked[thief] || len(firstAsked) != r.config.Gateways-1 {
		t.Errorf("with the thief at %d, the device asks %v", thief, firstAsked)
	}
}

func TestNoGatewayKeepsADeviceToItself(t *testing.T) {
	for name, reply := range map[string]func(*rig) checkin.Reply{
		"long naps": func(r *rig) checkin.Reply {
			return checkin.Reply{Plan: usualPlan(r.plan.Version + 1), Next: 39 * time.Second}
		},
		"no plan":        func(*rig) checkin.Reply { return checkin.Reply{Next: 39 * time.Second} },
		"no peace":       func(r *rig) checkin.Reply { return checkin.Reply{Plan: usualPlan(r.plan.Version + 1), Confirm: true} },
		"a plan refused": func(*rig) checkin.Reply { return checkin.Reply{Plan: usualPlan(1 << 50), Resend: minResendDelay} },
	} {
		r := confinedRig()
		thief := r.retry.home
		gateway := thief
		r.sent = func(_ Send, to int) { gateway = to }
		deadline := unit.Instant(3*r.config.Envelope.Silence + time.Second)
		for gateway == thief && r.now < deadline {
			r.tell(thief, reply(r))
			r.run(SamplePeriod, plan.Nominal)
		}
		if gateway == thief {
			t.Errorf("%s: no other gateway was asked in %v", name, time.Duration(deadline))
		}
	}
}

func TestAThiefsResendDoesNotSlowTheSearchForAnotherGateway(t *testing.T) {
	r := confinedRig()
	r.Device.config.Envelope.Silence = 4 * time.Second
	r.noteReply(r.now, 0, days49)
	gateway, wait := r.route(r.now.Add(4*time.Second), true)
	if gateway == 0 || wait != time.Second {
		t.Errorf("it asks gateway %d, and waits %v for the reply", gateway, wait)
	}
}

func TestAnOldStateCannotWidenANewEnvelope(t *testing.T) {
	r := confinedRig()
	d := Boot(r.config, State{Sustain: days49}, 0)
	if _, sustain := d.Terms(); sustain > r.config.Envelope.Hold {
		t.Errorf("the fallback may run for %v", sustain)
	}
}

func TestNoPlanCutsTheFallbackShort(t *testing.T) {
	r, grant := confinedRig(), usualPlan(1)
	grant.Lease = time.Second
	grant.Sustain = time.Millisecond
	r.tell(0, checkin.Reply{Plan: grant})
	for _, when := range []string{"after the lease", "after a reboot"} {
		r.run(2*time.Second, plan.Nominal)
		r.run(10*time.Second, 49_500)
		if r.Setpoint() != 200 {
			t.Errorf("%s, the fallback of 200 W delivers %d W", when, r.Setpoint())
		}
		r.run(time.Minute, plan.Nominal)
		r.boot()
	}
}
