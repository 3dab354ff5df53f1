package ledger

import (
	"testing"

	"prearm/protocol/contract"
	"prearm/protocol/plan"
)

// A silent home's false response is on the line, but is counted at the foot. A steep step leaves room there (C264).
func TestNoBatteryIsRaisedIntoAFlattenedLine(t *testing.T) {
	line, step := plan.Curve{Shape: plan.Line, Watts: 2000}, plan.Curve{Level: plan.Deepest / 2, Watts: 3000}
	stuck := Account{state: expired, FalseResponse: true, Holding: line}
	stuck.keepResponseOnly()
	var totals Totals
	totals.include(&stuck, 1)
	totals.include(&Account{state: leased, Held: Grant{Plan: plan.Plan{Curve: step}}}, 1)

	var inForce Sum
	for _, c := range []plan.Curve{line, step, line.WithWatts(totals.Room(&Account{}, line, contract.Droop, 10_000, 10_000))} {
		inForce.add(c, 1)
	}
	if needs := inForce.Needs(contract.Droop); needs != 10_000 {
		t.Errorf("once the room is filled they need a line of %d W, want 10000", needs)
	}
}
