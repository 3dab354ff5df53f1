package apiserver_test

import (
	"fmt"
	"testing"
	"time"

	"prearm/internal/sys/depth"
	"prearm/protocol/checkin"
)

// Promises 8 and 10. A home answers a dip, loses its state, and has no date for a like one 25 minutes later.
func TestABlankCardsReportIsInOneEventForEveryReader(t *testing.T) {
	depth.SkipUnlessLong(t)
	for _, moves := range []bool{false, true} {
		t.Run(fmt.Sprint("moves=", moves), func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				homes, first := w.armedFleet(), w.dip()
				h := homes[0]
				w.checkIn(h, h.report(1, first))
				blank := h.report(1, time.Time{})
				blank.Nonce = 7
				if moves {
					w.ok(w.authority.Move(w.ctx, []checkin.DeviceID{h.ID}, "coast"))
					w.await("the home has arrived", func() bool {
						w.live(homes, 2*time.Second)
						return len(must(w.Moves(w.ctx))) == 0
					})
				}
				time.Sleep(time.Until(first.Add(25 * time.Minute)))
				w.ok(w.PostMeter(w.ctx, recording(first.Add(12*time.Second), steady(50, 25*60-17)...)))
				second := w.dip()
				time.Sleep(time.Minute)
				w.ok(w.PostMeter(w.ctx, recording(second.Add(12*time.Second), steady(50, 70)...)))
				w.checkIn(h, blank)

				for event := range uint64(2) {
					s := must(w.Settle(w.ctx, event+1))
					if s.Activations != 1 || s.Unplaced != 0 {
						w.Errorf("event %d has the totals %+v", s.Event, s.Totals)
					}
					must(w.CloseStatement(w.ctx, s.Event, s.Revision))
				}
				if strays := must(w.Strays(w.ctx, time.Time{}, time.Time{})).Activations; len(strays) > 0 {
					w.Errorf("the strays are %+v", strays)
				}
				if all := must(w.Activations(w.ctx, h.ID)); len(all) != 2 || all[0].Event != 1 || all[1].Event != 2 {
					w.Errorf("its activations are %+v", all)
				}
			})
		})
	}
}
