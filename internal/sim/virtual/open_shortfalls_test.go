package virtual

import (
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
