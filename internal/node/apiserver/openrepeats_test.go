package apiserver_test

import (
	"bytes"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/sys/depth"
	"prearm/internal/sys/known"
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
			if known.Bug(t, "B1520", "was closed, though settling again gives") {
				return
			}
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
				if _, err := w.authority.CloseStatement(w.ctx, event, early.Revision); err != nil {
					w.refused(err, 409, "settle again")
					return
				}
				w.ok(w.authority.ReopenStatement(w.ctx, event))
				if now := must(w.authority.Settle(w.ctx, event)); now.Energy != early.Energy {
					w.Errorf("a revision with %v J was closed, though settling again gives %v J", early.Energy, now.Energy)
				}
			})
		})
	}
}
