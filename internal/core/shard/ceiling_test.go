package shard_test

import (
	"slices"
	"testing"
	"time"

	"prearm/internal/core/directive"
	"prearm/internal/core/proof"
	"prearm/internal/core/shard"
	"prearm/internal/sys/depth"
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
	w.reorder(r, func(o *directive.Assignment) { o.Terms.Product = contract.Droop })
	_, line, _ := w.ask(checkin.Request{Number: 2, Offer: 1000, Version: old.Plan.Version, Curve: old.Plan.Curve, Left: time.Minute, Holding: old.Plan.Curve})
	q := checkin.Request{Number: 3, AckOnly: true, Version: line.Plan.Version, Holding: old.Plan.Curve, Reports: []checkin.Report{{Number: 1}}}
	w.reorder(r, func(o *directive.Assignment) { o.Share = 0 })
	e := w.stamped(r, shard.Entry{CheckIns: shard.Batch{}.Append(r.homes[0].ID, q.Append(nil))})
	e.Proved = new(proof.Marks)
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
		w.reorder(r, func(o *directive.Assignment) { o.Share = c.share })
		if w.run(2 * time.Minute); r.floor() >= 97 != c.armed {
			t.Errorf("%d W were called sellable, and %.1f%% of %d W are armed", sellable, r.floor(), c.share)
		}
	}
}

// shrinkBesideAFalseStep cuts a share to so many percent, after the sensor of a load on the line's first step has stuck (promise 8).
func shrinkBesideAFalseStep(t *testing.T, percent int, within time.Duration) {
	w := newWorld(t, 1, droop(), 1500).drain().steady()
	r := w.regions[0]
	l := w.liar(slices.IndexFunc(r.homes, func(h *home) bool { return h.plan.Curve.Level == 1 }))
	step := l.held.Curve
	stuck := w.every(10*time.Second, func() {
		q := claiming(l.held, l.Rating)
		q.Frozen, q.Holding = true, step
		l.ask(q)
	})
	w.run(time.Minute, stuck)
	w.reorder(r, func(o *directive.Assignment) { o.Share = o.Share.Percent(percent) })
	w.run(within, stuck)
	if s := r.Summary(); !s.Shrunk || s.Floor[plan.Deepest] < r.assignment.Share.Percent(97)-l.Rating {
		t.Errorf("%.1f%% of %d W are armed, and the change has ended: %v", r.floor(), r.assignment.Share, s.Shrunk)
	}
}

func TestOneFalseStepTakesNoMoreThanItsRatingFromASmallerShare(t *testing.T) {
	shrinkBesideAFalseStep(t, 15, 2*static.Lease)
}

func TestOneFalseStepDoesNotHoldUpAShareOfUnderThirtyRatings(t *testing.T) {
	if !known.Bug(t, "C490", "the change has ended: false") {
		shrinkBesideAFalseStep(t, 5, 2*static.Lease)
	}
}

func TestAFalseStepIsBelievedOnlyAsLongAsAResponseCanLast(t *testing.T) {
	depth.SkipUnlessLong(t)
	shrinkBesideAFalseStep(t, 5, static.Sustain+2*static.Lease)
}

func TestLoadsCountForTheMostThatTheyHaveDrawnOverTheirRatings(t *testing.T) {
	w := newWorld(t, 1, static, 500)
	r := w.regions[0]
	offering(r, 0, 100)
	percent := 0
	for _, h := range r.homes {
		h.speaks = func(q *checkin.Request) {
			if !q.AckOnly {
				q.Telemetry = checkin.Telemetry{Given: true, Draw: h.Rating.Percent(percent)}
			}
		}
	}
	for _, percent = range []int{105, 100} {
		w.run(time.Minute)
		if shed := w.inForce(r, plan.Full).Percent(105); shed > r.assignment.Share.Percent(contract.CeilingPercent) || r.floor() < 97 {
			t.Errorf("they would shed %d W, and %.1f%% of %d W are armed", shed, r.floor(), r.assignment.Share)
		}
	}
}

// A load still responds while it draws up to 5% over its rating.
func TestLoadsThatDrawJustOverTheirRatingsKeepUnderTheCeiling(t *testing.T) {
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

// risen returns what a dip would get if every load drew as much as it may under its plan.
func (w *world) risen(r *region) (sum unit.Watts) {
	for _, h := range r.homes {
		watts := h.curve(w.now).Watts
		if h.Kind.Switched() {
			watts = watts.Percent(100 + plan.DrawMarginPercent)
		}
		sum += watts
	}
	return sum
}

// Loads hold about half of each share, and draw their ratings. The north is cut off for a while, and the south covers it.
func TestARiseOverTheRatingsKeepsUnderTheCeilingOrIsWarnedOf(t *testing.T) {
	for name, c := range map[string]struct{ seenOver, needsLoads bool }{
		"never seen over them": {}, "once a watt over": {seenOver: true}, "with too few batteries": {needsLoads: true},
	} {
		w := newWorld(t, 1, static, 400, 1200)
		if c.needsLoads {
			w.drain()
		}
		north, south := w.regions[0], w.regions[1]
		for _, h := range south.homes {
			h.speaks = func(q *checkin.Request) {
				if c.seenOver && !q.AckOnly && h.plan.Version == 0 {
					q.Telemetry = checkin.Telemetry{Given: true, Draw: h.Rating + 1}
				}
			}
		}
		w.steady()
		var over, unsaid, said unit.Watts
		least := 100.0
		watch := func() {
			s := south.Summary()
			excess := w.risen(south) - (south.assignment.Share + s.Borrowed).Percent(contract.CeilingPercent)
			over, unsaid, said, least = max(over, excess), max(unsaid, excess-s.Unmargined), max(said, s.Unmargined), min(least, w.deliverable(south))
		}
		if w.run(3*time.Minute, watch); over > 0 {
			t.Errorf("%s: at rest, a dip could get %d W too much", name, over)
		}
		north.cut = true
		w.run(3*time.Minute, watch)
		if unsaid > 0 || c.seenOver && said > 0 || c.needsLoads != (over > 0) || least < 97 {
			t.Errorf("%s: in a hand-over a dip could get %d W too much; %d W were warned of, %d W more were not, and the south fell to %.1f%%", name, over, said, unsaid, least)
		}
	}
}

// offering has each battery offer so many watts, and each load so many percent of its rating.
func offering(r *region, battery unit.Watts, percent int) {
	for _, h := range r.homes {
		if h.offer = battery; h.Kind.Switched() {
			h.offer = h.Rating.Percent(percent)
		}
	}
}

func (w *world) floor() (sum unit.Watts) {
	for _, r := range w.regions {
		sum += r.Summary().Floor[plan.Deepest]
	}
	return sum
}

// Promise 8.
func TestOneLoadMakesNoMoreUnsellableThanItsRating(t *testing.T) {
	w := newWorld(t, 1, static, 500)
	r := w.regions[0]
	offering(r, 0, 96)
	w.run(30 * time.Second)
	for _, h := range r.homes[:20] {
		before := r.Summary().Unsellable
		h.offer, h.next = min(h.offer, 1), w.now
		if w.run(time.Second); r.Summary().Unsellable > before+h.Rating {
			t.Errorf("%d W were unsellable, and now %d W are", before, r.Summary().Unsellable)
		}
	}
	if r.Summary().Unsellable == 0 {
		t.Error("nothing became unsellable")
	}
}

func TestALoanGoesFirstWhereItCanBeFilled(t *testing.T) {
	for battery, least := range map[unit.Watts]int{4000: 97, 2000: 80} {
		w := newWorld(t, 1, static, 200, 200, 200)
		offering(w.regions[1], 2000, 50)
		offering(w.regions[2], battery, 0)
		for _, r := range w.regions {
			w.reorder(r, func(o *directive.Assignment) { o.Cover = 100 })
		}
		w.run(time.Minute)
		w.regions[0].cut = true
		if w.run(static.Lease + time.Minute); w.floor() < (3 * w.regions[0].assignment.Share).Percent(least) {
			t.Errorf("with batteries of %d W, %d W are armed", battery, w.floor())
		}
	}
}

func TestARegionLendsWhatOnlyWastefulLoadsCouldFill(t *testing.T) {
	if known.Bug(t, "C563", "are armed") {
		return
	}
	w := newWorld(t, 1, static, 200, 200)
	offering(w.regions[0], 500, 50)
	offering(w.regions[1], 4000, 0)
	w.reorder(w.regions[1], func(o *directive.Assignment) { o.Cover = 100 })
	if w.run(2 * static.Lease); w.floor() < (2 * w.regions[0].assignment.Share).Percent(97) {
		t.Errorf("%d W are armed", w.floor())
	}
}

// Promise 5. Hardly any plan is in the floor.
func TestPlansFitASmallerShareThoughFewAreAcknowledged(t *testing.T) {
	for name, loads := range map[string]int{"batteries": 0, "with loads": 100} {
		for _, terms := range []contract.Terms{static, droop()} {
			w := newWorld(t, 1, terms, 500)
			r := w.regions[0]
			offering(r, 4000, loads)
			w.run(time.Minute)
			w.run(2*terms.Lease, w.seldomHeard(r))
			if most := w.mostAfterHalving(r); most > r.assignment.Share.Percent(contract.CeilingPercent) {
				t.Errorf("%s, %v: after a lease, plans of %d W are valid for a share of %d W", name, terms.Product, most, r.assignment.Share)
			}
		}
	}
}

// Promise 5. The heaters' thermostats open just as the share shrinks, and may close again under the same plans.
func TestWithdrawnPlansFitASmallerShareThoughFewAreAcknowledged(t *testing.T) {
	w := newWorld(t, 1, static, 100)
	r := w.regions[0]
	offering(r, 0, 100)
	w.run(time.Minute)
	w.run(2*static.Lease, w.seldomHeard(r))
	offering(r, 0, 0)
	if most := w.mostAfterHalving(r); most > r.assignment.Share.Percent(contract.CeilingPercent) {
		t.Errorf("after a lease, plans of %d W are valid for a share of %d W", most, r.assignment.Share)
	}
}

// seldomHeard lets each home get through once in a lease, and never with its acknowledgement.
func (w *world) seldomHeard(r *region) func() {
	return func() {
		for _, h := range r.homes {
			if h.taken == w.now {
				h.confirm, h.next = false, h.expires-5*time.Second-w.upTo(20*time.Second)
			}
		}
	}
}

// mostAfterHalving halves the share of such homes, and returns the most that is valid in the second lease after that.
func (w *world) mostAfterHalving(r *region) (most unit.Watts) {
	w.reorder(r, func(o *directive.Assignment) { o.Share /= 2 })
	w.run(r.assignment.Terms.Lease, w.seldomHeard(r))
	w.run(r.assignment.Terms.Lease, w.seldomHeard(r), func() { most = max(most, w.inForce(r, plan.Full)) })
	return most
}
