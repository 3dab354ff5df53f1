package virtual

import (
	"fmt"
	"testing"

	"prearm/internal/sys/depth"
)

// Either contract has 100 kW of static, so the fleet may never hold over 105 kW of it (promise 5).
func TestTwoRegionsSwapTheirProducts(t *testing.T) {
	depth.SkipUnlessLong(t)
	for name, more := range map[string]string{
		"in-calm":        "",
		"one-is-cut-off": "faults: [{at: 9s, do: cut_region, region: north, for: 30s}]",
		"after-a-dip":    "frequency: {points: [[0s, 50], [2s, 50], [2.5s, 49.75], [6s, 49.75], [6.5s, 50]]}",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, parsed(t, fmt.Sprintf(`
name: swap-%s
duration: 120s
contract: {lease: 24s}
regions: [{name: north, devices: 300, mw: 0.1}, {name: south, devices: 300, mw: 0.1, product: droop}]
amendments: [{at: 10s, products: {north: droop, south: static}}]
%s`, name, more)), crash).demandRecovery(t)
		})
	}
}

// The north's static responses hold a loan from the east, long after the east's own plans have ended (promise 5).
func TestASwapWaitsForWhatWasLentUnderTheEarlierProduct(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	play(t, parsed(t, `
name: swap-on-loan
seed: 2
duration: 140s
contract: {lease: 12s, cover_percent: 100}
regions: [{name: north, devices: 400, mw: 0.1}, {name: south, devices: 200, mw: 0.1, product: droop}, {name: east, devices: 200, mw: 0.1}]
frequency: {points: [[0s, 50], [30s, 50], [30.5s, 49.79], [70s, 49.79], [70.5s, 50]]}
faults: [{at: 2s, do: cut_region, region: east, for: 65s}]
amendments: [{at: 34s, products: {south: static, east: droop}}]`), crash).demandRecovery(t)
}

func TestARegionKeepsItsReserveThroughASecondChangeOfProduct(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	play(t, parsed(t, `{name: turned-twice, duration: 90s, contract: {lease: 12s},
		regions: [{name: north, devices: 200, mw: 0.06, product: droop}, {name: south, devices: 200, mw: 0.06}],
		frequency: {points: [[0s, 50], [4s, 50], [5s, 49.75], [8s, 49.75], [9s, 50]]},
		amendments: [{at: 11s, products: {north: droop, south: nordic-ffr}}, {at: 40s, products: {north: nordic-fcr-d-up, south: droop}}]}`), crash).demandTimelyRecovery(t)
}
