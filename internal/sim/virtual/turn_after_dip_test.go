package virtual

import (
	"fmt"
	"slices"
	"testing"

	"prearm/internal/sys/depth"
)

// The share halves and the product changes just after a release, so the loads that are still off fill the new ceiling twice over.
func TestARegionTurnsToASmallerShareOfAnotherProductAsLoadsComeBack(t *testing.T) {
	depth.SkipUnlessLong(t)
	for _, product := range []string{"nordic-fcr-d-up-static", "nordic-ffr"} {
		t.Run(product, func(t *testing.T) {
			t.Parallel()
			o := play(t, parsed(t, fmt.Sprintf(`
name: turn-after-a-dip
duration: 90s
contract: {lease: 24s}
regions: [{name: east, devices: 1200, mw: 0.8}]
frequency: {points: [[0s, 50], [2s, 50], [2.5s, 49.75], [6s, 49.75], [6.5s, 50]]}
amendments: [{at: 12s, mw: {east: 0.4}, product: %s}]`, product)), crash)
			o.demandRecovery(t)
			// Until they are restored, loads that cannot last for the new product take up some of its room (promise 5).
			afterLease := slices.Min(o.Series.Regions[0].Deliverable[int(36/o.Series.StepS):])
			o.demand(t, o.Regions[0].DeliverableMin > 0.9 && afterLease >= 0.97*0.4, "a lease after the change it had %v MW: %+v", afterLease, o.Regions)
		})
	}
}
