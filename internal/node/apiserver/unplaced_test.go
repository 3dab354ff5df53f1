package apiserver_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/sys/depth"
	"prearm/protocol/checkin"
)

// Two homes of 101 have all of the coast's share, and their reports fit no dip's length.
func TestAStatementThatLacksAFewLargeHomesClosesOnlyWithAReason(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		w.ok(w.authority.TrustClock(w.ctx, api.TrustWall))
		small, large := w.homes("north", 99), w.homes("coast", 2)
		w.live(slices.Concat(small, large), time.Second)
		crossing := w.dip()
		for _, h := range small {
			w.exchange(h, checkin.Request{Reports: []checkin.Report{h.report(1, crossing)}})
		}
		for _, h := range large {
			r := h.report(1, time.Time{})
			r.Duration = 2 * time.Second
			w.checkIn(h, r)
		}
		s := must(w.Settle(w.ctx, 1))
		if s.Unplaced != 2 || *s.Score.K == 1 || s.Peak > s.Share.Percent(75) {
			w.Fatalf("%d records are unplaced, the peak is %d W, and the score %+v", s.Unplaced, s.Peak, s.Score)
		}
		if _, err := w.Client.CloseStatement(w.ctx, 1, s.Revision); err == nil {
			w.Errorf("it has %d W of %d, and was closed with no reason", s.Peak, s.Share)
		}
	})
}

// Promise 10. The recording is a minute slow, which is just the time between its two like dips.
func TestARecordingThatIsOutByTheTimeBetweenLikeDipsPlacesNoReport(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		homes, first := w.armedFleet(), w.dip()
		time.Sleep(time.Until(first.Add(time.Minute - 2*time.Second)))
		second := w.dip()
		time.Sleep(time.Minute)
		for _, h := range homes {
			w.checkIn(h, h.report(1, second), h.report(2, second.Add(second.Sub(first))))
		}
		for event := range uint64(2) {
			if s := must(w.Settle(w.ctx, event+1)); s.Activations > 0 || s.Unplaced != len(homes) {
				w.Errorf("event %d has the totals %+v", s.Event, s.Totals)
			}
		}
		var records strings.Builder
		if w.ok(w.Export(w.ctx, 2, 1, client.RecordsCSV, &records)); strings.Count(records.String(), ",unplaced,") != len(homes) {
			w.Errorf("the records are %s", &records)
		}
	})
}
