package ledger

import (
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// A stolen node can grant plans that no ledger sees, and can give up a home's true
// plan in the home's name. So once it is shut out, each account allows for hidden power: the
// most that the home may have in force beside what the ledger counts. That
// starts at the home's rating, falls to what the home then says it holds, and ends
// when that is gone. No share is raised into the room that hidden power takes (promise 5).

// forgedRequestTimeout is how long after a stolen node is shut out a request under a stolen key may
// still reach the shard, from a node's queue. Until then no request lowers hidden power.
const forgedRequestTimeout = 2 * time.Second

// A theft is the times, on the slow clock, that follow the shutting out of a stolen node.
type theft struct {
	// trustFrom is when requests are surely the homes' own again.
	trustFrom unit.Instant
	// until is when every home whose packets reach the cluster has left the stolen node.
	until unit.Instant
	// plansEnd is when the longest plan has ended that a home could take by then.
	plansEnd unit.Instant
}

// NoteTheft empties the floor and allows each account hidden power up to its rating.
// Homes that can reach the cluster will have done so within returnTimeout. No home takes a plan longer than lease.
func (l *Ledger) NoteTheft(returnTimeout, lease time.Duration, rating func(position int) unit.Watts) {
	l.theft = theft{
		trustFrom: l.Now.Slow.Add(forgedRequestTimeout),
		until:     l.Now.Slow.Add(returnTimeout),
		plansEnd:  l.Now.Slow.Add(returnTimeout + longestTrue(lease)),
	}
	for i := range l.accounts {
		a := l.takeOut(i)
		a.sureUntil = 0
		a.hidden, a.hiddenOff = int32(rating(i)), false
		a.captive, a.notBack = a.hidden > 0, a.hidden > 0
		l.putBack(a)
		l.schedule(a)
	}
}

// lowerHidden cuts hidden power to the plan and the response that a request claims and
// the ledger did not believe. It never rises, so a liar gains at most its rating (promise 8).
func (a *Account) lowerHidden(q *checkin.Request) {
	var unbelieved unit.Watts
	if q.Curve != a.Held.Curve {
		unbelieved = q.Curve.Watts
	}
	if q.Holding != a.Holding {
		unbelieved = max(unbelieved, q.Holding.Watts)
	}
	a.hidden = min(a.hidden, int32(unbelieved))
	a.hiddenOff = q.Holding != a.Holding && q.Holding.Watts > 0
}

// hearCaptive frees a home whose request shows that it holds no plan of the thief's that outlasts the time to return.
func (l *Ledger) hearCaptive(a *Account, q *checkin.Request) {
	if a.captive && l.Now.Slow >= l.theft.trustFrom {
		a.captive = a.hidden > 0 && q.Curve != a.Held.Curve && l.Now.Slow.Add(longestTrue(q.Left)) > l.theft.until
		a.notBack = a.captive
	}
}

// hiddenUntil returns the latest that a response can begin under the thief's plan.
func (l *Ledger) hiddenUntil(a *Account) unit.Instant {
	if a.captive {
		return l.theft.plansEnd
	}
	return l.theft.until
}

// HiddenAndLeftOut reports whether a switched load is still off under a stolen node's plan, and could take a share but has none.
// That share, with its headroom, would add nothing to what may be in force.
func (a *Account) HiddenAndLeftOut() bool {
	return a.hiddenOff && a.Switched && a.Offer > 0 && unit.Watts(a.hidden) >= a.Offer+a.Headroom(a.Offer) &&
		a.asked().Watts == 0 && !a.Frozen && !a.overdue
}

// Hides reports whether the device may have more in force than the ledger counts.
func (a *Account) Hides() bool { return a.hidden > 0 }

// hiddenExpired reports whether the thief's plan is over, and so is any response
// that began under it. Neither a silent home nor a liar keeps hidden power for longer.
func (l *Ledger) hiddenExpired(a *Account) bool {
	return a.hidden > 0 && l.Over(l.hiddenUntil(a))
}

// roomBesideHidden reduces the room for a grant by the other accounts' hidden power.
// A grant of no more than the home may already have in force adds nothing, and stays allowed.
func (t *Totals) roomBesideHidden(a *Account, room unit.Watts) unit.Watts {
	inForce := max(a.Ceiling().Watts, unit.Watts(a.hidden))
	return min(room, max(room-t.Hidden, inForce))
}
