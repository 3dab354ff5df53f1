package virtual

import (
	"fmt"
	"testing"
	"time"

	"prearm/internal/sys/depth"
	"prearm/internal/sys/known"
)

func TestARegionOfUnsteadyLoadsKeepsItsReserveAfterALongDip(t *testing.T) {
	depth.SkipUnlessLong(t)
	if known.Bug(t, "V805", "north was") {
		return
	}
	playSeeds(t, 8, `name: unsteady-after-dip, duration: 90s, contract: {lease: 12s, sustain: 1m},
		fleet: {mix: {battery: 0.1, ev_charger: 0.9}, unsteady: {share: 1}},
		regions: [{name: north, devices: 160, mw: 0.11}],
		frequency: {points: [[0s, 50], [3s, 50], [4s, 49.7], [29s, 49.7], [30s, 50]]}`)
}

func TestARegionKeepsItsReserveThoughLoadsThatAreOffAreRerated(t *testing.T) {
	depth.SkipUnlessLong(t)
	if known.Bug(t, "V802", "north was") {
		return
	}
	play(t, parsed(t, `{name: rerated-while-off, seed: 5, duration: 70s, contract: {lease: 24s}, fleet: {mix: {battery: 0.1, water_heater: 0.9}},
		regions: [{name: north, devices: 50, mw: 0.035}],
		frequency: {points: [[0s, 50], [3s, 50], [4s, 49.7], [14s, 49.7], [15s, 50]]}}`),
		crash, at(10*time.Second), rerateAndBack(24*time.Second)).demandTimelyRecovery(t)
}

func TestASwapUnderAShortLeaseKeepsBothReserves(t *testing.T) {
	depth.SkipUnlessLong(t)
	if known.Bug(t, "V1070", "south was") {
		return
	}
	playSeeds(t, 3, `name: hurried-swap, duration: 22s, contract: {lease: 12s}, fleet: {mix: {battery: 0.3, water_heater: 0.2, ev_charger: 0.5}},
		regions: [{name: north, devices: 400, mw: 0.06, product: droop}, {name: south, devices: 400, mw: 0.06, product: nordic-fcr-d-up}],
		amendments: [{at: 5s, products: {north: nordic-fcr-d-up, south: droop}}]`)
}

// Lines 15 and 17. The silent homes' responses have come to rest, and their leases are over, so only others can give their shares.
func TestSilentHomesAreReplacedWhileALineIsAtRest(t *testing.T) {
	depth.SkipUnlessLong(t)
	if known.Bug(t, "C1200", "W are armed") {
		return
	}
	play(t, parsed(t, `{name: cut-at-rest, duration: 150s, contract: {product: nordic-fcr-d-up, lease: 12s}, fleet: {mix: {battery: 1}},
		regions: [{name: north, devices: 100, mw: 0.05}],
		frequency: {points: [[0s, 50], [3s, 50], [3.5s, 49.88], [5s, 49.88], [5.5s, 49.93], [95s, 49.93], [96s, 50]]},
		faults: [{at: 25s, do: cut_region, region: north, share: 0.2, for: 70s}]}`),
		crash, at(90*time.Second), func(o *operator) error {
			c, err := o.client.Capacity(o.ctx)
			if err == nil && c.Regions[0].Armed < 48_500 {
				return fmt.Errorf("five leases after the cut, %d W are armed", c.Regions[0].Armed)
			}
			return err
		})
}
