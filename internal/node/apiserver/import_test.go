package apiserver_test

import (
	"slices"
	"testing"
	"time"

	"prearm/api"
)

func TestARefusedImportChangesNothingHoweverLongItIs(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.skipTo(time.Now().Add(time.Hour))
		hz := slices.Repeat([]float64{50}, api.MaxSamples+100)
		copy(hz[100:], slices.Repeat([]float64{49.6}, 100))
		long := recording(time.Now().Add(-time.Hour), hz...)
		for i := range long {
			long[i].Time = long[0].Time.Add(time.Duration(i) * 20 * time.Millisecond)
		}
		w.ok(w.ImportMeter(w.ctx, recording(long[api.MaxSamples+50].Time, 50.3, 50.3)))
		w.refused(w.ImportMeter(w.ctx, long), 409, "contradicts")
		if events := must(w.EventsDuring(w.ctx, long[0].Time, time.Now())); len(events) != 0 {
			w.Errorf("it left the events %+v", events)
		}
	})
}
