package virtual

import (
	"testing"

	"prearm/internal/sys/depth"
)

// Promise 5. Static responses outlast a larger droop contract, under which the south has grown. When the static product
// comes back, they and the new static plans must together fit a static contract.
func TestAProductComesBackWhileItsResponsesRun(t *testing.T) {
	depth.SkipUnlessLong(t)
	for name, text := range map[string]string{
		"moved-share": `
amendments: [{at: 27s, product: droop, mw: {south: 0.12}}, {at: 39s, product: static, mw: {north: 0.04, south: 0.1}}]`,
		"held-loan": `
amendments: [{at: 27s, product: droop, mw: {south: 0.14}}, {at: 38s, product: static, mw: {south: 0.06}}]
faults: [{at: 5s, do: cut_region, region: north, for: 25s}]`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, parsed(t, `
name: static-comes-back-`+name+`
duration: 100s
contract: {lease: 12s, cover_percent: 100}
regions: [{name: north, devices: 200, mw: 0.08}, {name: south, devices: 250, mw: 0.06}]
frequency: {points: [[0s, 50], [25s, 50], [25.5s, 49.5], [30s, 49.5], [30.5s, 50]]}`+text), crash).demandRecovery(t)
		})
	}
}
