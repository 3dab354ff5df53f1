package virtual

import (
	"fmt"
	"testing"

	"prearm/internal/sys/depth"
)

// After a timed response, homes come back at their own moments. The batteries' new plans then stand beside loads that are still off.
func TestBatteriesLeaveRoomForLoadsThatAreStillOff(t *testing.T) {
	playSeeds(t, 3, `name: beside-loads, duration: 130s, contract: {lease: 12s},
		regions: [{name: north, devices: 400, mw: 0.2, product: nordic-ffr}, {name: south, devices: 120, mw: 0.01}],
		frequency: {points: [[0s, 50], [3s, 50], [4s, 49.45], [7s, 49.45], [8s, 50]]},
		amendments: [{at: 36s, mw: {north: 0.08, south: 0.04}, products: {north: nordic-fcr-d-up}}]`)
}

func playSeeds(t *testing.T, seeds int, fields string) {
	depth.SkipUnlessLong(t)
	for seed := 1; seed <= seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			play(t, parsed(t, fmt.Sprintf("{seed: %d, %s}", seed, fields)), crash).demandTimelyRecovery(t)
		})
	}
}
