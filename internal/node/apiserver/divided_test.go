package apiserver_test

import (
	"testing"
	"time"

	"prearm/api"
)

// Frequency rests just above the release between two dips, so no home releases. One reports only once the second is closed.
func TestAReportIsAStrayIfALaterOfItsEventsWasClosedWithoutIt(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		homes := w.armedFleet()
		start := time.Now().Truncate(time.Second).Add(10 * time.Second)
		time.Sleep(45 * time.Second)
		var samples []api.Sample
		for second := -6; second < 32; second++ {
			hz := 50.0
			if second == 0 {
				hz = 49.8
			} else if 0 < second && second < 5 || 15 <= second && second < 20 {
				hz = 49.6
			} else if 0 < second && second < 20 {
				hz = 49.852
			}
			samples = append(samples, api.Sample{Time: start.Add(time.Duration(second) * time.Second), Hz: hz})
		}
		w.ok(w.PostMeter(w.ctx, samples))
		report := func(h *home) {
			r := h.report(1, start)
			r.Duration, r.Energy = 21*time.Second, h.plan.Curve.Watts.For(20*time.Second)
			w.checkIn(h, r)
		}
		for _, h := range homes[1:] {
			report(h)
		}
		second := must(w.CloseStatement(w.ctx, 2, must(w.Settle(w.ctx, 2)).Revision))
		report(homes[0])
		first := must(w.CloseStatement(w.ctx, 1, must(w.Settle(w.ctx, 1)).Revision))
		if first.Activations != len(homes) || second.Activations != len(homes)-1 || second.Unplaced > 0 {
			w.Errorf("the events have %+v and %+v", first.Totals, second.Totals)
		}
		strays := must(w.Strays(w.ctx, time.Time{}, time.Time{})).Activations
		if len(strays) != 1 || strays[0].Device != homes[0].ID || strays[0].Stray != "late" {
			w.Errorf("the strays are %+v", strays)
		}
	})
}
