package fleet

import (
	"fmt"
	"testing"
	"time"

	"prearm/internal/sys/known"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Line 599. A hundred regions have each had four days of quarter-hours, which are as many sales as there may be.
func TestSalesThatHaveEndedBlockNoBooking(t *testing.T) {
	if known.Bug(t, "L3501", "book the later days later") {
		return
	}
	const quarters = 4 * 96
	sale := func(region string, n int) contract.ContinuousSale {
		return continuousSale(region, time.Duration(n)*plan.Quarter, time.Duration(n+1)*plan.Quarter, 1000+unit.Watts(n))
	}
	l := newLender(t)
	for i := range 100 * quarters {
		l.Config.Continuous = append(l.Config.Continuous, sale(fmt.Sprintf("r%03d", i/quarters), i%quarters))
	}
	next := sale("north", 2*quarters)
	l.now = next.From.Add(-time.Hour)
	l.books(next)
}
