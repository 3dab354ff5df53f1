package shard

import (
	"prearm/internal/core/moves"
	"prearm/internal/core/roster"
	"prearm/protocol/admission"
)

// standing returns a member's state and, if it is in service and adds nothing to the offer, the cause.
func (s *Shard) standing(position int) (roster.State, roster.Cause) {
	c, a := &s.contacts[position], s.ledger.Account(position)
	switch {
	case c.rating == 0:
		return roster.StateRevoked, 0
	case c.about.removed:
		return roster.StateRemoved, 0
	case c.suspended:
		return roster.StateSuspended, roster.CauseSuspended
	case c.heard == 0:
		return roster.StateNew, roster.CauseNeverHeard
	case s.ledger.SureFor(a) > 0:
	case s.longUnheard(c):
		return roster.StateFallback, roster.CauseUnheard
	case a.MissedPlan():
		return roster.StateFallback, roster.CauseDeaf
	default:
		return roster.StateFallback, roster.CauseRestarting
	}
	state := roster.StateStandby
	if a.Frozen {
		state = roster.StateResponding
	} else if a.Held.Curve.Watts > 0 {
		state = roster.StateArmed
	}
	switch {
	case a.Offer > 0:
		return state, 0
	case a.FalseResponse:
		return state, roster.CauseFalseResponse
	case c.about.unsuited && c.about.oldAgent && s.assignment.ShutsOutOldAgents():
		return state, roster.CauseOldAgent
	case c.about.unsuited && admission.Judge(s.assignment.Terms.Product, equipmentOf(a, c.about.fullWithin())) == admission.Late:
		return state, roster.CauseTooSlow
	case c.about.unsuited:
		return state, roster.CauseUnsuited
	case c.about.reason == 0:
		return state, roster.CauseUnstated
	}
	return state, roster.Cause(c.about.reason)
}

func (s *Shard) longUnheard(c *contact) bool {
	return s.log.Now.Sub(c.heard) > 2*s.assignment.Terms.CheckIn
}

// standingOnItsWay is [Shard.standing] for a member that has just been released, and so has no share.
func (s *Shard) standingOnItsWay(position int) (roster.State, roster.Cause) {
	switch c := &s.contacts[position]; {
	case c.about.removed:
		return roster.StateRemoved, 0
	case c.travel.LeftSuspended():
		return roster.StateSuspended, roster.CauseSuspended
	case c.heard == 0:
		return roster.StateNew, roster.CauseNeverHeard
	case s.longUnheard(c):
		return roster.StateFallback, roster.CauseUnheard
	default:
		return roster.StateStandby, roster.Cause(c.about.reason)
	}
}

// Search makes one pass over the roster, which takes a millisecond or two.
func (s *Shard) Search(q roster.Search) roster.Found { return s.roster.Search(q, s.id, searched{s}) }

// searched is a shard as the [roster.Homes] of its roster.
type searched struct{ *Shard }

func (s searched) Origin(position int) ID {
	return s.contacts[position].travel.Origin(s.contacts[position].id)
}

func (s searched) Device(position int) roster.Device { return s.device(position) }

func (s searched) Standing(position int, counted bool) roster.Standing {
	c := &s.contacts[position]
	state, cause := s.standing(position)
	if counted && c.travel.Presence() == moves.Gone && !s.roster.Revoked(position) {
		state, cause = s.standingOnItsWay(position)
	}
	return roster.Standing{State: state, Cause: cause, Rating: c.rating, Unproved: c.about.unproved}
}
