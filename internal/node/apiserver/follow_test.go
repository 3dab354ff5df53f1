package apiserver_test

import (
	"context"
	"testing"
	"time"
)

func TestTelemetryGoesOnOnceTheProfilesNodesAreGone(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		ctx, cancel := context.WithCancel(w.ctx)
		defer cancel()
		first := w.token("relay", "read").At(0)
		time.Sleep(time.Second)
		reader := first.TelemetryReader(ctx)
		time.Sleep(time.Second)
		w.stop(1)
		time.Sleep(30 * time.Second)
		if _, err := first.Telemetry(ctx); err == nil {
			w.Fatal("the profile's node still answers")
		}
		if now, err := reader.Read(ctx); err != nil || len(now.Regions) == 0 {
			w.Errorf("the telemetry is %+v: %v", now, err)
		}
	})
}
