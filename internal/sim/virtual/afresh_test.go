package virtual

import (
	"fmt"
	"testing"
	"time"

	"prearm/internal/sys/depth"
)

// The first responses end after 30 s, and frequency stays under the trigger for over a lease after the change.
func TestADipThatOutlastsATimedProductIsPaidInFull(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	for name, c := range map[string]struct{ first, mix, change string }{
		"to static":            {"product: nordic-ffr", "battery: 1", "at: 70s, product: static"},
		"to droop":             {"product: nordic-ffr", "battery: 1", "at: 70s, product: droop"},
		"before any has ended": {"product: nordic-ffr", "battery: 1", "at: 25s, product: static"},
		"after all have":       {"product: nordic-ffr", "battery: 1", "at: 128s, product: static"},
		"with heaters":         {"product: nordic-ffr", "battery: 0.7, water_heater: 0.3", "at: 70s, product: static"},
		"from a short sustain": {"product: static, sustain: 30s", "battery: 1", "at: 70s, product: nordic-fcr-d-up"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := parsed(t, fmt.Sprintf(`{name: after-a-timed-product, duration: 200s, contract: {%s, lease: 20s}, fleet: {mix: {%s}},
				regions: [{name: north, devices: 150, mw: 0.1}],
				frequency: {points: [[0s, 50], [20s, 50], [21s, 49.45], [151s, 49.45], [152s, 50]]},
				amendments: [{%s, for: 1h}]}`, c.first, c.mix, c.change))
			play(t, s, crash, at(s.Duration-10*time.Second), everyEventPaidInFull(t)).demandRecovery(t)
		})
	}
}
