package ledger

import (
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// ClampRequest limits what a device says to what its equipment could do, and
// reports whether it offered more.
func ClampRequest(q *checkin.Request, rating unit.Watts) (clamped bool) {
	if q.Left == 0 && q.Curve.Watts == 0 || q.Version == 0 { // a plan with watts may have under a millisecond left
		q.Curve = plan.Curve{}
		q.Left = 0
	}
	clamped = q.Offer > rating
	q.Offer = min(q.Offer, rating)
	q.Curve.Watts = min(q.Curve.Watts, rating)
	q.Holding.Watts = min(q.Holding.Watts, rating)
	return clamped
}
