package virtual

import (
	"testing"

	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
)

func TestOnlyItsOwnGroupCoversForARegionThatIsCutOff(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s, err := scenario.Load("../../../scenarios/small/groups.yaml")
	must(t, err)
	o := play(t, s.Scaled(0.4), powerLoss)
	o.demandRecovery(t)
	o.demand(t, o.Counts, "a region's deliverable power fell under 97%% of its share")
	o.demand(t, o.Regions[0].BorrowedMax == 0 && o.Regions[1].BorrowedMax > 0.125, "the north borrowed %v of its share, and the south %v", o.Regions[0].BorrowedMax, o.Regions[1].BorrowedMax)
}
