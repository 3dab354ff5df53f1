package apiserver_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/sys/depth"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/warrant"
)

// moveTo keeps a home running until it has arrived in a region.
func (d *runningHome) moveTo(w *world, region string) {
	w.ok(w.authority.Move(w.ctx, []checkin.DeviceID{d.home.ID}, region))
	for range 5 {
		d.run(w, 50_000, lease)
		if len(must(w.Moves(w.ctx))) == 0 {
			return
		}
	}
	w.Fatalf("the home has not arrived in %s", region)
}

// Promise 10. One shard saves a report under a thief's date, and another is told the true one.
func TestAReportThatIsDatedAgainAfterAMoveIsWithdrawnFromItsOldShard(t *testing.T) {
	depth.SkipUnlessLong(t)
	for _, skew := range []time.Duration{dipsApart, 20 * time.Hour} {
		t.Run(skew.String(), func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				victim := w.answerSecondDip(-skew)
				victim.moveTo(w, "north")
				victim.hearOfTheft(w, 2, 0)
				w.demandPaidInSecondEventAlone()
				if strays := must(w.Strays(w.ctx, time.Now().Add(-72*time.Hour), time.Now())); len(strays.Activations) > 0 {
					w.Errorf("the strays are %+v", strays)
				}
				if saved := must(w.Activations(w.ctx, victim.home.ID)); len(saved) != 1 || saved[0].Event != 2 {
					w.Errorf("the home's activations are %+v", saved)
				}
			})
		})
	}
}

// Promises 9 and 10. The report gets its first date back in its first shard, which a withdrawal in another names.
func TestASecondThiefCannotMoveAMoversReportForGood(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		victim := w.answerSecondDip(0)
		victim.moveTo(w, "north")
		victim.hearOfTheft(w, 2, -dipsApart)
		victim.moveTo(w, "coast")
		victim.hearOfTheft(w, 3, 0)
		w.demandPaidInSecondEventAlone()
	})
}

// Promise 10. A revision of each event pays the report, and whichever is closed second is refused.
func TestAReportIsNotClosedInTwoEventsWhereverItsHomeWas(t *testing.T) {
	depth.SkipUnlessLong(t)
	for name, c := range map[string]struct {
		before, after string // where the home moves, round the making of the wrong revision
		first, second uint64
	}{
		"moved before, wrong closed first": {"north", "", 1, 2},
		"moved after, wrong closed first":  {"", "north", 1, 2},
		"moved before, right closed first": {"north", "", 2, 1},
		"moved after, right closed first":  {"", "north", 2, 1},
		"never moved, right closed first":  {"", "", 2, 1},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				victim := w.answerSecondDip(-dipsApart)
				if c.before != "" {
					victim.moveTo(w, c.before)
				}
				wrong := must(w.Settle(w.ctx, 1))
				if c.after != "" {
					victim.moveTo(w, c.after)
				}
				if c.first == 1 {
					must(w.CloseStatement(w.ctx, 1, wrong.Revision))
				}
				victim.hearOfTheft(w, 2, 0)
				right := must(w.Settle(w.ctx, 2))
				if wrong.Energy == 0 || right.Energy == 0 {
					w.Fatalf("the home is credited with %v J and %v J", wrong.Energy, right.Energy)
				}
				if c.first == 2 {
					must(w.CloseStatement(w.ctx, 2, right.Revision))
				}
				_, err := w.CloseStatement(w.ctx, c.second, 1)
				w.refused(err, http.StatusConflict, "paid twice")
			})
		})
	}
}

// The device is paid in one shard, and disowned in another.
func TestARevisionThatPaysADeviceWhichHasMovedAndBeenDisownedCannotBeClosed(t *testing.T) {
	depth.SkipUnlessLong(t)
	for _, when := range []string{"before", "after"} {
		t.Run("moved "+when+" the revision", func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				h, report := w.homeInEvent()
				if w.checkIn(h, report); when == "before" {
					w.move(h, "north")
				}
				if paid := must(w.Settle(w.ctx, 1)); paid.Energy == 0 {
					w.Fatal("the home is not paid")
				}
				if when == "after" {
					w.move(h, "north")
				}
				w.ok(w.authority.Disown(w.ctx, h.ID))
				_, err := w.CloseStatement(w.ctx, 1, 1)
				w.refused(err, http.StatusConflict, "has been disowned since revision 1")
				if again := must(w.Settle(w.ctx, 1)); again.Excluded != 1 || again.Energy != 0 || again.Records != 1 {
					w.Errorf("the next revision is %+v", again.Totals)
				}
				must(w.CloseStatement(w.ctx, 1, 2))
			})
		})
	}
}

// The coast's timed product keeps the event open. Its only home moves north between two dips, and answers the second there.
func TestAHomeThatMovesInAnEventIsScoredWhereItResponded(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		w.ok(w.authority.TrustClock(w.ctx, api.TrustWall))
		wider := contract.Terms{}.Under(contract.GBStaticFFR).Widen(plan.Envelope{LeastSustain: contract.MaxSustain})
		w.ok(w.authority.Widen(w.ctx, warrant.WideningTo(wider, unit.FromTime(time.Now()))))
		must(w.Book(w.ctx, []api.Result{{From: time.Now(), To: time.Now().Add(time.Hour), Region: "coast", Product: &contract.GBStaticFFR, Share: share}}))
		homes := slices.Concat(w.homes("north", 1), w.homes("coast", 1))
		start, dip := time.Now().Truncate(time.Second), slices.Concat(steady(50, 50), steady(49.6, 5), steady(50, 5))
		for i, h := range homes {
			if i == 1 {
				w.move(h, "north")
			}
			time.Sleep(time.Until(start.Add(time.Duration(i+1) * time.Minute)))
			w.checkIn(h)
			r := h.wholeReport(1, start.Add(time.Duration(i)*time.Minute+49500*time.Millisecond), 6500*time.Millisecond)
			r.Curve.Watts, r.Power = share, []checkin.Breakpoint{{Watts: share}}
			w.checkIn(h, r)
		}
		w.skipTo(start.Add(35 * time.Minute))
		w.ok(w.PostMeter(w.ctx, recording(start, slices.Concat(dip, dip, steady(50, 32*60))...)))
		parts := must(w.Settle(w.ctx, 1)).Parts
		north := parts[slices.IndexFunc(parts, func(p api.Part) bool { return p.Regions[0] == "north" })]
		if k := *north.Score.K; k != 1 {
			w.Errorf("the north's pay factor is %.2f", k)
		}
		if coast := parts[0]; *coast.Score.K != 0 {
			w.Errorf("the coast gave nothing, and its pay factor is %.2f", *coast.Score.K)
		}
	})
}
