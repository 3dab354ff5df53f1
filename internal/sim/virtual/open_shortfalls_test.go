package virtual

import (
	"testing"
	"time"

	"prearm/internal/sys/depth"
	"prearm/internal/sys/known"
)

func TestARegionOfUnsteadyLoadsKeepsItsReserveAfterALongDip(t *testing.T) {
	depth.SkipUnlessLong(t)
	mark{bug: "V805", regions: []string{"north"}, from: 0, to: 90, most: 11_000}.place(t)
	playSeeds(t, 8, `name: unsteady-after-dip, duration: 90s, contract: {lease: 12s, sustain: 1m},
		fleet: {mix: {battery: 0.1, ev_charger: 0.9}, unsteady: {share: 1}},
		regions: [{name: north, devices: 160, mw: 0.11}],
		frequency: {points: [[0s, 50], [3s, 50], [4s, 49.7], [29s, 49.7], [30s, 50]]}`)
}

func TestARegionKeepsItsReserveThoughLoadsThatAreOffAreRerated(t *testing.T) {
	depth.SkipUnlessLong(t)
	mark{bug: "V802", regions: []string{"north"}, from: 16, to: 38, most: 7400}.place(t)
	play(t, parsed(t, `{name: rerated-while-off, seed: 5, duration: 70s, contract: {lease: 24s}, fleet: {mix: {battery: 0.1, water_heater: 0.9}},
		regions: [{name: north, devices: 50, mw: 0.035}],
		frequency: {points: [[0s, 50], [3s, 50], [4s, 49.7], [14s, 49.7], [15s, 50]]}}`),
		crash, at(10*time.Second), rerateAndBack(24*time.Second)).demandTimelyRecovery(t)
}

func TestASwapUnderAShortLeaseKeepsBothReserves(t *testing.T) {
	depth.SkipUnlessLong(t)
	playSeeds(t, 3, `name: hurried-swap, duration: 22s, contract: {lease: 12s}, fleet: {mix: {battery: 0.3, water_heater: 0.2, ev_charger: 0.5}},
		regions: [{name: north, devices: 400, mw: 0.06, product: droop}, {name: south, devices: 400, mw: 0.06, product: nordic-fcr-d-up}],
		amendments: [{at: 5s, products: {north: nordic-fcr-d-up, south: droop}}]`)
}

// Lines 15 and 17. The other homes read too near the trigger to say that the silent ones have come to rest.
func TestSilentHomesAreReplacedThoughALineRestsNearItsTrigger(t *testing.T) {
	depth.SkipUnlessLong(t)
	if known.BugDownTo(t, "C1390", "# W are armed", 40_000) {
		return
	}
	play(t, cutAtRest(t, 49.915, 25*time.Second), crash, at(90*time.Second), armedInAll(48_500))
}

// The nodes that are cut off hold the south's and the west's shards, whose shares the others take over.
func TestARegionIsWholeSoonAfterADipThatBeganAsItsTakeoverEnded(t *testing.T) {
	depth.SkipUnlessLong(t)
	mark{bug: "V1190", regions: []string{"south", "west"}, from: 85.9, to: 98, most: 30_000}.place(t)
	play(t, parsed(t, `{name: dip-as-a-takeover-ends, seed: 33, duration: 150s, cluster: {nodes: 9, zones: 3}, contract: {lease: 12s, cover_percent: 100},
		regions: [{name: north, devices: 90, mw: 0.05}, {name: south, devices: 90, mw: 0.05}, {name: east, devices: 90, mw: 0.05}, {name: west, devices: 90, mw: 0.05}],
		frequency: {points: [[0s, 50], [74s, 50], [74.5s, 49.6], [81s, 49.6], [81.5s, 50]]},
		faults: [{at: 44s, do: isolate, node: [1, 3, 4, 5], one_way: true, for: 30s}]}`), powerLoss).demandTimelyRecovery(t)
}

func TestAHomeThatRestartsJustBeforeALongDipHasAPlanSoon(t *testing.T) {
	depth.SkipUnlessLong(t)
	mark{bug: "V1191", kind: waited, from: 9, to: 12, most: 65}.place(t)
	play(t, parsed(t, `{name: restart-before-a-long-dip, seed: 26, duration: 130s, contract: {lease: 24s},
		regions: [{name: north, devices: 200, mw: 0.063, product: nordic-fcr-d-up-static}],
		frequency: {points: [[0s, 50], [3s, 50], [4s, 49.6], [9s, 49.6], [9.5s, 50], [14s, 50], [15s, 49.6], [18s, 49.6], [18.5s, 49.875], [70s, 49.875], [71s, 50]]},
		faults: [{at: 9s, do: cut_region, region: north, for: 11s}, {at: 12s, do: reboot_devices, region: north, share: 1, for: 1s}]}`), crash).demandTimelyRecovery(t)
}

func TestUnsteadyLoadsFillARegionUnderDroop(t *testing.T) {
	depth.SkipUnlessLong(t)
	playSeeds(t, 24, `name: unsteady-under-droop, duration: 20s, contract: {product: droop, lease: 2m},
		fleet: {mix: {battery: 0.2, water_heater: 0.8, ev_charger: 0}, drift: 0.15, unsteady: {share: 1}},
		regions: [{name: north, devices: 300, mw: 0.21}]`)
}

func TestUnsteadyCarsFillALineThatEases(t *testing.T) {
	depth.SkipUnlessLong(t)
	mark{bug: "V1192", regions: []string{"north"}, from: 0, to: 20, most: 7400}.place(t)
	playSeeds(t, 12, `name: unsteady-on-a-line, duration: 20s, contract: {product: nordic-fcr-d-up-static, lease: 2m},
		fleet: {mix: {battery: 0.2, water_heater: 0.3, ev_charger: 0.5}, drift: 0.15, unsteady: {share: 1}},
		regions: [{name: north, devices: 300, mw: 0.21}]`)
}

// The first loads to be heard draw far under their ratings. If they filled the ceiling, each would have to go before another could have its room.
func TestANewRegionOfUnsteadyLoadsIsNeverShort(t *testing.T) {
	depth.SkipUnlessLong(t)
	playSeeds(t, 24, `name: unsteady-from-the-start, duration: 8s, contract: {lease: 2m},
		fleet: {mix: {battery: 0.1, water_heater: 0.3, ev_charger: 0.6}, drift: 0.15, unsteady: {share: 1}},
		regions: [{name: north, devices: 200, mw: 0.063, product: nordic-ffr}], network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01}`)
}

// Line 17. The nodes that die take two shards' majorities with them. Those shards' homes have come to rest, and so fall back.
func TestALostShardsShareIsTakenOverWhileALineIsAtRest(t *testing.T) {
	depth.SkipUnlessLong(t)
	if known.BugDownTo(t, "C1450", "# W are armed", 97_000) {
		return
	}
	play(t, parsed(t, `{name: shards-lost-at-rest, duration: 170s, cluster: {nodes: 9, zones: 3},
		contract: {product: nordic-fcr-d-up, lease: 12s, cover_percent: 100}, fleet: {mix: {battery: 1}},
		regions: [{name: north, devices: 90, mw: 0.05}, {name: south, devices: 90, mw: 0.05}, {name: east, devices: 90, mw: 0.05}, {name: west, devices: 90, mw: 0.05}],
		frequency: {points: [[0s, 50], [3s, 50], [3.5s, 49.88], [5s, 49.88], [5.5s, 49.935], [115s, 49.935], [116s, 50]]},
		faults: [{at: 30s, do: kill, node: [1, 3, 4, 5], for: 85s}]}`), crash, at(105*time.Second), armedInAll(180_000))
}

// The south is stood down, and still owes its timed product.
func TestAnEventLastsAsLongAsAStoodDownRegionOwes(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	play(t, parsed(t, `{name: timed-and-stood-down, duration: 90s, contract: {lease: 12s},
		regions: [{name: north, devices: 60, mw: 0.02}, {name: south, devices: 60, mw: 0.02, product: nordic-ffr}],
		frequency: {points: [[0s, 50], [30s, 50], [31s, 49.45], [35s, 49.45], [35.5s, 50]]},
		amendments: [{at: 2s, for: 70s, stand_down: [south]}]}`), crash).demandRecovery(t)
}
