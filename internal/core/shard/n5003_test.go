package shard_test

import (
	"testing"
	"time"

	"prearm/internal/core/directive"
	"prearm/internal/core/earnings"
	"prearm/internal/core/timeline"
	"prearm/internal/sys/known"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Promises 9 and 10. A stolen node calls the first of two tallies saved, and throws it away. After the theft the home sends both again.
func TestATallyThatAThiefThrewAwayIsPaidWhenItComesAgain(t *testing.T) {
	if known.Bug(t, "N5003", "its weight is 100, want 200") {
		return
	}
	w := newWorld(t, 1, static, 10)
	r := w.regions[0]
	r.homes[0].dark = true // only this test speaks for it
	_, told, _ := w.ask(checkin.Request{Number: 1, Continuous: checkin.ContinuousState{Product: plan.FCRN}})
	first := plan.QuarterOf(told.Time).Add(plan.Quarter)
	tally := func(number uint32, from unit.UTC) checkin.Tally {
		return checkin.Tally{Number: number, From: checkin.Moment{Era: told.Era, Time: from}, Length: 2 * time.Minute, Means: checkin.Means{Offered: 100}}
	}
	both := []checkin.Tally{tally(1, first), tally(2, first.Add(2*time.Minute))}
	w.run(first.Sub(told.Time) + 5*time.Minute)
	w.ask(checkin.Request{Number: 2, Tallies: both[1:]})

	w.reorder(r, func(a *directive.Assignment) {
		a.LastTheft, a.ReturnTimeout, a.ThiefsLease = 1, returnTimeout, thiefsLease
	})
	w.run(time.Second)
	if _, reply, _ := w.ask(checkin.Request{Number: 3, Tallies: both}); !reply.TalliesSaved {
		t.Fatal("the tallies were not saved")
	}
	var weight int64
	q := earnings.OffersQuery{From: first, To: first.Add(plan.Quarter), Clocks: timeline.Evidence{TrustWall: true}, Device: r.homes[0].ID, Continuous: true}
	for _, o := range r.BeginWeights(q).Recent {
		weight += o.At(0)
	}
	if weight != 200 {
		t.Errorf("its weight is %d, want 200", weight)
	}
}
