package ledger

import (
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// A stolen node can grant plans that no ledger sees, and can give up a home's true
// plan in the home's name. So once it is shut out, each account gets a doubt: the
// most that the home may have in force beside what the ledger counts. The doubt
// starts at the home's rating, falls to what the home then says it holds, and ends
// when that is gone. No share is raised into the room that doubts take (promise 5).

// forgedRequestTimeout is how long after a stolen node is shut out a request under a stolen key may
// still reach the shard, from a node's queue. Until then no request lowers a doubt.
const forgedRequestTimeout = 2 * time.Second

// doubts holds the times, on the slow clock, that all of a ledger's doubts share.
type doubts struct {
	// trustFrom is when requests are surely the homes' own again.
	trustFrom unit.Instant
	// until is when every home that can reach the cluster has left the stolen node.
	until unit.Instant
}

// NoteTheft empties the floor and doubts every account up to its rating.
// Homes that can reach the cluster will have done so within returnTimeout.
func (l *Ledger) NoteTheft(returnTimeout time.Duration, rating func(position int) unit.Watts) {
	l.doubts = doubts{
		trustFrom: l.Now.Slow.Add(forgedRequestTimeout),
		until:     l.Now.Slow.Add(returnTimeout),
	}
	for i := range l.accounts {
		a := &l.accounts[i]
		l.add(a, -1)
		a.sureUntil = 0
		a.doubt = int32(rating(i))
		l.add(a, +1)
		l.schedule(a)
	}
}

// lowerDoubt cuts a doubt to the plan and the response that a request claims and
// the ledger did not believe. It never rises, so a liar gains at most its rating (promise 8).
func (a *Account) lowerDoubt(q *checkin.Request) {
	var unbelieved unit.Watts
	if q.Curve != a.Held.Curve {
		unbelieved = q.Curve.Watts
	}
	if q.Holding != a.Holding {
		unbelieved = max(unbelieved, q.Holding.Watts)
	}
	a.doubt = min(a.doubt, int32(unbelieved))
}

// doubtExpired reports whether the home's time to return is over, and so is any response
// that began by then. Neither a silent home nor a liar keeps a doubt for longer.
func (l *Ledger) doubtExpired(a *Account) bool {
	return a.doubt > 0 && l.Over(l.doubts.until)
}

// roomBesideDoubts reduces the room for a grant by the other accounts' doubts.
// A grant of no more than the home may already have in force adds nothing, and stays allowed.
func (t *Totals) roomBesideDoubts(a *Account, room unit.Watts) unit.Watts {
	inForce := max(a.Ceiling().Watts, unit.Watts(a.doubt))
	return min(room, max(room-t.Doubted, inForce))
}
