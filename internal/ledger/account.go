package ledger

import (
	"time"

	"prearm/internal/checkin"
	"prearm/internal/plan"
	"prearm/internal/unit"
)

// An Account is what the ledger knows of one device's plans. Two are enough: a
// device takes only the reply to its newest request, so each request settles
// the fate of the grant before it.
type Account struct {
	Switched bool
	Fallback unit.Watts

	Offer unit.Watts
	// Held is the plan that the device last acknowledged, and Sent the newest
	// that it may have taken. They are equal when no grant is outstanding.
	Held, Sent Grant
	// Holding is a response still running, which may be under an older plan.
	Holding plan.Curve
	Frozen  bool
	// Recalled says that the device has been asked to come back soon.
	Recalled bool

	// sureUntil, on the fast hand, is the earliest that Held or Sent could
	// expire. It is zero once the account has left the floor.
	sureUntil unit.Instant
	// expires, on the slow hand, is the latest that either could.
	expires unit.Instant
	state   state
}

// A Grant is a plan, and when it was first sent.
type Grant struct {
	plan.Plan
	at unit.Instant // on the fast hand; zero if this ledger did not send it
}

type state uint8

const (
	absent state = iota // counts for nothing
	leased              // may hold a valid plan
	silent              // its lease is over, but a response may have outlived it
)

// Sure reports whether the device surely holds a valid plan.
func (a *Account) Sure() bool { return a.sureUntil != 0 }

// Floor returns what the device surely owes and can deliver.
func (a *Account) Floor() plan.Curve {
	if !a.Sure() {
		return plan.Curve{}
	}
	c := least(a.Held.Curve, a.Sent.Curve)
	return c.WithWatts(min(c.Watts, a.Offer))
}

// Ceiling returns the most that the device might respond with.
func (a *Account) Ceiling() plan.Curve {
	if a.state == absent {
		return plan.Curve{}
	}
	return most(most(a.Held.Curve, a.Sent.Curve), a.Holding)
}

// hear takes in a request, which was made no later than now.
func (a *Account) hear(q *checkin.Request, now *Clock, longest time.Duration) {
	// A request can arrive after the plan that it names has left the ceiling,
	// and its room has gone to another. So it may claim no more than is counted.
	counted := a.Ceiling()
	curve, holding := least(q.Curve, counted), least(q.Holding, counted)
	switch q.Version {
	case a.Held.Version:
	case a.Sent.Version:
		a.Held, a.sureUntil = a.Sent, 0
	default: // granted after the backup that this ledger came from
		a.Held, a.sureUntil = Grant{Plan: plan.Plan{Version: q.Version}}, 0
		curve, holding = q.Curve, q.Holding
	}
	if q.Left == 0 || curve != a.Held.Curve {
		a.Held.Curve, a.Held.at, a.sureUntil = curve, 0, 0
	}
	if a.Held.at != 0 {
		// The request was made after the plan was sent, and that is all we know
		// of when: it may have been any time on its way (promise 2).
		a.sureUntil = max(a.sureUntil, a.Held.at.Add(shortest(min(q.Left, a.Held.Lease))))
	}
	a.Sent = a.Held
	a.Offer, a.Holding, a.Frozen = q.Offer, holding, q.Frozen
	a.expires, a.state = now.Slow.Add(longestOf(min(q.Left, longest))), leased
}

// grant notes a plan about to be sent.
func (a *Account) grant(p plan.Plan, now *Clock) {
	a.Sent = Grant{Plan: p, at: now.Fast}
	a.expires = max(a.expires, now.Slow.Add(longestOf(p.Lease)))
	// Its lease starts with the request, and so after the held plan was sent.
	a.sureUntil = min(a.sureUntil, a.Held.at.Add(shortest(p.Lease)))
}

// shortest and longestOf bound the true length of what a device's clock calls
// d. Its own margin comes off a lease too, so drift counts twice.
func shortest(d time.Duration) time.Duration  { return d - 2*plan.Drift(d) }
func longestOf(d time.Duration) time.Duration { return d + 2*plan.Drift(d) }
