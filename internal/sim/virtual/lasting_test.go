package virtual

import (
	"fmt"
	"testing"
	"time"

	"prearm/internal/sys/depth"
)

// Nobody may take the place of a car that leaves, or a tank that runs cold, once frequency is back.
func TestAMixedFleetLastsThroughALongTimedResponse(t *testing.T) {
	depth.SkipUnlessLong(t)
	for seed := 1; seed <= 6; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := parsed(t, fmt.Sprintf(`
name: lasting
seed: %d
duration: 33m
regions: [{name: north, devices: 600, mw: 0.2}]
contract: {product: gb-static-ffr, lease: 60s}
frequency: {points: [[0s, 50], [5s, 50], [12s, 49.55], [20s, 49.55], [24s, 50]]}`, seed))
			play(t, s, crash, at(s.Duration-20*time.Second), scoredWithin(t, 0.03)).demandRecovery(t)
		})
	}
}
