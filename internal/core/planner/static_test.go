package planner

import (
	"testing"

	"prearm/internal/core/ledger"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
)

// The plans are under the peak of the static responses, but over the line at the crossing, where the
// fleet's limit has no allowance for that peak. So the shard would have to keep its loan.
func TestAPlanWaitsAtTheFootSoThatALoanCanGoBack(t *testing.T) {
	line := plan.Curve{Watts: 5_000, Shape: plan.Line}
	var others ledger.Totals
	others.Ceiling.Steps[0], others.Ceiling.Line, others.Ceiling.Total = 60_000, 38_000, 98_000
	d := decision{a: &ledger.Account{}, others: &others, Budget: Budget{
		Product: contract.Droop, Target: 100_000, Limit: 100_000, Crossing: 26,
		Static: StaticLoads{Peak: 105_000, StillOff: 60_000},
	}}
	if got := d.besideStaticLoads(line); got != line {
		t.Errorf("with no loan to return, the plan became %+v", got)
	}
	d.Limit = 110_000
	if got := d.besideStaticLoads(line); got != foot.WithWatts(line.Watts) {
		t.Errorf("with a loan to return, the plan became %+v", got)
	}
}
