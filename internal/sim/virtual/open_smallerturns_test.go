package virtual

import (
	"fmt"
	"testing"

	"prearm/internal/sys/depth"
	"prearm/internal/sys/known"
)

// At the nadir, each of north's contracts asks for 200 kW.
func TestADipInATurnToASmallerShareIsPaidInFullWhileAnotherRegionGrows(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	if known.Bug(t, "B1500", "static is not paid in full") {
		return
	}
	demandFullPay(t, `{name: turn-beside-growth, seed: 42, duration: 90s, contract: {product: droop}, fleet: {mix: {battery: 1}},
		regions: [{name: north, devices: 800, mw: 0.6}, {name: south, devices: 20, mw: 0.003}],
		frequency: {points: [[0s, 50], [28s, 50], [29s, 49.7], [34s, 49.7], [35s, 50]]},
		amendments: [{at: 15s, for: 1h, product: static, mw: {north: 0.2, south: 0.004}}]}`)
}

// South covers for the homes that have no power. At the nadir, each contract asks for 300 kW.
func TestADipInATurnToASmallerShareIsPaidInFullWhileBudgetIsLent(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	if known.Bug(t, "B1500", "static is not paid in full") {
		return
	}
	demandFullPay(t, `{name: turn-with-a-loan, seed: 42, duration: 220s, contract: {product: droop}, fleet: {mix: {battery: 1}},
		regions: [{name: north, devices: 500, mw: 0.6}, {name: south, devices: 400, mw: 0.3}],
		faults: [{at: 1s, do: reboot_devices, region: north, share: 0.4, for: 190s}],
		frequency: {points: [[0s, 50], [163s, 50], [164s, 49.7], [169s, 49.7], [170s, 50]]},
		amendments: [{at: 150s, for: 1h, product: static, mw: {north: 0.2, south: 0.1}}]}`)
}

// Which steps are left late in the turn is a matter of chance, so there are several fleets.
func TestADipLateInATurnWithHeatersIsPaidInFull(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	if known.Bug(t, "B1501", "static is not paid in full") {
		return
	}
	for _, seed := range []int{1, 2, 42} {
		demandFullPay(t, fmt.Sprintf(`{name: late-in-a-turn, seed: %d, duration: 90s, contract: {product: droop},
		fleet: {mix: {battery: 0.5, water_heater: 0.5}}, regions: [{name: north, devices: 800, mw: 0.6}],
		frequency: {points: [[0s, 50], [33s, 50], [34s, 49.7], [39s, 49.7], [40s, 50]]},
		amendments: [{at: 15s, for: 1h, product: static, mw: {north: 0.2}}]}`, seed))
	}
}
