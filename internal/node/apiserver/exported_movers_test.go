package apiserver_test

import (
	"bytes"
	"testing"
	"time"

	"prearm/internal/sys/depth"
)

// O1040. A report that is as old, and that no export had, is still listed.
func TestAMoversDeletedReportDoesNotComeBackAfterARestore(t *testing.T) {
	depth.SkipUnlessLong(t)
	for name, movesFirst := range map[string]bool{"moved first": true, "exported first": false} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				h, report := w.homeInEvent()
				late := report
				late.Number, late.Crossing = 2, report.Crossing.Add(10*time.Second)
				w.checkIn(h, report)
				must(w.CloseStatement(w.ctx, 1, must(w.Settle(w.ctx, 1)).Revision))
				if movesFirst {
					w.move(h, "north")
				}
				time.Sleep(4 * time.Minute)
				must(w.authority.SetRetention(w.ctx, 90*time.Second))
				_, receipt := w.exportNext()
				must(w.authority.ConfirmExport(w.ctx, receipt))
				time.Sleep(35 * time.Second)
				if !movesFirst {
					w.move(h, "north")
				}
				var backup bytes.Buffer
				w.ok(w.Backup(w.ctx, &backup))
				w.restore(backup.Bytes())
				w.await("its route has been checked", func() bool { return len(must(w.Moves(w.ctx))) == 0 })
				time.Sleep(time.Second)
				if saved := must(w.Activations(w.ctx, h.ID)); len(saved) > 0 {
					w.Fatalf("the export has left %+v", saved)
				}
				w.checkIn(h, report)
				if saved := must(w.Activations(w.ctx, h.ID)); len(saved) > 0 {
					w.Errorf("its deleted report is back: %+v", saved)
				}
				w.checkIn(h, report, late)
				if saved := must(w.Activations(w.ctx, h.ID)); len(saved) != 1 {
					w.Errorf("once a report that is as old has come late, it has %+v", saved)
				}
			})
		})
	}
}
