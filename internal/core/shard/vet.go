package shard

import (
	"cmp"
	"fmt"

	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// This file decides whether applicants may be enrolled.

// A Vetting is what a shard would make of an enrolment.
type Vetting struct {
	// Newcomers are the indexes of the applicants that are not yet members.
	Newcomers []int
	// Fallbacks are those of the other applicants, in order.
	Fallbacks []plan.Curve
	// Members is the size of the roster, counting those revoked.
	Members int
	// Saved are the places of the reports that it has, of those to be saved again.
	Saved []int `json:",omitempty"`
}

// Vet returns the [ErrRefused] that an order to enrol would meet, if any. It changes nothing.
func (s *Shard) Vet(o Order) (Vetting, error) {
	v := Vetting{Members: len(s.roster.members), Saved: s.savedOf(o.Resave)}
	for i, a := range o.Enroll {
		if position, known := s.roster.positions.Find(a.ID); known {
			v.Fallbacks = append(v.Fallbacks, s.roster.members[position].Fallback)
		} else {
			v.Newcomers = append(v.Newcomers, i)
		}
	}
	return v, s.vetWithin(o.Enroll, o.LeastShare)
}

func (s *Shard) vetWithin(applicants []Applicant, leastShare unit.Watts) error {
	if err := cmp.Or(s.vet(applicants), s.vetHeld(applicants, leastShare)); err != nil {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	return nil
}

func (s *Shard) vet(applicants []Applicant) error {
	fresh := make(map[checkin.DeviceID]Applicant, len(applicants))
	for _, a := range applicants {
		held := a.Holds != nil // so its id cannot be changed
		if a.HeldRating > checkin.MaxWatts {
			return fmt.Errorf("%q is said to have been rated %d W; check its credential", a.Name, a.HeldRating)
		}
		a.Holds, a.HeldRating = nil, 0
		old, known := fresh[a.ID]
		if i, ok := s.roster.positions.Find(a.ID); ok {
			if s.roster.members[i].Revoked != 0 {
				return fmt.Errorf("%q was revoked; enrol it under a new name, with a new key", a.Name)
			}
			old = s.rated(i).Applicant
			known = true
		}
		switch {
		case a.ID.Shard() != s.id && !known && !held:
			return fmt.Errorf("%q belongs to shard %d, not %d", a.Name, a.ID.Shard(), s.id)
		case a.Rating <= 0 || a.Rating > checkin.MaxWatts:
			return fmt.Errorf("%q is rated %d W; give a rating from 1 to %d W", a.Name, a.Rating, checkin.MaxWatts)
		case !known:
			fresh[a.ID] = a
		case old.Name != a.Name:
			return fmt.Errorf("%q would get the same id as %q; choose another name", a.Name, old.Name)
		case old.PublicKey != a.PublicKey:
			return fmt.Errorf("%q is already enrolled with another key; revoke it, and enrol the new key under a new name", a.Name)
		case old != a:
			return fmt.Errorf("%q is already a %v of %d W; change its rating with prearm device rerate, or revoke it, and enrol the new equipment under a new name, with a new key", a.Name, old.Kind, old.Rating)
		}
	}
	if len(fresh) > 0 && len(s.roster.members)+len(fresh) > MaxMembers {
		return fmt.Errorf("shard %d is full at %d devices, counting those revoked; its region gets another once five nodes are up, so see prearm status", s.id, MaxMembers)
	}
	return nil
}

// vetHeld checks the fallbacks that applicants say they hold. They must fit as any others do (promise 3).
func (s *Shard) vetHeld(applicants []Applicant, leastShare unit.Watts) error {
	sum, most := s.ledger.Fallbacks, cmp.Or(leastShare, s.assignment.Share).Percent(contract.FallbackPercent)
	for _, a := range applicants {
		switch i, known := s.roster.positions.Find(a.ID); {
		case a.Holds == nil:
		case known && s.roster.members[i].Fallback != *a.Holds:
			return fmt.Errorf("%q is already enrolled with another fallback than it holds; give it its new credential", a.Name)
		case known || *a.Holds == plan.Curve{}:
		case !a.mayHold(*a.Holds):
			return fmt.Errorf("%q is said to hold a fallback that no %v of %d W is given; check its credential", a.Name, a.Kind, a.Rating)
		case sum+a.Holds.Watts > most:
			return fmt.Errorf("%q holds a fallback that would take its shard's over %d%% of its share; set the contract again first", a.Name, contract.FallbackPercent)
		default:
			sum += a.Holds.Watts
		}
	}
	return nil
}

// mayHold reports whether [Shard.fallback] could have given the applicant a curve that has a share.
func (a Applicant) mayHold(c plan.Curve) bool {
	if a.Kind.Switched() {
		return c == plan.Curve{Watts: a.Rating, Level: c.Level} && 1 <= c.Level && c.Level <= plan.Deepest
	}
	return c == plan.Curve{Watts: c.Watts, Shape: plan.Line} && 0 < c.Watts && c.Watts <= a.Rating
}
