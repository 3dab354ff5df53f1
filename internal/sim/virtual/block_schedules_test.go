package virtual

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"prearm/internal/sys/depth"
)

// TestBlockSchedules changes the contract where the other families do not: beside a wrong clock, while the fleet
// group is away, and back again within a lease. Each has a dip near the change, and half of them a cut.
func TestBlockSchedules(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	eachSeed(t, 1, func(t *testing.T, seed uint64) {
		o := play(t, keptOr(t, parsed(t, blockSchedule(seed))), powerLoss)
		o.demandTimelyRecovery(t)
		t.Logf("at most %v of the contract was in force, and at least %v deliverable", o.InForceMax, o.Fleet.DeliverableMin)
	})
}

func blockSchedule(seed uint64) string {
	const lease = 12 // seconds, like every time here
	random := rand.New(rand.NewPCG(seed, 12))
	pick := func(from ...string) string { return from[random.IntN(len(from))] }

	from, length := 20+random.IntN(40), lease+random.IntN(25)
	product, other := "static", "droop"
	if random.IntN(3) == 0 {
		product, other = other, product
	}
	change := fmt.Sprintf("at: %ds, mw: {north: %s, south: %s}", from, pick("0.035", "0.06", "0.07"), pick("0.025", "0.04", "0.05"))
	amendments := fmt.Sprintf("{%s, for: %ds, product: %s}", change, length, pick(product, product, other))
	// The fault covers the block's start, its end, or both.
	edge := from + length*random.IntN(2)
	struck := edge - 1 - random.IntN(15)
	fault := fmt.Sprintf("at: %ds, for: %ds", struck, edge-struck+1+random.IntN(35))

	nodes := 5
	var faults []string
	switch seed % 3 {
	case 0:
		// The nodes or the meter are wrong, but not both: nothing could tell if they were wrong alike.
		wrong := pick("clock, node: all", "clock, node: all", "clock, node: [0, 1, 2]", "meter")
		faults = append(faults, fmt.Sprintf("{%s, do: %s, by: %s}", fault, wrong, pick("20s", "-20s", "40s", "-40s", "1h", "-1h")))
	case 1:
		nodes = 10 // the fleet group sits on the first five
		faults = append(faults, fmt.Sprintf("{%s, do: %s, node: [0, 1, 2]}", fault, pick("kill", "pause", "isolate")))
	case 2:
		amendments = fmt.Sprintf("{%s, product: %s}, {at: %ds, mw: {north: 0.06, south: 0.04}, product: %s}", change, other, from+1+random.IntN(lease-1), product)
		edge = from
	}
	if random.IntN(2) == 0 {
		faults = append(faults, fmt.Sprintf("{at: %ds, for: %ds, do: cut_region, region: %s}", max(1, edge-random.IntN(30)), 5+random.IntN(30), pick("north", "south")))
	}
	dip := edge - 15 + random.IntN(25)

	return fmt.Sprintf(`
name: block-%d
seed: %[1]d
duration: %ds
cluster: {nodes: %d}
contract: {product: %s, lease: %ds, cover_percent: %s}
regions: [{name: north, devices: 100, mw: 0.06}, {name: south, devices: 70, mw: 0.04}]
network: %s
frequency: {points: [[0s, 50], [%ds, 50], [%[8]d.5s, %s], [%ds, %[9]s], [%[10]d.5s, 50]]}
faults: [%s]
amendments: [%s]
`, seed, max(from+length, edge+35)+65, nodes, product, lease, pick("25", "100"), pick("{}", "{rtt: 120ms, rtt_p99: 900ms, loss: 0.01}"),
		dip, pick("49.5", "49.6", "49.75"), dip+3+random.IntN(18), strings.Join(faults, ", "), amendments)
}
