package virtual

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"prearm/internal/sys/depth"
)

// TestHandOverSchedules moves budget between three regions again and again. They are cut off and healed
// in and between dips, while homes lose power, nodes fail and the contract changes. The clocks are right.
func TestHandOverSchedules(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	eachSeed(t, 1, func(t *testing.T, seed uint64) {
		o := play(t, keptOr(t, parsed(t, handOverSchedule(seed))), powerLoss)
		o.demandTimelyRecovery(t)
		t.Logf("at most %v of the contract was in force, and at least %v deliverable", o.InForceMax, o.Fleet.DeliverableMin)
	})
}

func handOverSchedule(seed uint64) string {
	const calmFrom = 130 // seconds; every dip and fault is over by then
	random := rand.New(rand.NewPCG(seed, 11))
	pick := func(from ...string) string { return from[random.IntN(len(from))] }

	points := []string{"[0s, 50]"}
	var dips []int
	for at := 5 + random.IntN(60); at < calmFrom-5; at += 8 + random.IntN(45) {
		end := min(at+[]int{2, 6, 6, 15, 30, 45}[random.IntN(6)], calmFrom-1)
		hz := pick("49.5", "49.6", "49.75", "49.79", "49.81")
		points = append(points, fmt.Sprintf("[%ds, 50], [%[1]d.5s, %s], [%ds, %[2]s], [%[3]d.5s, 50]", at, hz, end))
		dips = append(dips, at)
		at = end
	}

	var faults []string
	// Faults of one series follow each other, and those of different series overlap.
	series := func(longestCalm, longest int, draw func() string) {
		for at := random.IntN(longestCalm); at < calmFrom-2; at += 1 + random.IntN(longestCalm) {
			length := min(1+random.IntN(longest), calmFrom-1-at)
			faults = append(faults, fmt.Sprintf("{at: %dms, for: %ds, %s}", at*1000+random.IntN(900), length, draw()))
			at += length
		}
	}
	cut := func(region string) func() string {
		return func() string {
			return fmt.Sprintf("do: cut_region, region: %s%s%s", region, pick("", "", ", lose: replies", ", lose: replies", ", lose: requests"), pick("", "", ", share: 0.3", ", share: 0.8"))
		}
	}
	series(30, 70, cut("north"))
	series(120, 40, cut("south"))
	series(60, 20, func() string {
		return fmt.Sprintf("do: reboot_devices, share: %s, region: %s", pick("0.2", "0.5", "1"), pick("north", "south", "east"))
	})
	series(90, 25, func() string {
		return fmt.Sprintf("do: %s, node: %s", pick("kill", "pause", "isolate"), pick("[0, 1, 2]", "[3, 4]", `"leader:north"`))
	})

	// Most changes of contract fall in a dip.
	var amendments []string
	for at := 0; random.IntN(4) > 0; at += 13 {
		at += random.IntN(60)
		if i := slices.IndexFunc(dips, func(start int) bool { return start >= at }); i >= 0 && random.IntN(4) > 0 {
			at = max(at, dips[i]-4+random.IntN(12))
		}
		block := []int{0, 0, 12, 20, 45}[random.IntN(5)]
		if at+block >= calmFrom {
			break
		}
		amendments = append(amendments, fmt.Sprintf("{at: %ds, for: %ds, mw: {north: %s, south: %s}%s}",
			at, block, pick("0.035", "0.05", "0.07"), pick("0.025", "0.04", "0.05"), pick("", "", "", ", product: static", ", product: droop")))
		at += block
	}

	return fmt.Sprintf(`
name: hand-over-%d
seed: %[1]d
duration: 190s
contract: {product: %s, lease: 12s, sustain: %s, cover_percent: %s}
regions: [{name: north, devices: 100, mw: 0.06}, {name: south, devices: 70, mw: 0.04}, {name: east, devices: 70, mw: 0.03}]
network: %s
frequency: {points: [%s]}
faults: [%s]
amendments: [%s]
`, seed, pick("static", "static", "droop"), pick("15m", "15m", "20s"), pick("25", "100"),
		pick("{}", "{rtt: 120ms, rtt_p99: 900ms, loss: 0.01}"), strings.Join(points, ", "), strings.Join(faults, ", "), strings.Join(amendments, ", "))
}
