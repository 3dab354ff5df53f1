package ledger

import (
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A ledger that has forgotten its grants cannot tell how much room its shard has. But the plans that its homes state
// were in force all together, so it may pass their watts from one home to another: no dip then gets more than if each had
// been renewed for good (promise 5). A plan counts once its home has taken the next, since the request that stated it may be a replay.
// Each home counts once, so a liar adds its rating at most (promise 8).

// relearnt is by a product's shape. Under a line only batteries count, since a step may be deeper than what would replace it.
type relearnt [plan.Line + 1]unit.Watts

// include adds an account's ceiling, which is what it uses of those watts.
func (r *relearnt) include(a *Account, watts unit.Watts) {
	if a.unrenewed {
		return
	}
	if r[plan.Step] += watts; !a.Switched {
		r[plan.Line] += watts
	}
}

// noteRenewal counts the plan that a home stated, as it acknowledges the first to follow that since [Ledger.Forget].
func (l *Ledger) noteRenewal(a *Account) {
	if !a.unrenewed || a.outOfDate || a.state != leased {
		return
	}
	a.unrenewed = false
	if c := a.Reach(a.Held.Curve); c.Rules == l.rules && c.Level == 0 && a.hidden == 0 && (c.Shape == plan.Step || !a.Switched) {
		l.renewed[c.Shape] += c.Watts
	}
}

// Vacated returns the most that an account may count for while the shard relearns. These totals leave the account out.
func (t *Totals) Vacated(a *Account, product contract.Product) unit.Watts {
	if a.unrenewed || t.Hidden > 0 || product.Shape == plan.Line && a.Switched {
		return 0
	}
	return t.renewed[product.Shape] - t.reused[product.Shape]
}
