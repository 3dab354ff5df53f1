package planner

import (
	"testing"

	"prearm/internal/core/ledger"
	"prearm/internal/sys/known"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
)

// Line 15. Two cars that are off have no share, and hold a recalled loan. Each is 9% of the borrower's share.
func TestALenderWaitsForNoLargeLoadOfItsBorrower(t *testing.T) {
	if known.Bug(t, "C321", "so the lender waits") {
		return
	}
	const draw = 9_000
	b := Budget{Product: contract.Static, Target: 100_000, Limit: 112_000, Over: true}
	others := static(96_000, 96_000+2*draw)
	others.UnplannedResponses, others.LeftOut, others.LoadsLeftOut = 2*draw, 2*draw, 2
	battery := ledger.Account{Offer: 5_000}
	battery.Held.Curve.Watts = 5_000
	kept, _ := Decide(&battery, others, b, 0, 0)

	others = static(96_000+kept.Watts, 96_000+kept.Watts+draw)
	others.Leased = others.Planned
	car := ledger.Account{Switched: true, Offer: draw, Holding: plan.Curve{Watts: draw}}
	if got, _ := Decide(&car, others, b, 0, 0); got.Watts == 0 {
		t.Errorf("a battery keeps %d W and the car gets no share, so the lender waits", kept.Watts)
	}
}

// V5601. A car that is too slow for droop waits until its region is covered. Its own step fills the line, so no battery can be raised.
func TestALoadThatWaitsToHandOverLeavesRoomToCoverItsRegion(t *testing.T) {
	rest := ledger.Sum{Total: 22_808, Line: 20_808}
	rest.Steps[23] = 2_000
	others := ledger.Totals{Planned: rest, Floor: rest, Leased: rest, Ceiling: rest, Offered: 80_000, Fillable: 80_000}
	others.ByShape[plan.Line] = rest
	car := ledger.Account{Switched: true, Offer: 7_360}
	car.Held.Curve = plan.Curve{Watts: 7_360, Level: 18}
	b := Budget{Product: contract.Droop, Target: 31_500, Limit: 31_500}

	got, _ := HandOver(&car, &others, b)
	rest.Steps[got.Level] += got.Watts
	rest.Total += got.Watts
	if most := rest.Total + b.ceiling() - rest.Needs(b.Product); most < b.Target.Percent(coveredAt) {
		t.Errorf("beside its step at level %d the plans can come to only %d W, so it waits for ever", got.Level, most)
	}
}
