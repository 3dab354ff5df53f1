package planner

import (
	"prearm/internal/core/ledger"
	"prearm/protocol/plan"
)

// Turn returns as much of a device's share as there is room for in the present product. Unlike [Decide] it cuts none
// for being over the target, which is low only while another region holds the rest of that product.
func Turn(a *ledger.Account, others *ledger.Totals, b Budget) plan.Curve {
	b.headroom = others.Headroom + a.Headroom(a.Offer)
	d := decision{a: a, others: others, Budget: b}
	want := a.Gives(a.Held.Curve).Watts
	if a.Switched && want > 0 {
		want = a.Offer
	}
	return d.fit(want)
}
