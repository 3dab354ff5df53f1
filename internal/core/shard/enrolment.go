package shard

import (
	"cmp"
	"time"

	"prearm/internal/core/directive"
	"prearm/internal/core/filing"
	"prearm/internal/core/roster"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// enroll admits all of the applicants or none. One that is already a member on
// the same terms stays as it is, so that an enrolment can be repeated.
func (s *Shard) enroll(applicants []roster.Applicant, leastShare unit.Watts) ([]roster.Member, error) {
	if err := s.vetWithin(applicants, leastShare); err != nil {
		return nil, err
	}
	if s.roster.Len() == 0 {
		s.openedAt = s.ledger.Now.Slow
	}
	members, expected := make([]roster.Member, len(applicants)), max(s.assignment.Devices, s.roster.Served()+len(applicants))
	s.makeRoom(len(applicants))
	for _, a := range applicants {
		if a.Holds != nil { // these go first, so that new fallbacks fit what is left
			s.admit(a, expected, leastShare)
		}
	}
	for n, a := range applicants {
		members[n] = s.admit(a, expected, leastShare)
	}
	return members, nil
}

// makeRoom makes room for more members. Append would copy each five times over, and leave an eighth of the room unused.
// A shard that was founded for a size reaches it in a few long steps.
func (s *Shard) makeRoom(more int) {
	needed := len(s.contacts) + more
	if needed <= cap(s.contacts) {
		return
	}
	room := needed + needed/4
	if planned := s.assignment.Devices * 51 / 50; needed <= planned {
		for room = planned; room/8 >= needed; {
			room /= 8
		}
	}
	s.contacts = append(make([]contact, 0, room), s.contacts...)
	s.roster.Reserve(room)
	s.ledger.Reserve(room)
}

// admit makes an applicant a member, unless it is one.
func (s *Shard) admit(a roster.Applicant, expected int, leastShare unit.Watts) roster.Member {
	if i, known := s.roster.Find(a.ID); known {
		return s.roster.Member(i)
	}
	m := roster.Member{Applicant: a, Fallback: s.fallback(a, expected, leastShare), Enrolled: s.log.Now, Index: s.log.Index}
	if a.Holds != nil { // it has a credential already
		m.Earliest, m.Rating = s.log.ForgottenSince(), max(a.Rating, a.HeldRating)
	}
	m.Holds, m.HeldRating = nil, 0
	s.ledger.Open(a.Kind, m.Fallback.Watts)
	s.roster.Add(m)
	s.contacts = append(s.contacts, contact{id: a.ID, rating: m.Rating, fallbacks: enrolledWith(m.Fallback), filing: filing.OpenAccount(s.earliestEnrolment())})
	s.setService(len(s.contacts)-1, s.log.Now, func(v *service) { v.rating = a.Rating }) // its earlier reports are still believed up to the higher (promise 8)
	s.stays.NoteOrigin(a.ID, &s.contacts[len(s.contacts)-1].travel, s.id, s.log.Index)
	s.countPooled(len(s.contacts)-1, +1)
	return m
}

// earliestEnrolment returns the shard's age when a newcomer may first have been enrolled. After a restore or a loss
// that can be an enrolment which the shard has forgotten, and the home brings its receipts from then (promise 4).
func (s *Shard) earliestEnrolment() time.Duration {
	if s.epochMark != 0 {
		return 0
	}
	return s.log.Age
}

// fallback returns the fallback for a new device's credential. Each expected device has an equal allowance of watts. A
// switched load cannot shed so little, so switched loads pool their allowances, and one gets a step
// whenever the pool covers its rating. A device may keep this one for good, so together they must also fit the least share that is booked.
func (s *Shard) fallback(a roster.Applicant, expected int, leastShare unit.Watts) plan.Curve {
	total := s.assignment.Share.Percent(s.assignment.Terms.Fallback)
	allowance := total / unit.Watts(expected)
	if leastShare > 0 {
		total = min(total, leastShare.Percent(contract.FallbackPercent))
	}
	if a.Holds != nil {
		if a.Kind.Switched() {
			s.pool = max(s.pool+allowance-a.Holds.Watts, 0)
		}
		return *a.Holds
	}
	if !a.Kind.Switched() {
		return plan.Curve{Shape: plan.Line}.WithWatts(min(allowance, a.Rating, max(total-s.ledger.Fallbacks, 0)))
	}
	s.pool += allowance
	if a.Rating > min(s.pool, total-s.ledger.Fallbacks) {
		return plan.Curve{}
	}
	s.pool -= a.Rating
	return roster.FallbackCurve(a.ID, true, a.Rating)
}

func (s *Shard) revoke(id checkin.DeviceID, disown bool, at unit.UTC) error {
	i, ok := s.roster.Find(id)
	if !ok {
		return roster.ErrNotEnrolled
	}
	if s.roster.Revoke(i, at, &s.log) {
		s.setService(i, at, outOfService)
		s.expireSuspects()
	}
	if disown {
		s.disown(i)
		s.ledger.WriteOff(i)
		s.continuous.WriteOff(i)
	}
	return nil
}

// dropLingering lets the roster forget the ratings of those of which nothing can be in force.
func (s *Shard) dropLingering() {
	s.roster.DropLingering(func(position int) bool { return s.ledger.Account(position).Absent() })
}

// revokeAll returns ErrNotEnrolled if one of the devices is not. It revokes the others even so.
func (s *Shard) revokeAll(devices []roster.Revoked, disown bool, at unit.UTC) (failure error) {
	for _, d := range devices {
		if err := s.revoke(d.Device, disown, at); err != nil {
			failure = err
		} else {
			s.roster.KeepRevocation(d.Device, d.Signature)
		}
	}
	return failure
}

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

// Vet returns the [roster.ErrRefused] that an order to enrol would meet, if any. It changes nothing.
func (s *Shard) Vet(o directive.Order) (Vetting, error) {
	v := Vetting{Members: s.roster.Len(), Saved: s.cabinet.SavedOf(o.Resave, s.filerOf)}
	for i, a := range o.Enroll {
		if position, known := s.roster.Find(a.ID); known {
			v.Fallbacks = append(v.Fallbacks, s.roster.Member(position).Fallback)
		} else {
			v.Newcomers = append(v.Newcomers, i)
		}
	}
	return v, s.vetWithin(o.Enroll, o.LeastShare)
}

func (s *Shard) vetWithin(applicants []roster.Applicant, leastShare unit.Watts) error {
	most := cmp.Or(leastShare, s.assignment.Share).Percent(contract.FallbackPercent)
	return s.roster.Vet(applicants, roster.Terms{Shard: s.id, Fallbacks: s.ledger.Fallbacks, MostFallbacks: most, Rated: s.rated})
}
