package virtual

import (
	"fmt"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/sys/depth"
	"prearm/protocol/unit"
)

// The north is cut off, and its share is on loan when a dip begins. Its share is then halved. The south cannot
// be told of the release, so the plans that it was given in the dip must fit the new contract.
func TestPlansFitAContractThatShrinksBelowALoanInADip(t *testing.T) {
	depth.SkipUnlessLong(t)
	for name, text := range map[string]string{
		"droop": `
duration: 220s
contract: {product: droop, lease: 24s}
frequency: {points: [[0s, 50], [60s, 50], [61s, 49.5], [110s, 49.5], [111s, 50]]}
amendments: [{at: 65s, mw: {north: 0.03}}]
faults: [{at: 1s, do: cut_region, region: north, for: 160s}, {at: 110s, do: cut_region, region: south, for: 30s}]`,
		"the default contract": `
duration: 380s
frequency: {points: [[0s, 50], [160s, 50], [161s, 49.5], [200s, 49.5], [201s, 50]]}
amendments: [{at: 165s, mw: {north: 0.03}}]
faults: [{at: 1s, do: cut_region, region: north, for: 320s}, {at: 200s, do: cut_region, region: south, for: 95s}]`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, parsed(t, `
name: smaller-share-on-loan
regions: [{name: north, devices: 100, mw: 0.06}, {name: south, devices: 600, mw: 0.24}]`+text), crash).demandRecovery(t)
		})
	}
}

// The north is cut off, and has lent its share. That share shrinks in a dip, so a part of the loan is recalled. At
// the release the borrowers must neither keep their plans at the old size nor raise them into what is recalled.
func TestARecalledLoanIsNotSpentAtTheRelease(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	play(t, parsed(t, `
name: recalled-loan
duration: 110s
contract: {product: droop, lease: 12s, cover_percent: 100}
regions: [{name: north, devices: 100, mw: 0.06}, {name: south, devices: 110, mw: 0.04}, {name: east, devices: 90, mw: 0.03}]
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01}
frequency: {points: [[0s, 50], [47s, 50], [47.5s, 49.5], [62s, 49.5], [62.5s, 50]]}
faults: [{at: 10s, for: 64s, do: cut_region, region: north}]
amendments: [{at: 50s, mw: {north: 0.035}}]`), crash).demandRecovery(t)
}

// A smaller block begins just after the crossing, when the shard has heard of few responses. The region is cut off at the
// release, so each home keeps the one plan that it was given in the dip. Those plans must fit the block. There is no loan.
func TestPlansFitAContractThatShrinksEarlyInADip(t *testing.T) {
	depth.SkipUnlessLong(t)
	for name, begins := range map[string]string{"control: late in the dip": "45s", "early in the dip": "12s"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			from, err := time.ParseDuration(begins)
			must(t, err)
			release := from + 26*time.Second
			play(t, parsed(t, fmt.Sprintf(`
name: smaller-block-at-%s
duration: 240s
regions: [{name: north, devices: 300, mw: 0.18}]
frequency: {points: [[0s, 50], [10s, 50], [11s, 49.5], [%[2]v, 49.5], [%[3]v, 50]]}
amendments: [{at: %[1]s, mw: {north: 0.11}}]
faults: [{at: %[2]v, do: cut_region, region: north, for: 110s}]`, begins, release, release+time.Second)), crash).demandRecovery(t)
		})
	}
}

// The north has lent more than its new share, and the south responds with that loan. The south cannot be told of
// the release, so the plans that it was given in the dip must leave out what was recalled.
func TestALendersShareShrinksInADip(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	play(t, parsed(t, `
name: lender-shrinks
duration: 150s
contract: {product: droop, lease: 12s, cover_percent: 200}
regions: [{name: north, devices: 150, mw: 0.09}, {name: south, devices: 400, mw: 0.06}]
frequency: {points: [[0s, 50], [50s, 50], [51s, 49.5], [80s, 49.5], [81s, 50]]}
amendments: [{at: 52s, mw: {north: 0.045}}]
faults: [{at: 10s, do: cut_region, region: north, for: 90s}, {at: 80s, do: cut_region, region: south, for: 20s}]`), crash).demandRecovery(t)
}

// The same, but the lender's shard has no majority, and so recalls nothing. It sits on nodes 5 to 9.
// A block begins all the same. A change of contract is refused until the shard is back, and what is sold stays as it was.
func TestALendersShareShrinksWhileItCannotBeHeard(t *testing.T) {
	depth.SkipUnlessLong(t)
	for name, c := range map[string]struct {
		lasts string
		sold  unit.Watts
	}{"contract": {"", 150 * unit.Kilowatt}, "block": {"for: 10m, ", 105 * unit.Kilowatt}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var shown api.Capacity
			play(t, parsed(t, `
name: lender-shrinks-unheard-`+name+`
duration: 130s
cluster: {nodes: 11}
contract: {lease: 12s, cover_percent: 200}
regions: [{name: south, devices: 150, mw: 0.09}, {name: north, devices: 400, mw: 0.06}]
frequency: {points: [[0s, 50]]}
amendments: [{at: 60s, `+c.lasts+`mw: {south: 0.045}}]
faults: [{at: 10s, do: cut_region, region: south, for: 80s}, {at: 50s, do: kill, node: [5, 7, 9], for: 40s}]`), crash,
				at(49*time.Second), shows("a loan", func(fleet, _, _ api.Reserve) bool { return fleet.Borrowed > 60*unit.Kilowatt }),
				at(75*time.Second), readCapacity(&shown),
			).demandRecovery(t)
			if shown.Fleet.Share != c.sold || shown.Fleet.Armed > c.sold.Percent(105) {
				t.Errorf("a lease after the change, %d W are sold and %d W are armed, where %d W should be", shown.Fleet.Share, shown.Fleet.Armed, c.sold)
			}
		})
	}
}

// A block ends 18 s after a release, while many loads are still off.
func TestAShareThatShrinksWhileLoadsComeBackStaysWhole(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	o := play(t, parsed(t, `
name: shrink-as-loads-come-back
duration: 75s
contract: {lease: 12s}
regions: [{name: north, devices: 600, mw: 0.47}]
frequency: {points: [[0s, 50], [10s, 50], [10.5s, 49.6], [16s, 49.6], [16.5s, 50]]}
amendments: [{at: 35s, mw: {north: 0.28}}]`), crash)
	o.demandRecovery(t)
	o.demand(t, o.Counts, "the north could deliver only %v of its share", o.Regions[0].DeliverableMin)
}
