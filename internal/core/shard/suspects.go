package shard

import (
	"slices"
	"time"

	"prearm/protocol/checkin"
)

// Breaches are a set of the bounds that a device has broken. None of them does
// harm, since the shard believes no more than it could have granted; they are
// kept so that the operator can find faulty and stolen devices.
type Breaches uint8

// The bounds that a device can break.
const (
	// NeverGranted is a claim to hold a plan that the shard did not grant.
	NeverGranted Breaches = 1 << iota
	// FalseResponse is a claim to be responding while the grid was quiet.
	FalseResponse
	// OverRating is an offer, or a report's power or energy, beyond the rating.
	OverRating
	// OverTime is activations that add up to more time than has passed.
	OverTime
	// OverQuota is more reports than a device may store.
	OverQuota
	// OverCount is a boot count or a version that no device could have reached.
	OverCount
)

var breachNames = [...]string{"never_granted", "false_response", "over_rating", "over_time", "over_quota", "over_count"}

// Names returns the name of each breach in the set.
func (b Breaches) Names() (names []string) {
	for i, name := range breachNames {
		if b&(1<<i) != 0 {
			names = append(names, name)
		}
	}
	return names
}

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
	Breaches Breaches
}

func (s *Shard) noteBreach(position int, b Breaches) {
	c := &s.contacts[position]
	if c.suspended {
		return
	}
	if c.breaches == 0 {
		s.suspects = append(s.suspects, position)
	}
	c.breaches |= b
	c.breachedAt = s.age
}

// expireSuspects drops the suspects that have kept to the bounds for SuspectTimeout, and
// those that the operator has dealt with.
func (s *Shard) expireSuspects() {
	s.suspects = slices.DeleteFunc(s.suspects, func(position int) bool {
		c := &s.contacts[position]
		if s.age-c.breachedAt < SuspectTimeout && !c.suspended && c.rating != 0 {
			return false
		}
		c.breaches = 0
		return true
	})
}

// pardon takes some kinds of breach off every suspect's record.
func (s *Shard) pardon(kinds Breaches) {
	s.suspects = slices.DeleteFunc(s.suspects, func(position int) bool {
		c := &s.contacts[position]
		c.breaches &^= kinds
		return c.breaches == 0
	})
}

// namedSuspects returns the three devices that have been suspects for longest.
func (s *Shard) namedSuspects() (named []Suspect) {
	for _, position := range s.suspects[:min(len(s.suspects), maxNamedSuspects)] {
		m := &s.roster.members[position]
		named = append(named, Suspect{ID: m.ID, Name: s.roster.labels[position].name, Breaches: s.contacts[position].breaches})
	}
	return named
}

// A Suspension is an operator's order to suspend a device or to bring it back.
// A suspended device is given no share and has no vote. Its reports are still saved.
type Suspension struct {
	Action SuspensionAction
	Device checkin.DeviceID // not for ResumeAll
}

// A SuspensionAction is what a Suspension does. Zero is nothing.
type SuspensionAction uint8

// The actions.
const (
	Suspend SuspensionAction = 1 + iota
	Resume
	ResumeAll
)

func (s *Shard) applySuspension(order Suspension) error {
	if order.Action == ResumeAll {
		for position := range s.contacts {
			s.setSuspended(position, false)
		}
		return nil
	}
	position, ok := s.roster.positions.Find(order.Device)
	if !ok || s.contacts[position].rating == 0 {
		return ErrNotEnrolled
	}
	s.setSuspended(position, order.Action == Suspend)
	s.expireSuspects()
	return nil
}

func (s *Shard) setSuspended(position int, suspended bool) {
	c := &s.contacts[position]
	if c.suspended == suspended {
		return
	}
	c.suspended = suspended
	if suspended {
		s.suspended++
		s.ledger.Withdraw(position)
	} else {
		s.suspended--
	}
}

// Suspects returns up to limit devices that are suspects or suspended, in order of enrolment. It adds up to as many
// that were suspended when they were released, since those may be on their way to another shard.
func (s *Shard) Suspects(limit int) (devices []Device) {
	var here, gone int
	for position := range s.contacts {
		c, count := &s.contacts[position], &here
		if c.travel.presence == Gone {
			count = &gone
		}
		if (c.breaches != 0 || c.suspended || c.travel.suspended && s.roster.members[position].Revoked == 0) && *count < limit {
			devices = append(devices, s.device(position))
			*count++
		}
	}
	return devices
}
