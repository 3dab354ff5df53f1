package apiserver_test

import (
	"bytes"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/sys/depth"
	"prearm/protocol/contract"
)

// Promises 23 and 26. The home's report is for ten times its first rating.
func TestARevisionFromBeforeARepeatedChangeIsNotClosed(t *testing.T) {
	depth.SkipUnlessLong(t)
	for name, change := range map[string]func(w *world, h *home, first time.Time) error{
		"revocation": func(w *world, h *home, first time.Time) error {
			return w.authority.RevokeAgain(w.ctx, h.ID, false, first)
		},
		"rating": func(w *world, h *home, _ time.Time) error { return w.authority.Rerate(w.ctx, h.ID, 10*share) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				homes, sold := w.armedFleet(), must(w.Contract(w.ctx)).Contract
				var backup bytes.Buffer
				w.ok(w.Backup(w.ctx, &backup))
				from := time.Now().Add(-time.Second)
				time.Sleep(10 * time.Second)
				changed := time.Now() // the restore forgets the change, so it need not be made
				time.Sleep(30 * time.Second)
				crossing := w.dip()
				trace := must(w.Frequency(w.ctx))

				w.restore(backup.Bytes())
				time.Sleep(10 * time.Second)
				must(w.authority.SetContract(w.ctx, sold))
				w.ok(w.authority.DeclareSale(w.ctx, api.Declaration{From: from, To: time.Now(), Product: contract.Static, Share: 2 * share, Sustain: 900, Reason: "the old log"}))
				w.ok(w.authority.ImportMeter(w.ctx, trace.Samples))
				send := func(h *home) {
					r := h.report(1, crossing)
					if h == homes[0] {
						r.Curve.Watts, r.Power[1].Watts = 10*share, 10*share
						r.Energy = r.Curve.Watts.For(r.Duration)
					}
					w.checkIn(h, r)
				}
				for _, h := range homes {
					send(h)
				}
				event := must(w.authority.Events(w.ctx))[0].ID
				early := must(w.authority.Settle(w.ctx, event))

				w.ok(change(w, homes[0], changed))
				time.Sleep(5 * time.Second)
				if name == "rating" {
					send(homes[0])
				}
				_, err := w.authority.CloseStatement(w.ctx, event, early.Revision)
				w.refused(err, 409, "run prearm device confirm")
				w.confirm()
				_, err = w.authority.CloseStatement(w.ctx, event, early.Revision)
				w.refused(err, 409, "now has other figures: settle again")
				now := must(w.authority.Settle(w.ctx, event))
				if now.Energy == early.Energy {
					w.Errorf("settling again still gives %v J", now.Energy)
				}
				w.ok(w.Suspend(w.ctx, homes[1].ID)) // a change that moves no figure holds nothing up
				must(w.authority.CloseDespiteGap(w.ctx, event, now.Revision, "its pay is not the point"))
			})
		})
	}
}

// B74. The restore forgets the first revision, and another gets its number.
func TestAForgottenRevisionsNameClosesNoOther(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		h, report := w.homeInEvent()
		var backup bytes.Buffer
		w.ok(w.Backup(w.ctx, &backup))
		w.checkIn(h, report)
		names := map[string]bool{must(w.Settle(w.ctx, 1)).Name: true}
		var last api.Statement
		for range 2 {
			w.restore(backup.Bytes())
			w.confirm()
			time.Sleep(10 * time.Second)
			w.checkIn(h, report)
			last = must(w.Settle(w.ctx, 1))
			for forgotten := range names {
				_, err := w.CloseNamed(w.ctx, 1, forgotten, "")
				w.refused(err, 404, "may have forgotten it")
			}
			names[last.Name] = true
		}
		if closed := must(w.CloseNamed(w.ctx, 1, last.Name, "")); !closed.Closed || closed.Revision != 1 || closed.Name != last.Name {
			w.Errorf("closing %s gives %+v", last.Name, closed)
		}
	})
}
