package virtual

import (
	"fmt"
	"testing"

	"prearm/internal/sys/depth"
)

func TestASmallFleetsLoadComesBackNoFasterThanPromised(t *testing.T) {
	depth.SkipUnlessLong(t)
	for seed := 1; seed <= 6; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			o := play(t, parsed(t, fmt.Sprintf(`
name: few-come-back-slowly
seed: %d
duration: 100s
contract: {slow_restore: true}
regions: [{name: north, devices: 400, mw: 0.3}]
frequency: {points: [[0s, 50], [4s, 50], [5s, 49.6], [10s, 49.6], [10.4s, 50]]}`, seed)), crash)
			o.demandRecovery(t)
			o.demand(t, o.RestoreRateMax <= 0.025, "load came back at %v of the contract a second", o.RestoreRateMax)
			t.Logf("restore rate %v", o.RestoreRateMax)
		})
	}
}

// Promise 5. The south's leases end in the cut, while its load is still off.
func TestNoShareIsLentWhileItsLoadComesBackSlowly(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	o := play(t, parsed(t, `
name: slowly-in-a-cut
duration: 230s
contract: {slow_restore: true, lease: 24s, cover_percent: 100}
regions: [{name: north, devices: 500, mw: 0.2}, {name: south, devices: 300, mw: 0.2}]
frequency: {points: [[0s, 50], [84s, 50], [85s, 49.6], [90s, 49.6], [90.4s, 50]]}
faults: [{at: 83s, do: cut_region, region: south, for: 110s}]`), crash)
	o.demandRecovery(t)
	o.demand(t, o.Regions[0].BorrowedMax > 0.5, "nobody covered for the south")
}
