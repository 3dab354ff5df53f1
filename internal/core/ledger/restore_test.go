package ledger

import (
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
)

func TestASlotCountsForAsLongAsItsResponseMayRun(t *testing.T) {
	var l Ledger
	l.Now.Fast, l.Now.Slow = 1, 1
	a := l.Account(l.Open(checkin.Battery, 0))
	share := plan.Curve{Watts: 1000}
	checkIn := func(holds plan.Version, holding plan.Curve, granted plan.Slot) plan.Slot {
		q := checkin.Request{Offer: 1000, Version: holds, Holding: holding}
		if holds > 0 {
			q.Curve, q.Left = share, time.Minute
		}
		l.CheckIn(0, &q, 3000, func(*Account, *Totals) (plan.Plan, bool) {
			return plan.Plan{Version: holds + 1, Curve: share, Lease: 2 * time.Minute, Restore: granted}, false
		})
		return a.RestoredBy()
	}
	checkIn(0, plan.Curve{}, 100)
	if got := checkIn(1, plan.Curve{}, 5); got != 100 {
		t.Errorf("it may still hold the plan of slot 100, and is counted until slot %d", got)
	}
	if got := checkIn(2, share, 5); got != 100 {
		t.Errorf("its response may have begun in slot 100, and is counted until slot %d", got)
	}
	if got := checkIn(3, plan.Curve{}, 5); got != 5 {
		t.Errorf("only plans of slot 5 are left, and it is counted until slot %d", got)
	}
}
