package apiserver_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/sys/depth"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

const dipsApart = 3 * time.Minute

// answerSecondDip makes two events that are alike, and a home that answers only the second, while its time is out by skew.
func (w *world) answerSecondDip(skew time.Duration) *runningHome {
	w.ok(w.authority.TrustClock(w.ctx, api.TrustWall))
	victim := w.boot(w.homes("coast", 1)[0])
	victim.run(w, 50_000, lease)
	first := time.Now()
	victim.skew = skew
	victim.run(w, 50_000, dipsApart)
	victim.run(w, 49_600, 4*time.Second)
	victim.run(w, 50_000, 20*time.Second)
	for _, crossing := range []time.Time{first, first.Add(dipsApart)} {
		w.ok(w.PostMeter(w.ctx, recording(crossing.Add(-6*time.Second), 50, 50, 50, 50, 50, 50, 49.8, 49.6, 49.6, 49.6, 49.8, 50, 50, 50, 50, 50, 50, 50)))
	}
	return victim
}

// hearOfTheft gives a home the news, and then a time that is out by skew.
func (d *runningHome) hearOfTheft(w *world, directory uint64, skew time.Duration) {
	d.skew = skew
	d.NoteDirectory(w.bench.Clock.Now(), directory)
	d.NoteTheft(w.bench.Clock.Now(), 0)
	d.run(w, 50_000, lease)
}

func (w *world) demandPaidInSecondEventAlone() {
	w.Helper()
	if other, answered := must(w.Settle(w.ctx, 1)), must(w.Settle(w.ctx, 2)); other.Energy != 0 || answered.Energy == 0 {
		w.Errorf("the home is credited with %v J and %v J", other.Energy, answered.Energy)
	}
}

// Promise 10.
func TestAReportThatIsDatedAgainIsNotClosedInTwoEvents(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		victim := w.answerSecondDip(-dipsApart)
		wrong := must(w.Settle(w.ctx, 1))
		must(w.CloseStatement(w.ctx, 1, wrong.Revision))
		var before, after strings.Builder
		w.ok(w.Export(w.ctx, 1, wrong.Revision, "records.csv", &before))
		victim.hearOfTheft(w, 2, 0)
		if w.ok(w.Export(w.ctx, 1, wrong.Revision, "records.csv", &after)); after.String() != before.String() {
			w.Errorf("the closed records were\n%s\nand are\n%s", &before, &after)
		}

		right := must(w.Settle(w.ctx, 2))
		if wrong.Energy == 0 || right.Energy == 0 {
			w.Fatalf("the home is credited with %v J and %v J", wrong.Energy, right.Energy)
		}
		_, err := w.CloseStatement(w.ctx, 2, right.Revision)
		w.refused(err, http.StatusConflict, "paid twice")

		w.ok(w.authority.ReopenStatement(w.ctx, 1))
		w.demandPaidInSecondEventAlone()
		for event := uint64(1); event <= 2; event++ {
			must(w.CloseStatement(w.ctx, event, must(w.Settle(w.ctx, event)).Revision))
		}
	})
}

// Promises 9 and 10. Two nodes are stolen. The second brings the news of the first, with a wrong time, and is then replaced too.
func TestASecondThiefCannotMoveASavedReportForGood(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		victim := w.answerSecondDip(0)
		victim.hearOfTheft(w, 2, -dipsApart)
		victim.hearOfTheft(w, 3, 0)
		w.demandPaidInSecondEventAlone()
	})
}

// Promise 10.
func TestAWithdrawnReportIsNoStray(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		victim := w.answerSecondDip(-20 * time.Hour)
		victim.hearOfTheft(w, 2, 0)
		w.demandPaidInSecondEventAlone()
		for _, span := range []time.Duration{20 * time.Hour, 72 * time.Hour} {
			to := time.Now().Add(-10 * time.Hour)
			if strays := must(w.Strays(w.ctx, to.Add(-span), to)); len(strays.Activations) > 0 {
				w.Errorf("the strays of %v are %+v", span, strays)
			}
		}
	})
}

// homeInEvent makes an event, and returns a home and its unsent report of that.
func (w *world) homeInEvent() (*home, checkin.Report) {
	w.ok(w.authority.TrustClock(w.ctx, api.TrustWall))
	h := w.homes("coast", 1)[0]
	reply, crossing := w.exchange(h, checkin.Request{Nonce: 1}), time.Now()
	time.Sleep(20 * time.Second)
	w.ok(w.PostMeter(w.ctx, recording(crossing.Add(-time.Second), 50, 49.8, 49.6, 49.6, 49.6, 49.8, 50, 50, 50, 50, 50, 50, 50)))
	return h, checkin.Report{Nonce: 1, Number: 1, Crossing: reply.Time, Dating: checkin.Dating{Era: reply.Era}, Duration: 5 * time.Second, Energy: unit.Watts(1000).For(5 * time.Second)}
}

// Promises 4 and 8.
func TestAHomeCannotWithdrawItsOwnReport(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		h, report := w.homeInEvent()
		w.checkIn(h, report)
		before := must(w.Settle(w.ctx, 1))
		report.Partial = true
		w.exchange(h, checkin.Request{Part: &report})
		if after := must(w.Settle(w.ctx, 1)); before.Energy == 0 || after.Energy != before.Energy {
			w.Errorf("the home was credited with %v J, and now with %v J", before.Energy, after.Energy)
		}
	})
}

// Promise 10. The disk is from before the theft was known, and no later boot can date its receipts again.
func TestAnOldDiskDoesNotBringBackAWithdrawnDate(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		h, right := w.homeInEvent()
		wrong := right
		wrong.Crossing = right.Crossing.Add(-time.Hour)
		w.checkIn(h, wrong)
		w.checkIn(h, right)
		h.number += 1 << 32
		w.exchange(h, checkin.Request{Nonce: right.Nonce + 1, Reports: []checkin.Report{wrong}})
		if s := must(w.Settle(w.ctx, 1)); s.Energy == 0 {
			w.Error("the report has left its event")
		}
	})
}
