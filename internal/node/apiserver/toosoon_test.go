package apiserver_test

import (
	"net/http"
	"slices"
	"testing"
	"time"
)

// The meter is away for 10 s, in which a device is revoked and a dip begins.
func TestSettlingWaitsForReportsThatMayShowADeviceWasRevokedFirst(t *testing.T) {
	for name, report := range map[string]bool{"until they come": true, "for a minute": false} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				homes := w.armedFleet()
				trace := recording(time.Now().Truncate(time.Second), slices.Concat(steady(50, 9), []float64{49.8}, steady(49.6, 6), steady(50, 6))...)
				time.Sleep(time.Until(trace[8].Time))
				w.ok(w.authority.Revoke(w.ctx, homes[0].ID))
				time.Sleep(time.Until(trace[21].Time))
				w.ok(w.PostMeter(w.ctx, slices.Concat(trace[:3], trace[12:])))
				_, err := w.Settle(w.ctx, 1)
				w.refused(err, http.StatusConflict, "try again once they have")
				if report {
					for _, h := range homes[1:] {
						w.checkIn(h, h.wholeReport(1, trace[9].Time, 7*time.Second))
					}
				} else {
					time.Sleep(time.Minute)
				}
				must(w.Settle(w.ctx, 1))
			})
		})
	}
}
