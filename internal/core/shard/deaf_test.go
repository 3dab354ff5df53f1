package shard_test

import (
	"slices"
	"testing"
	"time"

	"prearm/internal/core/directive"
	"prearm/internal/sys/depth"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// keepPlan returns one check-in of a liar that wants to keep a plan's curve. It ignores every grant
// that has another curve, so after two of those the shard takes it for deaf.
func keepPlan(l *liar, kept plan.Plan, offer unit.Watts, left time.Duration) func() {
	return func() {
		q := claiming(kept, offer)
		q.Left = left
		if reply, _ := l.ask(q); reply.Plan.Version != 0 && reply.Plan.Curve == kept.Curve {
			kept = reply.Plan
		}
	}
}

func TestAHomeThatPlaysDeafHoldsUpNoChangeOfContract(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ interval, left time.Duration }{
		"control: slowly, with part of a lease left": {5 * time.Second, 60 * time.Second},
		"with a whole lease left":                    {5 * time.Second, static.Lease},
		"quickly, with part of a lease left":         {100 * time.Millisecond, 60 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			w, l := armedLiar(t, static, 0)
			r := w.regions[0]
			w.reorder(r, func(o *directive.Assignment) { o.Terms.Product = contract.Droop })
			w.run(30*time.Minute, w.every(c.interval, keepPlan(l, l.held, l.Rating, c.left)))
			if s := r.Summary(); !s.Shrunk {
				t.Errorf("half an hour after the change, %d W are in the ceiling at 49.799 Hz. Shrunk: %v; suspects: %d",
					s.Ceiling[0], s.Shrunk, s.Suspects)
			}
		})
	}
}

// The contract has always been droop. A ledger that is learning believes a claim of one watt at level 0. After an accepted
// loss, no shard of the fleet may raise a share until every shard has shrunk.
func TestAHomeThatPlaysDeafKeepsNoLiePastTheLearning(t *testing.T) {
	w, l := armedLiar(t, droop(), 0)
	r := w.regions[0]
	w.restore(r, r.Snapshot())
	w.run(time.Second)
	oneWatt := plan.Plan{Version: 1000, Curve: plan.Curve{Watts: 1}}
	w.run(30*time.Minute, w.every(5*time.Second, keepPlan(l, oneWatt, l.Rating, static.Lease)))
	if s := r.Summary(); !s.Shrunk {
		t.Errorf("half an hour after the restore, the shard has not shrunk: its ceiling is %v", s.Ceiling)
	}
}

// The north loses power, but for one charger with a step of 6 kW at level 1.
func TestAHomeKeepsNoShallowStepInARegionThatLends(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	for name, offer := range map[string]unit.Watts{"control: it offers what it holds": 6000, "it offers more": 7000, "it offers nothing": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1, droop(), 1000, 4000)
			north := w.regions[0]
			l := w.liarOnTheFirstStep(6000)
			renew := w.every(10*time.Second, func() { l.ask(claiming(l.held, 6000)) })
			w.run(time.Minute, renew)
			for _, h := range north.homes {
				h.dark = true
			}
			w.run(20*time.Second, renew)
			w.run(110 * time.Second)
			if offer == 0 {
				w.run(10*time.Minute, w.every(5*time.Second, keepPlan(l, l.held, offer, 60*time.Second)))
			} else {
				w.run(10*time.Minute, w.every(5*time.Second, func() { l.ask(claiming(l.held, offer)) }))
			}
			if kept := north.assignment.Share - north.Summary().Lent; kept > 2*l.Rating+north.assignment.Share.Percent(2) {
				t.Errorf("for one home of %d W, %d W are not lent. The fleet's reserve is %.1f%%", l.Rating, kept, w.reserve())
			}
		})
	}
}

// A sensor sticks, and its load stays off at a step of the old line. The share then shrinks. The plans can fit the
// new line, but not with that response, which must cost other regions only its excess.
func TestOneStuckResponseDoesNotHoldUpASmallerDroopShare(t *testing.T) {
	for _, seed := range []uint64{95, 130} { // in most fleets the plans leave room by chance
		w := newWorld(t, seed, droop(), 60).drain().steady()
		r := w.regions[0]
		w.quiet = false
		i := slices.IndexFunc(r.homes, func(h *home) bool { return h.plan.Curve.Level > 0 })
		r.homes[i].stuck = r.homes[i].plan.Curve
		w.run(time.Minute)
		w.reorder(r, func(o *directive.Assignment) { o.Share = o.Share.Percent(60) })
		w.run(3 * time.Minute)
		stuck := r.homes[i].stuck
		if s := r.Summary(); s.Learning || s.Excess > stuck.Watts*unit.Watts(plan.Deepest)/unit.Watts(stuck.Level) {
			t.Errorf("seed %d: three minutes after the change, other regions give up %d W for one home", seed, s.Excess)
		}
	}
}
