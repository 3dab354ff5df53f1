package apiserver_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// Promises 8 and 135. One home's rating is raised after the backup. Another claims as much with no raise.
func TestAResentReportCountsWholeOnceAForgottenRaiseIsRepeated(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		homes := w.armedFleet()[:2]
		var backup bytes.Buffer
		w.ok(w.Backup(w.ctx, &backup))
		w.ok(w.authority.Rerate(w.ctx, homes[0].ID, 10*share))
		time.Sleep(10 * time.Second)
		crossing := w.dip()
		trace := must(w.Frequency(w.ctx))
		reports := []checkin.Report{homes[0].report(1, crossing), homes[1].report(1, crossing)}
		send := func() {
			for i, r := range reports {
				r.Curve.Watts, r.Power[1].Watts = 10*share, 10*share
				r.Energy = r.Curve.Watts.For(r.Duration)
				w.checkIn(homes[i], r)
			}
		}
		send()
		want := must(w.Settle(w.ctx, 1))

		w.restore(backup.Bytes())
		time.Sleep(10 * time.Second)
		w.ok(w.authority.ImportMeter(w.ctx, trace.Samples))
		event := must(w.authority.Events(w.ctx))[0].ID
		send()
		if early := must(w.authority.Settle(w.ctx, event)); early.Energy >= want.Energy/2 {
			w.Errorf("before the raise is repeated, the energy is %v of %v", early.Energy, want.Energy)
		}
		w.ok(w.authority.Rerate(w.ctx, homes[0].ID, 10*share))
		time.Sleep(5 * time.Second)
		send()
		if got := must(w.authority.Settle(w.ctx, event)); got.Energy != want.Energy || got.Activations != 2 {
			w.Errorf("the energy is %v in %d activations, and was %v", got.Energy, got.Activations, want.Energy)
		}
	})
}

func TestAReportThatIsSavedWholeStillMakesItsHomeASuspect(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		homes := w.armedFleet()[:2]
		var backup bytes.Buffer
		w.ok(w.Backup(w.ctx, &backup))
		time.Sleep(10 * time.Second)
		crossing := w.dip()
		reports := []checkin.Report{homes[0].report(1, crossing), homes[1].report(1, crossing)}
		reports[0].Power[1].Watts = 10 * share
		w.restore(backup.Bytes())
		time.Sleep(10 * time.Second)
		for i, h := range homes {
			w.checkIn(h, reports[i])
			if breaches := must(w.authority.Device(w.ctx, h.ID)).Breaches; slices.Contains(breaches, "over_rating") != (i == 0) {
				w.Errorf("home %d is suspected of %v", i, breaches)
			}
		}
	})
}

func TestAReportThatWasCutBeforeARaiseIsNotSavedAgain(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		h := w.armedFleet()[0]
		r := h.report(1, w.dip())
		r.Energy = (10 * share).For(r.Duration)
		for _, rating := range []unit.Watts{2 * share, 10 * share} {
			w.checkIn(h, r)
			w.ok(w.authority.Rerate(w.ctx, h.ID, rating))
			time.Sleep(5 * time.Second)
		}
		w.checkIn(h, r)
		if got := must(w.Settle(w.ctx, 1)).Activations; got != 1 {
			w.Errorf("one report is settled as %d activations", got)
		}
	})
}
