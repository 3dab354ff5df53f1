package telemetry

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"prearm/api"
	"prearm/internal/sys/iec104"
)

func TestAHungDiskHoldsUpNoPoints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		served, recorded, back := 0, 0, time.Now().Add(1000*time.Second)
		ctx, cancel := context.WithDeadline(t.Context(), back.Add(-time.Second/2))
		defer cancel()
		Relay{
			Read:  func(context.Context) (api.Telemetry, error) { return api.Telemetry{Time: time.Now()}, nil },
			Serve: func(time.Time, []iec104.Point) { served++ },
			Record: func(api.Telemetry) error {
				time.Sleep(time.Until(back))
				recorded++
				return nil
			},
			Log: slog.New(slog.DiscardHandler),
		}.Run(ctx)
		if served != 1000 || recorded != 1+maxUnrecorded {
			t.Errorf("in 1,000 s, %d readings were served and %d recorded", served, recorded)
		}
	})
}
