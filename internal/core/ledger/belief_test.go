package ledger

import (
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
)

// Promise 5. A home whose load is off under an earlier product is cut off through a second dip, and responds
// under its new plan too. Afterwards it can state only the larger, older response (C263).
func TestAResponseThatBeganUnheardBeneathAnotherKeepsItsRoom(t *testing.T) {
	old, next := plan.Curve{Watts: 570}, plan.Curve{Watts: 183, Rules: plan.Rules{Manner: plan.Latch}}
	product := contract.Product{Rules: next.Rules}
	var l Ledger
	l.Allow(contract.Terms{Product: product, Lease: time.Minute, CheckIn: 10 * time.Second, Sustain: time.Minute})
	i := l.Open(checkin.Battery, 0)
	var held plan.Plan
	ask := func(q checkin.Request, grant plan.Curve) {
		q.Version, q.Curve, q.Left, q.Offer = held.Version, held.Curve, held.Lease, 1000
		held = plan.Plan{Version: held.Version + 1, Curve: grant, Lease: time.Minute}
		l.CheckIn(i, &q, 1000, func(*Account, *Totals) (plan.Plan, bool) { return held, false })
	}
	ask(checkin.Request{}, old)
	ask(checkin.Request{Holding: old}, next)
	ask(checkin.Request{Holding: old, Reports: make([]checkin.Report, 1)}, plan.Curve{})
	ask(checkin.Request{Holding: old}, plan.Curve{})
	if got := l.Needs(product); got != next.Watts {
		t.Errorf("while its load is off, the new product's ceiling counts %d W, want %d W", got, next.Watts)
	}
	if ask(checkin.Request{}, plan.Curve{}); l.Ceiling.Total != 0 {
		t.Errorf("once its load is back, the ceiling counts %d W", l.Ceiling.Total)
	}
}
