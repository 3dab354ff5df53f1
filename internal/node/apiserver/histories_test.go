package apiserver_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"prearm/api"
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

// B1060. No meter has read the clocks, and only the north's homes report, so only they date a stuck sensor's report.
// Its home changes region before it sends that.
func TestAMoversReportIsAStrayJustIfItsStatementLeavesItOut(t *testing.T) {
	depth.SkipUnlessLong(t)
	for to, mover := range map[string]int{"coast": 0, "north": 6} {
		t.Run(to, func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				homes := w.armedFleet()
				w.meterLive()
				from, h := time.Now(), homes[mover]
				w.restartAfter(time.Minute, 0)
				w.live(homes, 10*time.Second)
				calm := int(time.Since(from)/time.Second) + 1
				crossing := from.Add(time.Duration(calm) * time.Second)
				w.live(homes, 14*time.Second)
				for _, sound := range homes[1:6] {
					w.checkIn(sound, sound.report(1, crossing))
				}
				stuck := homes[1].report(1, crossing)
				stuck.Duration = 12 * time.Second
				w.live(homes, 10*time.Second)
				w.move(h, to)
				w.checkIn(h, stuck)
				w.restartAfter(time.Minute, 0)
				trace := slices.Concat(steady(50, calm), []float64{49.8, 49.6, 49.6, 49.6, 49.8})
				trace = append(trace, steady(50, int(time.Since(from)/time.Second)+1-len(trace))...)
				w.ok(w.PostLive(w.ctx, api.Trace{Boot: 2, Samples: recording(from, trace...)}))
				w.postLive(recording(time.Now().Add(time.Second), steady(50, 5)...), 0, func(int) uint64 { return 3 })
				statuses, _ := w.records(1, "status")
				strays := must(w.Strays(w.ctx, time.Time{}, time.Now().Add(time.Hour))).Activations
				if paid := to == "coast"; (statuses[h.Name] != "unplaced") != paid || (len(strays) == 0) != paid {
					w.Errorf("the records are %v, and the strays %+v", statuses, strays)
				}
			})
		})
	}
}
