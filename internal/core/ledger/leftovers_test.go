package ledger

import (
	"testing"

	"prearm/protocol/contract"
	"prearm/protocol/plan"
)

// The load is off by a step at a sixth of one product's line, and has since taken a plan of another. A third is now sold (C1810).
func TestAStepKeepsItsSlopeBesideAPlanOfAnotherEarlierProduct(t *testing.T) {
	held := Grant{Plan: plan.Plan{Curve: plan.Curve{Watts: 2000, Rules: contract.NordicFFR.GrantedRules()}}}
	off := plan.Curve{Watts: 2000, Level: plan.Deepest / 6, Rules: contract.StaticFCRDUp.GrantedRules()}
	var l Ledger
	l.count(&Account{state: leased, Switched: true, Held: held, Sent: held, Holding: off}, 1)
	if got := l.LargestLeftover(contract.Static); got != 12_000 {
		t.Errorf("a line of %d W is said to cover it, want 12000 W", got)
	}
}
