package shard

import (
	"slices"
	"time"

	"prearm/internal/checkin"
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
	// acquitInterval is the time between two passes over the suspects.
	acquitInterval = time.Minute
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

// acquit drops the suspects that have kept to the bounds for SuspectTimeout, and
// those that the operator has dealt with.
func (s *Shard) acquit() {
	s.suspects = slices.DeleteFunc(s.suspects, func(position int) bool {
		c := &s.contacts[position]
		if s.age-c.breachedAt < SuspectTimeout && !c.suspended && c.rating != 0 {
			return false
		}
		c.breaches = 0
		return true
	})
}

// namedSuspects returns the suspects of longest standing.
func (s *Shard) namedSuspects() (named []Suspect) {
	for _, position := range s.suspects[:min(len(s.suspects), maxNamedSuspects)] {
		m := &s.roster.members[position]
		named = append(named, Suspect{ID: m.ID, Name: m.Name, Breaches: s.contacts[position].breaches})
	}
	return named
}
