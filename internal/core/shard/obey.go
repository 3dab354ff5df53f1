package shard

import (
	"cmp"
	"errors"
	"fmt"

	"prearm/internal/core/directive"
	"prearm/internal/core/roster"
)

// ErrOutOfTurn is the outcome of an order that is older than the shard's last, or is not of its epoch. It changes nothing.
var ErrOutOfTurn = errors.New("the order is out of turn")

// ErrSuperseded is the first of those cases.
var ErrSuperseded = fmt.Errorf("%w: the shard has obeyed a later one", ErrOutOfTurn)

// LastOrder returns the place of the last order that the shard obeyed.
func (s *Shard) LastOrder() directive.Place { return s.lastOrder }

// obey carries out an order, unless it could undo a later one (promise 6). It returns the applicants as members.
func (s *Shard) obey(o *directive.Order) ([]roster.Member, error) {
	place := cmp.Or(o.Repeats, o.Place)
	if place.Before(s.lastOrder) {
		return nil, ErrSuperseded
	}
	if o.Place.Epoch > s.assignment.Epoch || o.Place.LastTheft > s.assignment.LastTheft {
		return nil, ErrOutOfTurn
	}
	// The orders that the shard has lost come first, and the fleet group sends those once it has begun a new epoch.
	if o.Place.Epoch != 0 && (s.awaitsEpoch() || o.Place.Epoch < s.assignment.Epoch) {
		return nil, ErrOutOfTurn
	}
	s.lastOrder = place
	s.disownFormer(o.Former)
	at := s.log.DateOf(o.Obeyed, o.Repeats != directive.Place{})
	switch {
	case len(o.Enroll) > 0:
		if o.Repeats != (directive.Place{}) {
			defer s.roster.Backdate(s.roster.Len(), o.Obeyed, &s.log)
		}
		defer s.tagNewcomers(o, s.roster.Len())
		return s.enroll(o.Enroll, o.LeastShare)
	case len(o.Revoke) > 0:
		return nil, s.revokeAll(o.Revoke, o.Disown, at)
	case o.Suspension.Action != 0:
		return nil, s.applySuspension(o.Suspension, at)
	case o.Edit != nil:
		s.edit(o.Edit, at)
	case o.Transfer != nil:
		s.transfer(o.Transfer, at)
	case len(o.Arrivals) > 0:
		s.stays.DateArrivals(o.Arrivals, &s.log, &s.roster, s.mover)
	case len(o.Past) > 0:
		s.takePast(o.Past)
	case len(o.Resave) > 0:
		s.resaving = o.Resave
	}
	return nil, nil
}

// tagNewcomers gives an enrolment's tags to the members from a position on.
func (s *Shard) tagNewcomers(o *directive.Order, first int) {
	for n, tags := range o.Tags[:min(len(o.Tags), len(o.Enroll))] {
		if i, known := s.roster.Find(o.Enroll[n].ID); known && i >= first && len(tags) <= roster.MaxTagBytes {
			s.roster.SetTags(i, tags)
		}
	}
}
