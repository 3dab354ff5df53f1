package virtual

import (
	"fmt"
	"testing"
	"time"

	"prearm/internal/sys/depth"
)

// O830. Homes that give all that they have check in every 20 s, so in a small region a dip may be over before they are heard.
func TestASmallRegionsTelemetryIsTrueOrUnknown(t *testing.T) {
	depth.SkipUnlessLong(t)
	for _, homes := range []int{5, 8, 30, 100} {
		t.Run(fmt.Sprint(homes), func(t *testing.T) {
			t.Parallel()
			watch := func(o *operator) error {
				for since := time.Since(o.zero); since < 58*time.Second; since = time.Since(o.zero) {
					now, err := o.client.Telemetry(o.ctx)
					if err != nil {
						return err
					}
					r, truth := now.Regions[0], o.devices.Stats().Delivered
					if r.Unknown && since > 45*time.Second || !r.Unknown && max(r.Activated-truth, truth-r.Activated) > truth.Percent(5) {
						t.Errorf("at %v the homes give %d W, and telemetry says %+v", since, truth, r)
					}
					time.Sleep(time.Second)
				}
				return nil
			}
			play(t, parsed(t, fmt.Sprintf(`{name: small-telemetry-%d, seed: %[1]d, duration: 75s, contract: {product: nordic-fcr-d-up},
				fleet: {mix: {battery: 1}}, regions: [{name: north, devices: %[1]d, mw: %g}],
				frequency: {points: [[0s, 50], [10s, 50], [11s, 49.5], [60s, 49.5], [61s, 50]]}}`, homes, float64(homes)/1000)), crash, at(18*time.Second), watch)
		})
	}
}
