package shard

import (
	"cmp"
	"time"

	"prearm/internal/core/ledger"
	"prearm/protocol/admission"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
)

func (s *Shard) lacksWidening(q *checkin.Request) bool {
	return q.Telemetry.Widened < s.assignment.Widening.Issued
}

// refusesTerms reports whether they are outside the home's envelope.
func (s *Shard) refusesTerms(q *checkin.Request) bool {
	w := &s.assignment.Widening
	return w.Needed && q.Telemetry.Widened < cmp.Or(w.Enough, w.Issued)
}

// sustain returns the sustain time of a plan that answers the request.
func (s *Shard) sustain(c plan.Curve) time.Duration {
	if w := &s.assignment.Widening; w.Sustain != 0 && s.refusesTerms(&s.request) {
		return w.Sustain // it has no share, but would refuse even that plan
	}
	return cmp.Or(c.Rules.Endurance(), s.assignment.Terms.Sustain)
}

// A fitness is how far a home can serve the shard's product.
type fitness uint8

const (
	// outdated is a home whose agent would answer the product wrongly.
	outdated fitness = iota
	// unfit is one whose program or envelope rules the product out, or that is too late for any.
	unfit
	// turnedAway is one whose equipment does.
	turnedAway
	// giving is one that is only too slow, and still has a share or a response. It gives that up as others take it over.
	giving
	fit
)

func (s *Shard) fitnessOf(q *checkin.Request, c *contact, a *ledger.Account) fitness {
	equipment := equipmentOf(a, q.FullWithin)
	switch flaw := admission.Judge(s.assignment.Terms.Product, equipment); {
	case admission.OldAgent(q) && s.assignment.ShutsOutOldAgents():
		return outdated
	case equipment.Useless(), !s.speaks(q, a, c.about.oldAgent && s.assignment.ShutsOutOldAgents()):
		return unfit
	case flaw == 0:
		return fit
	case flaw == admission.Slow && q.Curve.Watts+q.Holding.Watts > 0:
		return giving
	default:
		return turnedAway
	}
}

// equipmentOf takes a home's speed as it states it, and all else as is typical of its kind.
func equipmentOf(a *ledger.Account, fullWithin time.Duration) admission.Equipment {
	e := admission.Typical(a.Kind())
	e.FullWithin = fullWithin
	return e
}

// suited reports whether the request's home is planned for as any other. Nobody could take over from a slow load in a
// dip, or until it is back: its response has the room.
func (s *Shard) suited(f fitness) bool { return f == fit || f == giving && !s.homeIsIdle() }

// speaks reports whether a device's program and envelope allow the shard's product.
func (s *Shard) speaks(q *checkin.Request, a *ledger.Account, oldAgent bool) bool {
	switch product := &s.assignment.Terms.Product; {
	case q.AckOnly && (oldAgent || !product.Basic() || s.assignment.Widening.Needed):
		return a.Offer > 0 // it has no telemetry, so the last request's verdict stands
	case product.Basic() && !s.assignment.Widening.Needed:
		return true
	default:
		return q.Telemetry.Given && q.Telemetry.Side == product.Side && !s.refusesTerms(q)
	}
}

// addWarrants adds to a reply what the authority has signed, and the device lacks.
func (s *Shard) addWarrants(position int, reply *checkin.Reply) {
	if !s.request.Telemetry.Given {
		return
	}
	if s.lacksWidening(&s.request) {
		reply.Widening = string(s.assignment.Widening.Signed)
	}
	// An old agent would report the test's power in a real dip that ended it (promise 10).
	if admission.OldAgent(&s.request) || s.runsEarlierAgent(position) {
		reply.StopTest = s.request.Telemetry.Test != 0
	} else {
		s.tellOfTest(reply)
	}
}

// sellsOther reports whether a neighbour's region has sold another product, or is in another group. Its homes then cannot stand in for this one's.
func (s *Shard) sellsOther(n Neighbour) bool {
	return s.assignment.Mixed && n.Product != s.assignment.Terms.Product || n.Group != s.assignment.Group
}

// endLoansAcrossProducts recalls what is lent to such neighbours, and gives back what is borrowed from them.
func (s *Shard) endLoansAcrossProducts(neighbours []Neighbour) {
	for _, n := range neighbours {
		if !s.sellsOther(n) {
			continue
		}
		for i := range s.loans.accounts {
			if l := &s.loans.accounts[i]; l.Lender == n.Shard || l.Borrower == n.Shard {
				l.recallDownTo(0)
			}
		}
	}
}

// FloorUnder returns the floor by the levels of some terms' product. It is empty if the shard counts plans that would not meet those terms.
func (m *Summary) FloorUnder(sold contract.Terms) Profile {
	own := &m.Assignment.Terms
	if own.Product.GrantedRules() != sold.Product.GrantedRules() || own.Sustain < sold.Sustain || admission.BatteriesOnly(sold.Product) && !admission.BatteriesOnly(own.Product) {
		return Profile{}
	}
	if m.OfferedSlow > 0 && !admission.TakesSlow(sold.Product) && admission.TakesSlow(own.Product) {
		return Profile{}
	}
	return m.Floor
}
