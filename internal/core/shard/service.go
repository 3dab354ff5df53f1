package shard

import (
	"cmp"
	"slices"

	"prearm/protocol/unit"
)

// A service is all that the operator has said of how a member serves. Only [Shard.setService] changes it, so that
// no operation can reach one product's ledger or books, and miss the other's.
type service struct {
	// rating is the one that it was last given. It is zero once it has been revoked, or has moved away.
	rating             unit.Watts
	suspended, removed bool
}

func (c *contact) service() service {
	return service{min(cmp.Or(c.about.limit, c.rating), c.rating), c.suspended, c.about.removed}
}

// most returns what the member may be asked for, by both of its plans together.
func (v service) most() unit.Watts {
	if v.suspended || v.removed {
		return 0
	}
	return v.rating
}

// setService makes a change that dates from a time. A plan that the member holds stays in its ceiling, since it has not been told.
func (s *Shard) setService(position int, at unit.UTC, change func(*service)) {
	c := &s.contacts[position]
	was := c.service()
	next := was
	change(&next)
	switch next.rating {
	case was.rating:
	case 0:
		next.suspended = false
		s.stopServing(position)
	default:
		s.rerate(position, next.rating)
	}
	if c.suspended = next.suspended; next.suspended && !was.suspended {
		s.suspended++
	} else if was.suspended && !next.suspended {
		s.suspended--
	}
	c.about.removed = next.removed
	s.listRemoved(position)
	if next.most() == 0 {
		s.ledger.Withdraw(position)
		s.continuous.Close(position)
	}
	if was.rating != 0 && next.rating != 0 && next.most() != was.most() {
		s.quarters.NoteBound(position, was.most(), at)
	}
}

func outOfService(v *service) { v.rating = 0 }

func (s *Shard) stopServing(position int) {
	s.countPooled(position, -1)
	s.contacts[position].rating = 0
	s.roster.StopServing(position)
	s.ledger.Close(position)
	s.readings.Drop(position)
}

// rerate never lowers the member's own rating, by which its plan in force and its unsent reports are still believed.
func (s *Shard) rerate(position int, rating unit.Watts) {
	c, highest := &s.contacts[position], s.roster.Rating(position)
	c.about.limit = 0
	switch {
	case rating < highest:
		c.about.limit = rating
	case rating > highest:
		s.roster.Raise(position, rating, &s.log)
		c.rating = rating
	}
}

// listRemoved brings the list of removed members, and the roster's record of them, into line with a contact.
func (s *Shard) listRemoved(position int) {
	removed := s.contacts[position].about.removed
	switch at, listed := slices.BinarySearch(s.removed, position); {
	case removed && !listed:
		s.removed = slices.Insert(s.removed, at, position)
		s.roster.NoteRemoval(position, s.log.Now.Add(s.ledger.LongestLease()), &s.log)
	case !removed && listed:
		s.removed = slices.Delete(s.removed, at, at+1)
		s.roster.NoteReturn(position, &s.log)
	}
}
