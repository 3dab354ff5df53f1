package virtual

import (
	"fmt"
	"testing"
	"time"

	"prearm/internal/sys/depth"
)

// lastThrough plays half an hour of gb-static-ffr, from so many seconds after the fleet is first armed.
// Nobody may take the place of a car that leaves, or a tank that runs cold, once frequency is back.
func lastThrough(t *testing.T, seed, from int) {
	s := parsed(t, fmt.Sprintf(`
name: lasting
seed: %d
duration: %ds
regions: [{name: north, devices: 600, mw: 0.2}]
contract: {product: gb-static-ffr, lease: 60s}
frequency: {points: [[0s, 50], [%ds, 50], [%ds, 49.55], [%ds, 49.55], [%ds, 50]]}`, seed, from+1975, from, from+7, from+15, from+19))
	play(t, s, crash, at(s.Duration-20*time.Second), scoredWithin(t, 0.03)).demandRecovery(t)
}

var lastingSeeds = []int{3, 2, 1, 4, 5, 6}

func TestAMixedFleetLastsThroughALongTimedResponse(t *testing.T) {
	depth.SkipUnlessLong(t)
	for _, seed := range lastingSeeds[:depth.Choose(0, 1, len(lastingSeeds))] {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			lastThrough(t, seed, 65)
		})
	}
}

func TestAMixedFleetLastsThoughItWasOnlyJustArmed(t *testing.T) {
	depth.SkipUnlessAudit(t)
	t.Parallel()
	for _, seed := range lastingSeeds {
		if !t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) { lastThrough(t, seed, 5) }) {
			return
		}
	}
}
