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

// This is the promise check's trial hurried (C1950). The second dip keeps over 110 kW of the east's static responses running
// until the block ends, so the north and the south have only just the room that they need.
func TestRegionsShareTheRoomThatOldResponsesLeaveInASwap(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	play(t, parsed(t, `
name: swap-held-by-responses
seed: 2
duration: 135s
contract: {lease: 60s, sustain: 15m, cover_percent: 25}
regions: [{name: north, devices: 2400, mw: 1.6}, {name: south, devices: 1600, mw: 1, product: droop}, {name: east, devices: 1200, mw: 0.8}]
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01}
frequency:
  points: [[0s, 50], [8s, 50], [8.5s, 49.6], [10.5s, 49.6], [11s, 50], [47s, 50], [47.5s, 49.7], [51.4s, 49.7], [51.9s, 50],
    [86s, 50], [86.5s, 49.7], [88.2s, 49.7], [88.7s, 50]]
faults:
  - {at: 53.2s, do: kill, node: "leader:south", for: 3.6s}
  - {at: 67.4s, do: kill, node: "leader:south", for: 3s}
  - {at: 78.7s, do: pause, node: "leader:south", for: 5.9s}
  - {at: 90.5s, do: kill, node: "leader:south", for: 2.2s}
  - {at: 104.1s, do: isolate, node: "leader:south", for: 6s}
amendments: [{at: 44.3s, for: 75.4s, products: {south: static, east: droop}}]`), crash).demandWholeSwap(t)
}
