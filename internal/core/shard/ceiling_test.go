package shard_test

import (
	"slices"
	"testing"
	"time"

	"prearm/internal/core/shard"
	"prearm/internal/sys/known"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A battery is still off under static when it takes a line, and then reports a dip in which nobody heard it.
func TestAReportThatIsNotYetProvedKeepsRoomForItsResponse(t *testing.T) {
	w := newWorld(t, 1, static, 10)
	w.quiet = false
	r := w.regions[0]
	_, old, _ := w.ask(checkin.Request{Number: 1, Offer: 2000})
	w.reorder(r, func(o *shard.Assignment) { o.Terms.Product = contract.Droop })
	_, line, _ := w.ask(checkin.Request{Number: 2, Offer: 1000, Version: old.Plan.Version, Curve: old.Plan.Curve, Left: time.Minute, Holding: old.Plan.Curve})
	q := checkin.Request{Number: 3, AckOnly: true, Version: line.Plan.Version, Holding: old.Plan.Curve, Reports: []checkin.Report{{Number: 1}}}
	w.reorder(r, func(o *shard.Assignment) { o.Share = 0 })
	e := w.stamped(r, shard.Entry{CheckIns: shard.Batch{}.Append(r.homes[0].ID, q.Append(nil))})
	e.Proved = new(shard.Marks)
	r.Apply(r.index+1, r.term, &e, false)
	if got := r.Summary().OwnExcess.Percent(contract.CeilingPercent); line.Plan.Curve.Watts != 1000 || got < 1000 {
		t.Errorf("%d W of the line are counted, for a response of %v", got, line.Plan.Curve)
	}
}

func TestWhatIsCalledSellableCanBeArmed(t *testing.T) {
	w := newWorld(t, 1, static, 500)
	r := w.regions[0]
	for _, h := range r.homes {
		if h.offer = 500; h.Kind.Switched() {
			h.offer = h.Rating.Percent(80)
		}
	}
	w.run(10 * time.Second)
	sellable := r.Summary().Offered - r.Summary().Unsellable
	for _, c := range []struct {
		share unit.Watts
		armed bool
	}{{sellable, true}, {sellable.Percent(130), false}} {
		w.reorder(r, func(o *shard.Assignment) { o.Share = c.share })
		if w.run(2 * time.Minute); r.floor() >= 97 != c.armed {
			t.Errorf("%d W were called sellable, and %.1f%% of %d W are armed", sellable, r.floor(), c.share)
		}
	}
}

// shrinkBesideAFalseStep cuts a share to so many percent, after the sensor of a load on the line's first step has stuck (promise 8).
func shrinkBesideAFalseStep(t *testing.T, percent int) {
	w := armed(t, 1, droop(), 1500)
	r := w.regions[0]
	l := w.liar(slices.IndexFunc(r.homes, func(h *home) bool { return h.plan.Curve.Level == 1 }))
	step := l.held.Curve
	stuck := w.every(10*time.Second, func() {
		q := claiming(l.held, l.Rating)
		q.Frozen, q.Holding = true, step
		l.ask(q)
	})
	w.run(time.Minute, stuck)
	w.reorder(r, func(o *shard.Assignment) { o.Share = o.Share.Percent(percent) })
	w.run(2*static.Lease, stuck)
	if s := r.Summary(); !s.Shrunk || s.Floor[plan.Deepest] < r.assignment.Share.Percent(97)-l.Rating {
		t.Errorf("%.1f%% of %d W are armed, and the change has ended: %v", r.floor(), r.assignment.Share, s.Shrunk)
	}
}

func TestOneFalseStepTakesNoMoreThanItsRatingFromASmallerShare(t *testing.T) {
	shrinkBesideAFalseStep(t, 15)
}

func TestOneFalseStepDoesNotHoldUpAShareOfUnderThirtyRatings(t *testing.T) {
	if !known.Bug(t, "C490", "the change has ended: false") {
		shrinkBesideAFalseStep(t, 5)
	}
}

// A load still responds while it draws up to 5% over its rating.
func TestLoadsThatDrawJustOverTheirRatingsKeepUnderTheCeiling(t *testing.T) {
	if known.Bug(t, "C491", "would shed") {
		return
	}
	w := newWorld(t, 1, static, 500)
	r := w.regions[0]
	for _, h := range r.homes {
		if h.offer = 0; h.Kind.Switched() {
			h.offer = h.Rating
		}
	}
	w.run(time.Minute)
	if shed := w.inForce(r, plan.Full).Percent(100 + plan.DrawMarginPercent); shed > r.assignment.Share.Percent(contract.CeilingPercent) {
		t.Errorf("they would shed %d W, for a share of %d W", shed, r.assignment.Share)
	}
}
