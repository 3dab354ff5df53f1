package shard_test

import (
	"testing"
	"time"

	"prearm/internal/core/directive"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// K59. The planner takes loads as they come, so a share may be sold only if any order of them makes it.
func TestASmallRegionKeepsWhatItMaySellWithinTheTolerance(t *testing.T) {
	t.Parallel()
	for _, homes := range []int{5, 10, 20, 50} {
		for _, battery := range []unit.Watts{0, 200, 2500} {
			sold, offered := 0, unit.Watts(homes/5)*(13_000+2*battery)
			for share := unit.Watts(1000); share <= offered; share += max(500, offered/40) {
				w := newWorld(t, uint64(share), static, homes)
				r := w.regions[0]
				offering(r, battery, 100)
				w.reorder(r, func(o *directive.Assignment) { o.Share = share })
				w.run(time.Minute)
				if r.Summary().Pool.Fit(contract.Static, share) < share {
					continue
				}
				if sold++; w.inForce(r, plan.Full) < share.Percent(97) || w.inForce(r, plan.Full) > share.Percent(103) {
					t.Errorf("%d W of %d W are in force, from %v", w.inForce(r, plan.Full), share, r.Summary().Pool)
				}
			}
			if t.Logf("%d homes, batteries of %d W: %d sold", homes, battery, sold); sold == 0 {
				t.Errorf("%d homes with batteries of %d W may sell nothing", homes, battery)
			}
		}
	}
}
