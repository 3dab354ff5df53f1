package apiserver_test

import (
	"testing"
	"time"

	"prearm/api"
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

func TestTheOldestOfManyEventsIsSettledUnaskedToo(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		w.skipTo(time.Now().Add(10 * time.Hour))
		samples := make([]api.Sample, 260*100)
		for i := range samples {
			if samples[i] = (api.Sample{Time: time.Now().Add(time.Duration(i)*time.Second - 9*time.Hour), Hz: 50}); i%100/5 == 10 {
				samples[i].Hz = 49.7
			}
		}
		w.ok(w.ImportMeter(w.ctx, samples))
		time.Sleep(41 * time.Minute)
		oldest := must(w.EventsDuring(w.ctx, samples[0].Time, samples[99].Time))
		if len(oldest) != 1 || oldest[0].State != "provisional" {
			t.Errorf("the oldest event is %+v", oldest)
		}
	})
}
