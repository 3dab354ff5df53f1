package apiserver_test

import (
	"testing"
	"time"

	"prearm/internal/sys/depth"
)

func TestAnEventThatNobodySettlesGetsOneRevision(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		homes := w.armedFleet()
		crossing := w.dip()
		for _, h := range homes {
			w.checkIn(h, h.report(1, crossing))
		}
		time.Sleep(31 * time.Minute)
		event := must(w.Events(w.ctx))[0]
		if event.State != "provisional" || event.Statement.Activations != len(homes) {
			t.Fatalf("the event is %+v, with the statement %+v", event, event.Statement)
		}
		if again := must(w.Settle(w.ctx, 1)); again.Revision != 1 {
			t.Errorf("settling it by hand gives revision %d", again.Revision)
		}
	})
}
