package ledger

import (
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
)

// Two products may differ only in how long their responses last, and each has a ceiling of its own (promise 5). So the
// ledger's curves carry their product's endurance. A request's do not, and are known by their watts.

func (a *Account) curves() [4]*plan.Curve {
	return [...]*plan.Curve{&a.Sent.Curve, &a.Held.Curve, &a.Holding, &a.unstated}
}

// Distinct returns a curve to grant, less a watt or so if a request could not tell it from another product's that the device has.
func (a *Account) Distinct(c plan.Curve) plan.Curve {
	for _, other := range a.curves() {
		if other.Watts == c.Watts && *other != c && other.Lasting(0) == c.Lasting(0) {
			return a.Distinct(c.WithWatts(c.Watts - 1))
		}
	}
	return c
}

// recognise gives a request's curves the endurance with which they were granted.
func (t *Totals) recognise(a *Account, q *checkin.Request) {
	q.Curve, q.Holding = t.asGranted(a, q.Curve), t.asGranted(a, q.Holding)
}

// asGranted takes a curve of which the account knows nothing for the present product's, if it could be.
func (t *Totals) asGranted(a *Account, stated plan.Curve) plan.Curve {
	if stated.Watts == 0 {
		return stated
	}
	for _, c := range a.curves() {
		if c.Lasting(0) == stated {
			return *c
		}
	}
	if c := stated.Lasting(a.unstated.Rules.Endurance()); includes(a.unstated, c) {
		return c
	}
	if stated.Rules == t.rules.Lasting(0) {
		stated.Rules = t.rules
	}
	return stated
}
