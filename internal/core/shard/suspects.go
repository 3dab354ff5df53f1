package shard

import (
	"slices"
	"time"

	"prearm/internal/core/directive"
	"prearm/internal/core/moves"
	"prearm/internal/core/roster"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

const (
	// SuspectTimeout is how long a device is a suspect after its last breach.
	SuspectTimeout = time.Hour
	// suspectSweepInterval is the time between two passes over the suspects.
	suspectSweepInterval = time.Minute
	// maxNamedSuspects bounds the suspects that a Summary names.
	maxNamedSuspects = 3
)

// A Suspect is a device that has lately broken a bound, and is not suspended.
type Suspect struct {
	ID       checkin.DeviceID
	Name     string
	Breaches roster.Breaches
}

func (s *Shard) noteBreach(position int, b roster.Breaches) {
	c := &s.contacts[position]
	if b == 0 || c.suspended {
		return
	}
	if c.breaches == 0 {
		s.suspects = append(s.suspects, position)
	}
	c.breaches |= b
	c.breachedAt = s.log.Age
}

// expireSuspects drops the suspects that have kept to the bounds for SuspectTimeout, and
// those that the operator has dealt with.
func (s *Shard) expireSuspects() {
	s.suspects = slices.DeleteFunc(s.suspects, func(position int) bool {
		c := &s.contacts[position]
		if s.log.Age-c.breachedAt < SuspectTimeout && !c.suspended && c.rating != 0 {
			return false
		}
		c.breaches = 0
		return true
	})
}

// pardon takes some kinds of breach off every suspect's record.
func (s *Shard) pardon(kinds roster.Breaches) {
	s.suspects = slices.DeleteFunc(s.suspects, func(position int) bool {
		c := &s.contacts[position]
		c.breaches &^= kinds
		return c.breaches == 0
	})
}

// namedSuspects returns the three devices that have been suspects for longest.
func (s *Shard) namedSuspects() (named []Suspect) {
	for _, position := range s.suspects[:min(len(s.suspects), maxNamedSuspects)] {
		named = append(named, Suspect{ID: s.roster.ID(position), Name: s.roster.Name(position), Breaches: s.contacts[position].breaches})
	}
	return named
}

func (s *Shard) applySuspension(order directive.Suspension, at unit.UTC) error {
	obey := func(v *service) { v.suspended = order.Action == directive.Suspend }
	if order.Action == directive.ResumeAll {
		for position := range s.contacts {
			if s.contacts[position].suspended {
				s.setService(position, at, obey)
			}
		}
		return nil
	}
	position, ok := s.roster.Find(order.Device)
	if !ok || s.contacts[position].rating == 0 {
		return roster.ErrNotEnrolled
	}
	s.setService(position, at, obey)
	s.expireSuspects()
	return nil
}

// Suspects returns up to limit devices that are suspects or suspended, in order of enrolment. It adds up to as many
// that were suspended when they were released, since those may be on their way to another shard.
func (s *Shard) Suspects(limit int) (devices []roster.Device) {
	var here, gone int
	for position := range s.contacts {
		c, count := &s.contacts[position], &here
		if c.travel.Presence() == moves.Gone {
			count = &gone
		}
		if (c.breaches != 0 || c.suspended || c.travel.LeftSuspended() && !s.roster.Revoked(position)) && *count < limit {
			devices = append(devices, s.device(position))
			*count++
		}
	}
	return devices
}
