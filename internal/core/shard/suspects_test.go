package shard_test

import (
	"errors"
	"math"
	"testing"
	"time"

	"prearm/internal/core/directive"
	"prearm/internal/core/roster"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
)

func TestADeviceThatBreaksABoundIsNamedForAWhile(t *testing.T) {
	for want, lie := range map[roster.Breaches]func(*liar, *checkin.Request){
		roster.NeverGranted:  func(_ *liar, q *checkin.Request) { q.Version += 7 },
		roster.FalseResponse: func(_ *liar, q *checkin.Request) { q.Frozen = true },
		roster.OverRating:    func(_ *liar, q *checkin.Request) { q.Offer++ },
		roster.OverTime:      func(_ *liar, q *checkin.Request) { q.Reports = []checkin.Report{{Number: 1, Duration: time.Hour}} },
		roster.OverCount:     func(l *liar, _ *checkin.Request) { l.boot = math.MaxUint32 },
		roster.OverQuota: func(l *liar, q *checkin.Request) {
			for n := range checkin.ReportNumber(6) {
				q.Reports = append(q.Reports, checkin.Report{Nonce: checkin.Nonce(l.sequence), Number: n + 1, Power: make([]checkin.Breakpoint, 64)})
			}
		},
	} {
		t.Run(want.Names()[0], func(t *testing.T) {
			w, l := armedLiar(t, static, 0)
			r := w.regions[0]
			w.run(time.Minute, func() {
				q := claiming(l.held, l.Rating)
				lie(l, &q)
				l.ask(q)
			})
			if s := r.Summary(); s.Suspects != 1 || s.NamedSuspects[0] != (shard.Suspect{ID: l.ID, Name: l.Name, Breaches: want}) {
				t.Errorf("%d suspects: %+v", s.Suspects, s.NamedSuspects)
			}
			w.now += shard.SuspectTimeout + time.Minute
			w.commit(r, shard.Entry{})
			if s := r.Summary(); s.Suspects != 0 {
				t.Errorf("an hour later: %+v", s.NamedSuspects)
			}
		})
	}
}

func TestAVersionThatAThiefRaisedIsHeldAgainstItsHomeOnlyOnce(t *testing.T) {
	w, l := armedLiar(t, static, 0)
	l.held.Version += plan.UsualJump
	for passed := time.Duration(0); passed < shard.SuspectTimeout+2*time.Minute; passed += time.Minute {
		l.ask(claiming(l.held, l.Rating))
		w.now += time.Minute
	}
	if d, _ := w.regions[0].Device(l.ID); d.Breaches != 0 || d.Held.Version < plan.UsualJump {
		t.Errorf("an hour later it holds version %d, and is suspected of %v", d.Held.Version, d.Breaches.Names())
	}
}

func TestASuspendedDeviceGetsNoShareUntilItIsBroughtBack(t *testing.T) {
	for _, resume := range []directive.SuspensionAction{directive.Resume, directive.ResumeAll} {
		w := newWorld(t, 1, static, 10)
		r, l := w.regions[0], w.liar(0)
		order := func(action directive.SuspensionAction, id checkin.DeviceID) error {
			return w.commit(r, shard.Entry{Order: &directive.Order{Suspension: directive.Suspension{Action: action, Device: id}}}).Err
		}
		l.ask(checkin.Request{Offer: checkin.MaxWatts})
		l.ask(claiming(l.held, l.Rating))
		if err := errors.Join(order(directive.Suspend, l.ID), order(directive.Suspend, l.ID)); err != nil {
			t.Fatal(err)
		}
		if s := r.Summary(); s.Floor[plan.Deepest] != 0 || s.Ceiling[0] != l.Rating || s.Suspended != 1 || s.Suspects != 0 {
			t.Errorf("once it is suspended: %+v", s)
		}

		q := claiming(l.held, l.Rating)
		q.Frozen, q.Holding, q.Reports = true, q.Curve, []checkin.Report{{Number: 1}}
		if reply, _ := l.ask(q); reply.Plan.Version == 0 || reply.Plan.Curve.Watts != 0 || reply.Saved != 1 {
			t.Errorf("frozen, and with a report, it got %+v", reply)
		}
		if reply, _ := l.ask(claiming(l.held, l.Rating)); reply.Plan.Version == 0 || reply.Plan.Curve.Watts != 0 {
			t.Errorf("it got %+v, want a plan with no share", reply)
		}

		restored, err := shard.Restore(r.Snapshot())
		if err != nil || restored.Summary().Suspended != 1 || len(restored.Suspects(5)) != 1 {
			t.Fatalf("a snapshot loses the suspension: %v", err)
		}
		if err := order(resume, l.ID); err != nil {
			t.Fatal(err)
		}
		if reply, _ := l.ask(claiming(l.held, l.Rating)); reply.Plan.Curve.Watts == 0 || r.Summary().Suspended != 0 {
			t.Errorf("once it is back it got %+v", reply)
		}
		if err := order(directive.Suspend, 1); !errors.Is(err, roster.ErrNotEnrolled) {
			t.Errorf("suspending a stranger: %v", err)
		}
	}
}

// A gateway that was cut off hands on a request from mid-dip, after the dip and the home's lease have ended.
func TestOneLateRequestMakesNoSuspect(t *testing.T) {
	w := newWorld(t, 1, static, 400)
	l := w.liar(0)
	l.ask(checkin.Request{Offer: l.Rating})
	l.ask(claiming(l.held, l.Rating))
	late := claiming(l.held, l.Rating)
	late.Frozen, late.Holding = true, late.Curve
	w.run(2 * static.Lease)
	for _, want := range []int{0, 1} {
		l.ask(late)
		if got := w.regions[0].Summary().Suspects; got != want {
			t.Errorf("after %d claims of a response there are %d suspects, want %d", 1+want, got, want)
		}
	}
}

// A gateway that was paused hands on one request from the last dip. The home's next requests come from a true
// dip, and claim no response at all.
func TestALateRequestAndThenATrueDipMakeNoSuspect(t *testing.T) {
	w := newWorld(t, 1, static, 400)
	l := w.liar(0)
	l.ask(checkin.Request{Offer: l.Rating})
	l.ask(claiming(l.held, l.Rating))
	late := claiming(l.held, l.Rating)
	late.Frozen, late.Holding = true, late.Curve
	w.run(2 * static.Lease)
	l.ask(late)

	w.quiet = false
	w.run(3 * time.Second)
	l.ask(checkin.Request{Frozen: true, Unanswered: true, Offer: l.Rating, Version: l.held.Version})
	if d, _ := w.regions[0].Device(l.ID); d.Breaches != 0 {
		t.Errorf("it is suspected of %v", d.Breaches.Names())
	}
}

// The home is next heard in another dip, to which it gives its fallback.
func TestALateRequestIsNotHeldAgainstTheNextDip(t *testing.T) {
	w := newWorld(t, 1, static, 400)
	l := w.liar(0)
	l.ask(checkin.Request{Offer: l.Rating})
	l.ask(claiming(l.held, l.Rating))
	late := claiming(l.held, l.Rating)
	late.Frozen, late.Holding = true, late.Curve
	w.run(2 * static.Lease)
	l.ask(late)
	w.now += static.Lease // no home has confirmed calm since
	for range 2 {
		l.ask(checkin.Request{Version: l.held.Version, Frozen: true})
	}
	if s := w.regions[0].Summary(); s.Suspects != 0 {
		t.Errorf("suspects: %+v", s.NamedSuspects)
	}
}

// The home's lease ended in the dip. Its requests since then waited in a paused gateway.
func TestClaimsWithNoLeaseLeftMakeASuspectOnlyAfterAReply(t *testing.T) {
	w := newWorld(t, 1, static, 400)
	l := w.liar(0)
	l.ask(checkin.Request{Offer: l.Rating, Nonce: 7})
	l.ask(claiming(l.held, l.Rating))
	late := checkin.Request{Version: l.held.Version, Frozen: true, Holding: l.held.Curve, Nonce: 7}
	w.run(2 * static.Lease)
	for range 3 {
		l.ask(late)
	}
	if s := w.regions[0].Summary(); s.Suspects != 0 {
		t.Errorf("suspects: %+v", s.NamedSuspects)
	}
	late.Nonce = 0
	if l.ask(late); w.regions[0].Summary().Suspects != 1 {
		t.Error("it has had a reply in the calm and still claims a response, but is no suspect")
	}
}
