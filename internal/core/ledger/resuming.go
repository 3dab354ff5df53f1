package ledger

import (
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A car has to agree to charge again, so it goes on giving power after its response has ended. In a dip, a home that
// took its room at once would give that power too (promise 5).

// resumeTime is how long a charger's response keeps its room, once we hear that it has ended in a dip.
const resumeTime = 3 * time.Second

// resuming returns the response that a charger may still be giving, though its request states none, and when that ended.
func (l *Ledger) resuming(a *Account, q *checkin.Request, holding plan.Curve) (plan.Curve, unit.Instant) {
	switch {
	case a.kind != checkin.EVCharger, holding.Watts > 0, !q.Frozen, !a.inCeiling(), a.FalseResponse:
	case a.resumes() && !l.resumed(a):
		return a.unstated, a.holdingAt
	case a.Holding.Watts > 0 && !a.presumedOver:
		return a.responses(), l.Now.Slow
	}
	return plan.Curve{}, 0
}

func (a *Account) resumes() bool { return a.Holding.Watts == 0 && a.unstated.Watts > 0 }

func (a *Account) resumesBy() unit.Instant { return a.holdingAt.Add(resumeTime) }

func (l *Ledger) resumed(a *Account) bool { return a.resumes() && a.resumesBy() <= l.Now.Slow }
