package ledger

import (
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A request can wait for any time, as in a paused node's socket. The ledger dates a claim to be responding by its arrival, so it
// would take a late one for false. Such a request is dropped instead. That is safe, since any request may be lost, and its
// device replaces it: at once if its plan does not cover the response that has ended, and otherwise when it is too old.

// Outdated reports whether a request states a dip or a response that was plausible when it was made, and is known to have ended since.
func (l *Ledger) Outdated(a *Account, q *checkin.Request) bool {
	if !q.Frozen && q.Holding.Watts == 0 {
		return false
	}
	made, known := a.madeBy(q)
	if !known || made >= l.Now.Slow {
		return false
	}
	gone := q.Holding.Watts > 0 && !a.inCeiling()
	switch excused := l.calmSince.Add(plan.ReleasedAfter + plan.RequestLife); {
	case q.Frozen && !shallow(q) && made <= l.released:
		return made <= excused && (excused < l.Now.Slow || gone)
	case gone:
		return true
	case q.Holding.Watts == 0:
		return false
	case made <= l.quiet:
		return made <= excused.Add(plan.ReturnWindow)
	default:
		rested := l.restedAt()
		return a.rests && a.onLine() && made <= rested && rested <= l.steady && rested.Add(plan.RequestLife) < l.Now.Slow
	}
}

// madeBy returns the latest that a request can have been made, on the slow clock, by what it says is left of a lease that we granted.
func (a *Account) madeBy(q *checkin.Request) (t unit.Instant, known bool) {
	g := &a.Held
	if q.Version != g.Version {
		g = &a.Sent
	}
	return g.ends.Add(-shortest(q.Left)), q.Version == g.Version && g.at != 0 && q.Left > 0 && q.Left <= g.Lease
}
