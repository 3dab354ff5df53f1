package virtual

import (
	"fmt"
	"testing"

	"prearm/internal/sys/depth"
)

// With no home waiting for its turn these fell to 45% and 70%. A staircase frees its room unevenly, so droop can still dip.
func TestTheFleetKeepsMostOfItsReserveThroughASwap(t *testing.T) {
	depth.SkipUnlessLong(t)
	for product, enough := range map[string]float64{"droop": 0.75, "nordic-ffr": 0.9} {
		t.Run(product, func(t *testing.T) {
			t.Parallel()
			o := play(t, parsed(t, fmt.Sprintf(`
name: swap-reserve
duration: 80s
contract: {lease: 60s}
regions: [{name: north, devices: 700, mw: 0.3}, {name: south, devices: 700, mw: 0.3, product: %s}]
amendments: [{at: 2s, products: {north: %[1]s, south: static}}]`, product)), crash)
			o.demandRecovery(t)
			least := 1.0
			for i, north := range o.Series.Regions[0].Deliverable {
				least = min(least, (north+o.Series.Regions[1].Deliverable[i])/0.6)
			}
			t.Logf("the least reserve was %.3f", least)
			o.demand(t, least >= enough, "the fleet could deliver only %.3f of its contract", least)
		})
	}
}
