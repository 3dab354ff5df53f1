package virtual

import (
	"testing"

	"prearm/internal/sys/depth"
)

// The north's batteries are still giving small static responses when a shallow dip starts their larger droop ones.
// Its share then goes to the south, and the dip deepens.
func TestAResponseThatIsNotYetStatedKeepsItsRoom(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	t.Parallel()
	play(t, parsed(t, `
name: unstated-response
duration: 130s
contract: {product: static, lease: 12s}
regions: [{name: north, devices: 60, mw: 0.05}, {name: south, devices: 100, mw: 0.01}]
fleet: {mix: {battery: 1, water_heater: 0, ev_charger: 0}}
frequency: {points: [[1s, 50], [2s, 49.6], [3s, 49.6], [4s, 50], [16s, 50], [16.5s, 49.78], [55s, 49.78], [56s, 49.45], [60s, 49.45], [61s, 50]]}
amendments: [{at: 3s, product: droop, mw: {north: 0.11}}, {at: 17s, mw: {north: 0.01, south: 0.11}}]
`), crash).demandRecovery(t)
}
