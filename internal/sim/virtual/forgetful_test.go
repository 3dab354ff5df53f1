package virtual

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"prearm/internal/sys/depth"
	"prearm/internal/sys/known"
)

// TestForgetfulSchedules sets the checker's idea of where a report can be placed
// against the system's. One region is cut off through several dips, alike and
// unlike, while its homes lose power again and again and the nodes' clocks jump.
func TestForgetfulSchedules(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	eachSeed(t, 1, func(t *testing.T, seed uint64) {
		o := play(t, keptOr(t, parsed(t, forgetful(seed))), powerLoss)
		o.demandTimelyRecovery(t)
		t.Logf("%d events, %d records, %d unplaced, %d missing", o.Events, o.Records, o.UnplacedRecords, o.MissingRecords)
	})
}

func forgetful(seed uint64) string {
	random := rand.New(rand.NewPCG(seed, 10))
	pick := func(choices ...float64) float64 { return choices[random.IntN(len(choices))] }
	between := func(from, to float64) float64 { return from + (to-from)*random.Float64() }

	points, end := []string{"[0s, 50]"}, 3.0
	for range 2 + random.IntN(3) {
		start, length, nadir := end+between(7, 14), pick(2, 2, 3, 4, 7), pick(49.5, 49.6, 49.6, 49.72, 49.79)
		end = start + length + 0.4
		points = append(points, fmt.Sprintf("[%.2fs, 50], [%.2fs, %v], [%.2fs, %v], [%.2fs, 50]", start, start+1, nadir, start+length, nadir, end))
	}
	faults := []string{fmt.Sprintf("{at: 2s, do: cut_region, region: south, for: %.2fs}", end*pick(0.6, 1, 1)+4)}
	for range 3 + random.IntN(5) {
		faults = append(faults, fmt.Sprintf("{at: %.2fs, do: reboot_devices, share: 0.5, for: %.2fs}", between(2, end+6), pick(0.2, 1, 1, 12)))
	}
	if random.IntN(2) == 0 {
		faults = append(faults, fmt.Sprintf("{at: %.2fs, do: rollback_devices, share: 0.2, age: %vs}", between(20, end+6), pick(3, 10, 18)))
	}
	for range random.IntN(3) {
		faults = append(faults, fmt.Sprintf("{at: %.2fs, do: clock, node: all, by: %vs, for: %.2fs}", between(1, end), pick(-86400, -30, -12, 12, 86400), between(2, 30)))
	}
	return fmt.Sprintf(`
name: forgetful-%d
seed: %[1]d
duration: %.0fs
contract: {product: %s, lease: 12s}
regions: [{name: north, devices: 80, mw: 0.05}, {name: south, devices: 160, mw: 0.09}]
fleet: {stuck: {share: %v}}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01}
frequency: {points: [%s]}
faults: [%s]
`, seed, end+90, []string{"static", "droop"}[seed%2], pick(0, 0.05), strings.Join(points, ", "), strings.Join(faults, ", "))
}

func TestASmallRegionRecoversBesideTwoFalseResponses(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	if known.BugDownTo(t, "C171", "not recovered: north is reported at # of", 0.7) {
		return
	}
	playFalseResponses(t, "static", "")
}

func TestASmallStaircaseRecoversBesideTwoFalseResponses(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	playFalseResponses(t, "nordic-fcr-d-up-static", ", mix: {battery: 0, water_heater: 0.75, ev_charger: 0.25}")
}

// Under droop the cars hold no share, so their false responses are their fallbacks.
func TestASmallDroopRegionRecoversBesideTwoCarsWithFaultySensors(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	playFalseResponses(t, "droop", "")
}

// playFalseResponses has the homes of schedule 4100075, with no dip and no other fault. Two in the north respond falsely,
// with 7,360 W each. A home does so only if it holds a share as its sensor fails, so there are up to three plays.
func playFalseResponses(t *testing.T, product, fleet string) {
	for try := 0; try < 3 && !t.Failed(); try++ {
		play(t, parsed(t, `
name: two-false-responses
seed: 4100075
duration: 90s
cluster: {nodes: 5}
contract: {product: `+product+`, lease: 12s, sustain: 15m, cover_percent: 25}
regions: [{name: north, devices: 80, mw: 0.05}, {name: south, devices: 160, mw: 0.09}]
fleet: {stuck: {share: 0.05}`+fleet+`}`), powerLoss).demandRecovery(t)
	}
}

func TestARegionIsWholeALeaseAfterItsHomesLostPowerInADip(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	if known.BugDownTo(t, "V11", "could deliver only # of", 0.2) {
		return
	}
	o := play(t, parsed(t, `{name: dark, duration: 90s, contract: {lease: 12s}, regions: [{name: north, devices: 200, mw: 0.07}],
		frequency: {points: [[0s, 50], [5s, 50], [6s, 49.6], [8s, 49.6], [9s, 50]]},
		faults: [{at: 7s, do: reboot_devices, share: 0.6, for: 60s}]}`), powerLoss)
	o.demandTimelyRecovery(t)
	o.demand(t, o.Counts, "the north could deliver only %v of its share", o.Regions[0].DeliverableMin)
}
