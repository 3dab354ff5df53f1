package roster

import (
	"cmp"
	"fmt"

	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Terms are what a shard knows, beside its roster, of whether applicants fit.
type Terms struct {
	Shard checkin.ShardID
	// Fallbacks sums those of its members, and MostFallbacks is what that may rise to.
	Fallbacks, MostFallbacks unit.Watts
	// Rated returns a member with the rating that the operator last gave it.
	Rated func(position int) Member
}

// Vet returns an [ErrRefused] unless all of the applicants may be enrolled. It changes nothing.
func (r *Roster) Vet(applicants []Applicant, t Terms) error {
	if err := cmp.Or(r.vet(applicants, t), r.vetHeld(applicants, t)); err != nil {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	return nil
}

func (r *Roster) vet(applicants []Applicant, t Terms) error {
	fresh := make(map[checkin.DeviceID]Applicant, len(applicants))
	for _, a := range applicants {
		held := a.Holds != nil // so its id cannot be changed
		if a.HeldRating > checkin.MaxWatts {
			return fmt.Errorf("%q is said to have been rated %d W; check its credential", a.Name, a.HeldRating)
		}
		a.Holds, a.HeldRating = nil, 0
		old, known := fresh[a.ID]
		if i, ok := r.Find(a.ID); ok {
			if r.members[i].Revoked != 0 {
				return fmt.Errorf("%q was revoked; enrol it under a new name, with a new key", a.Name)
			}
			old = t.Rated(i).Applicant
			known = true
		}
		switch {
		case a.ID.Shard() != t.Shard && !known && !held:
			return fmt.Errorf("%q belongs to shard %d, not %d", a.Name, a.ID.Shard(), t.Shard)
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
	if len(fresh) > 0 && len(r.members)+len(fresh) > MaxMembers {
		return fmt.Errorf("shard %d is full at %d devices, counting those revoked; its region gets another once five nodes are up, so see prearm status", t.Shard, MaxMembers)
	}
	return nil
}

// vetHeld checks the fallbacks that applicants say they hold. They must fit as any others do (promise 3).
func (r *Roster) vetHeld(applicants []Applicant, t Terms) error {
	sum, most := t.Fallbacks, t.MostFallbacks
	for _, a := range applicants {
		switch i, known := r.Find(a.ID); {
		case a.Holds == nil:
		case known && r.members[i].Fallback != *a.Holds:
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

// FallbackCurve returns a device's fallback of so many watts. Switched loads' steps lie along the line that batteries follow.
func FallbackCurve(id checkin.DeviceID, switched bool, watts unit.Watts) plan.Curve {
	if switched {
		return plan.Curve{Level: 1 + plan.Level(uint64(id)%uint64(plan.Deepest))}.WithWatts(watts)
	}
	return plan.Curve{Shape: plan.Line}.WithWatts(watts)
}

// mayHold reports whether a shard could have given the applicant a curve that has a share.
func (a Applicant) mayHold(c plan.Curve) bool {
	if a.Kind.Switched() {
		return c == plan.Curve{Watts: a.Rating, Level: c.Level} && 1 <= c.Level && c.Level <= plan.Deepest
	}
	return c == plan.Curve{Watts: c.Watts, Shape: plan.Line} && 0 < c.Watts && c.Watts <= a.Rating
}
