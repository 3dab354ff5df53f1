package ledger

import (
	"time"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// An Overdraft is room above a ceiling, which is there only for a while. The zero value is none.
//
// Nobody can cut a plan in a region that is cut off, and a dip can keep the loads beside it off for any time. So a plan that
// is granted above the ceiling ends when the room does. All that is left then was under the ceiling at the last whole lease (promise 5).
type Overdraft struct {
	// Ceiling is the most that may be in force once the room has gone, and Lasts how soon that is.
	Ceiling unit.Watts
	Lasts   time.Duration
}

// Lease returns the longest lease that a plan may have, beside the totals of all the other accounts.
func (o Overdraft) Lease(a *Account, others *Totals, p plan.Plan) time.Duration {
	own := max(a.Reach(p.Curve).Watts, a.Reach(a.responses()).Watts)
	if o.Lasts <= 0 || p.Curve.Watts == 0 || others.Ceiling.Total+own <= o.Ceiling {
		return p.Lease
	}
	return min(p.Lease, o.Lasts.Truncate(time.Millisecond))
}
