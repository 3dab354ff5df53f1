package virtual

import (
	"fmt"
	"testing"

	"prearm/internal/sys/depth"
)

// Promise 5, V5600. A line shrinks, so its staircase is too steep. The fleet is cut off while the steps are moving down,
// and every plan that was renewed by then outlasts the change's one lease.
func TestAStaircaseThatIsCutOffAsItShrinksFitsTheNewLine(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	for seed := range 6 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			o := play(t, parsed(t, fmt.Sprintf(`
name: steep
seed: %d
duration: 40s
contract: {product: droop, lease: 12s}
regions: [{name: north, devices: 100, mw: 0.06}]
fleet: {mix: {battery: 0.25, water_heater: 0.75, ev_charger: 0}}
faults: [{do: cut_region, region: north, at: %ds, for: 14s}]
amendments: [{at: 5s, mw: {north: 0.035}}]`, seed+1, 8+seed%3)), crash)
			o.demand(t, o.Kept(), "broken: %v", o.Broken())
		})
	}
}
