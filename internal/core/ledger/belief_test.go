package ledger

import (
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Promise 5. A home whose load is off under an earlier product is cut off through a second dip, and responds
// under its new plan too. Afterwards it can state only the larger, older response (C263).
func TestAResponseThatBeganUnheardBeneathAnotherKeepsItsRoom(t *testing.T) {
	old, next := plan.Curve{Watts: 570}, plan.Curve{Watts: 183, Rules: plan.Rules{Manner: plan.Latch}}
	product := contract.Product{Rules: next.Rules}
	l, ask := oneBattery(product)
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

// After an outage a home sends its report many times, and is granted a new product's plan meanwhile.
func TestAReportThatIsSentAgainIsNoSignOfAnotherDip(t *testing.T) {
	old, next := plan.Curve{Watts: 570}, plan.Curve{Watts: 183, Rules: plan.Rules{Manner: plan.Latch}}
	product := contract.Product{Rules: next.Rules}
	for second, want := range map[checkin.ReportNumber]unit.Watts{1: 0, 2: next.Watts} {
		l, ask := oneBattery(product)
		ask(checkin.Request{}, old)
		ask(checkin.Request{Holding: old, Frozen: true}, next)
		ask(checkin.Request{Holding: old, Reports: []checkin.Report{{Number: 1}}}, next)
		ask(checkin.Request{Holding: old, Reports: []checkin.Report{{Number: second}}}, plan.Curve{})
		ask(checkin.Request{Holding: old}, plan.Curve{})
		if got := l.Needs(product); got != want {
			t.Errorf("after reports 1 and %d, the new product's ceiling counts %d W, want %d W", second, got, want)
		}
	}
}

// Promise 5. A request rounds what is left of a lease down, and a response can still begin in the rest.
func TestAPlanWithUnderAMillisecondLeftKeepsItsRoom(t *testing.T) {
	var l Ledger
	l.Allow(contract.Terms{Lease: time.Minute, CheckIn: 10 * time.Second, Sustain: time.Minute})
	i, granted := l.Open(checkin.Battery, 0), plan.Plan{Version: 1, Curve: plan.Curve{Watts: 570}, Lease: time.Minute}
	l.CheckIn(i, &checkin.Request{Offer: 1000}, 1000, func(*Account, *Totals) (plan.Plan, bool) { return granted, false })
	l.CheckIn(i, &checkin.Request{Offer: 1000, Version: 1, Curve: granted.Curve}, 1000, func(*Account, *Totals) (plan.Plan, bool) { return plan.Plan{}, false })
	if l.Ceiling.Total != granted.Curve.Watts || l.Floor.Total != 0 {
		t.Errorf("the ceiling counts %d W, and the floor %d W", l.Ceiling.Total, l.Floor.Total)
	}
}

// oneBattery returns a ledger, and a function with which its one home checks in and is granted a curve.
func oneBattery(product contract.Product) (*Ledger, func(checkin.Request, plan.Curve)) {
	var l Ledger
	l.Allow(contract.Terms{Product: product, Lease: time.Minute, CheckIn: 10 * time.Second, Sustain: time.Minute})
	i := l.Open(checkin.Battery, 0)
	var held plan.Plan
	return &l, func(q checkin.Request, grant plan.Curve) {
		q.Version, q.Curve, q.Left, q.Offer = held.Version, held.Curve, held.Lease, 1000
		held = plan.Plan{Version: held.Version + 1, Curve: grant, Lease: time.Minute}
		l.CheckIn(i, &q, 1000, func(*Account, *Totals) (plan.Plan, bool) { return held, false })
	}
}
