package roster

import (
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A Device is what a shard knows of one member now.
type Device struct {
	Member
	Heard unit.UTC // zero if it has never checked in
	Offer unit.Watts
	// Revocation is nil unless it was revoked with the authority's signature.
	Revocation *Revocation
	// Held is the plan that it last acknowledged, and Sent the last one granted.
	Held, Sent plan.Plan
	// LargestFallback is the largest that it may hold. The Member's is its credential's.
	LargestFallback plan.Curve
	// Left is how much longer Held is surely valid.
	Left           time.Duration
	Floor, Ceiling unit.Watts
	Responding     bool
	Saved          checkin.ReportNumber
	// Unproved says that the last reports that came in its name could not be proved, and so were not saved.
	Unproved bool
	// MovedAfter is the last version that it was granted before its last move.
	MovedAfter plan.Version
	// Breaches are the bounds that it has lately broken.
	Breaches  Breaches
	Suspended bool

	State State
	Cause Cause
	// HighestRating is the highest that it has had.
	HighestRating unit.Watts
	Program, Tags string
	// FullWithin and SensorLag are as it stated them, or zero.
	FullWithin, SensorLag time.Duration `json:",omitempty"`
	// Continuous is nil unless it has lately offered a continuous product.
	Continuous *Holding `json:",omitempty"`
}

// A Holding is one home's part in a continuous product.
type Holding struct {
	// Held is the share of the plan that it last acknowledged, and Sent that of the last one granted.
	Held, Sent unit.Watts
	// Floor is what it adds to the shard's, and Reach what it could hold with notice.
	Floor, Reach unit.Watts
	// Left is how much longer it surely has a plan.
	Left time.Duration
}

// Released reports whether the shard that said this had let the device go. Only its new shard can then say how it is.
func (d *Device) Released() bool { return d.State == StateRevoked && d.Revoked == 0 }

// A State says in one word how a device stands.
type State uint8

// The states.
const (
	StateNew State = iota + 1
	StateArmed
	StateStandby // it holds a plan with no share
	StateResponding
	StateFallback
	StateSuspended
	StateRevoked
	StateRemoved
)

// StateNames are the API's words for the states.
var StateNames = [...]string{"", "new", "armed", "standby", "responding", "fallback", "suspended", "revoked", "removed"}

// A Cause is why a device adds nothing to the offer. Up to checkin.MaxReason it is the
// [checkin.Reason] that the device gave. The rest are what its shard has noticed.
type Cause uint8

// The causes that a shard notices.
const (
	CauseOverRating Cause = Cause(checkin.MaxReason) + 1 + iota
	CauseUnstated
	CauseNeverHeard
	CauseUnheard
	CauseDeaf
	CauseRestarting
	CauseFalseResponse
	CauseSuspended
	CauseUnsuited
	CauseOldAgent
	CauseTooSlow
)

// CauseNames are the API's words for the causes.
var CauseNames = [...]string{
	"", "opted_out", "empty", "idle", "needed", "equipment_fault", "no_readings", "export_limit", "controlled", "settling",
	"over_rating", "unstated", "never_heard", "unheard", "deaf", "restarting", "false_response", "suspended", "unsuited", "old_agent", "too_slow",
}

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
