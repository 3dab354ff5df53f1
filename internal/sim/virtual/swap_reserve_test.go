package virtual

import (
	"fmt"
	"testing"

	"prearm/internal/sys/depth"
)

func (o outcome) demandWholeSwap(t *testing.T) {
	t.Helper()
	o.demandWholeRegions(t)
	o.demand(t, o.LapsedDevices == 0, "%d devices' leases ran out", o.LapsedDevices)
}

func TestBothRegionsKeepTheirReserveThroughASwap(t *testing.T) {
	depth.SkipUnlessLong(t)
	for _, product := range []string{"droop", "nordic-ffr"} {
		t.Run(product, func(t *testing.T) {
			t.Parallel()
			play(t, parsed(t, fmt.Sprintf(`
name: swap-reserve
duration: 80s
contract: {lease: 60s}
regions: [{name: north, devices: 700, mw: 0.3}, {name: south, devices: 700, mw: 0.3, product: %s}]
amendments: [{at: 2s, products: {north: %[1]s, south: static}}]`, product)), crash).demandWholeSwap(t)
		})
	}
}

// This is the promise check's trial upkeep, at a third of its size (C291). The block ends in or after the second dip.
func TestRegionsKeepTheirReserveThroughASwapAroundADip(t *testing.T) {
	depth.SkipUnlessLong(t)
	for name, at := range map[string]int{"before": 16, "in": 24, "after": 29} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, parsed(t, fmt.Sprintf(`
name: swap-%s-a-dip
duration: 160s
contract: {lease: 60s}
regions:
  - {name: north, devices: 200, mw: 0.1}
  - {name: south, devices: 540, mw: 0.33, product: droop}
  - {name: east, devices: 400, mw: 0.26}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01}
frequency: {points: [[0s, 50], [20s, 50], [20.5s, 49.5], [25s, 49.5], [25.5s, 50], [72s, 50], [72.5s, 49.5], [77s, 49.5], [77.5s, 50]]}
faults: [{at: 26.5s, do: isolate, node: "leader:east", for: 3s}]
amendments: [{at: %ds, for: 61s, products: {south: static, east: droop}}]`, name, at)), crash).demandWholeSwap(t)
		})
	}
}

// Some of the east's load is still off at each dip. Under a static plan it would stay off for as long again (C22).
func TestRegionsKeepTheirReserveThroughASwapAmidCloseDips(t *testing.T) {
	depth.SkipUnlessLong(t)
	play(t, parsed(t, `
name: swap-amid-close-dips
duration: 160s
contract: {lease: 60s}
regions: [{name: south, devices: 540, mw: 0.33, product: droop}, {name: east, devices: 400, mw: 0.26}]
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01}
frequency:
  points: [[0s, 50], [8s, 50], [8.5s, 49.5], [12s, 49.5], [12.5s, 50], [47s, 50], [47.5s, 49.5], [51s, 49.5], [51.5s, 50],
    [86s, 50], [86.5s, 49.5], [90s, 49.5], [90.5s, 50]]
amendments: [{at: 50s, products: {south: static, east: droop}}]`), crash).demandWholeSwap(t)
}
