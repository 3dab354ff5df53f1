package shard

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strings"

	"prearm/protocol/admission"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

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

// standing returns a member's state and, if it is in service and adds nothing to the offer, the cause.
func (s *Shard) standing(position int) (State, Cause) {
	c, a := &s.contacts[position], s.ledger.Account(position)
	switch {
	case c.rating == 0:
		return StateRevoked, 0
	case c.about.removed:
		return StateRemoved, 0
	case c.suspended:
		return StateSuspended, CauseSuspended
	case c.heard == 0:
		return StateNew, CauseNeverHeard
	case s.ledger.SureFor(a) > 0:
	case s.longUnheard(c):
		return StateFallback, CauseUnheard
	case a.MissedPlan():
		return StateFallback, CauseDeaf
	default:
		return StateFallback, CauseRestarting
	}
	state := StateStandby
	if a.Frozen {
		state = StateResponding
	} else if a.Held.Curve.Watts > 0 {
		state = StateArmed
	}
	switch {
	case a.Offer > 0:
		return state, 0
	case a.FalseResponse:
		return state, CauseFalseResponse
	case c.about.unsuited && c.about.oldAgent && s.assignment.ShutsOutOldAgents():
		return state, CauseOldAgent
	case c.about.unsuited && admission.Judge(s.assignment.Terms.Product, equipmentOf(a, c.about.fullWithin())) == admission.Late:
		return state, CauseTooSlow
	case c.about.unsuited:
		return state, CauseUnsuited
	case c.about.reason == 0:
		return state, CauseUnstated
	}
	return state, Cause(c.about.reason)
}

func (s *Shard) longUnheard(c *contact) bool {
	return s.timeline.Now.Sub(c.heard) > 2*s.assignment.Terms.CheckIn
}

// standingOnItsWay is [Shard.standing] for a member that has just been released, and so has no share.
func (s *Shard) standingOnItsWay(position int) (State, Cause) {
	switch c := &s.contacts[position]; {
	case c.about.removed:
		return StateRemoved, 0
	case c.travel.suspended:
		return StateSuspended, CauseSuspended
	case c.heard == 0:
		return StateNew, CauseNeverHeard
	case s.longUnheard(c):
		return StateFallback, CauseUnheard
	default:
		return StateStandby, Cause(c.about.reason)
	}
}

// A Search asks for the members that match all of its parts. A part that is zero matches every member.
type Search struct {
	// Text, in lower case, is part of a name, of an id, of a tag or of the name of a program.
	Text string
	// Customer is the whole of a name, or its part before a slash.
	Customer string `json:",omitempty"`
	// Since is the earliest time of enrolment.
	Since unit.UTC
	State State
	Cause Cause
	// Unproved is as in a [Device].
	Unproved bool `json:",omitempty"`
	// From is the position in the roster at which the page starts, and Limit its length.
	From, Limit int
	// Enrolled asks for the devices that this shard enrolled, wherever they are, in place of those that it serves. The tally is of the latter.
	Enrolled bool `json:",omitempty"`
	// Moved says, of the devices whose routes have this shard, whether it is the one to count them. Any other counts where it was enrolled.
	// The shard cannot go by whom it serves: between two shards neither does, and shards that are read a moment apart may both.
	Moved map[checkin.DeviceID]bool `json:",omitempty"`
	// Among are the shards of the whole search. A device that one of them enrolled is listed there, so that no move changes its place.
	// The shard that counts it only names it among [Found.Guests], if it matches. Away has those that others have named so.
	Among []ID                      `json:",omitempty"`
	Away  map[checkin.DeviceID]bool `json:",omitempty"`
}

// A Tally counts the members that match a search's text and time, whatever their state.
type Tally struct {
	States [len(StateNames)]int
	Causes [len(CauseNames)]CauseTally
}

// A CauseTally counts the devices with one cause, and sums their ratings.
type CauseTally struct {
	Devices int
	Rating  unit.Watts
}

// Add adds another tally.
func (t *Tally) Add(other *Tally) {
	for i, n := range other.States {
		t.States[i] += n
	}
	for i, cause := range other.Causes {
		t.Causes[i].Devices += cause.Devices
		t.Causes[i].Rating += cause.Rating
	}
}

// Found answers a Search.
type Found struct {
	Devices []Device
	// Next is the position after the last of Devices.
	Next int
	// Before and Onward count the matches before the search's From, and from there on.
	Before, Onward int
	Tally          Tally
	// Guests are the matches that it leaves to the shards which enrolled them.
	Guests []checkin.DeviceID `json:",omitempty"`
}

// leastIDDigits keeps a short number, meant for a name, from matching many ids by chance.
const leastIDDigits = 6

// Search makes one pass over the roster, which takes a millisecond or two.
func (s *Shard) Search(q Search) (found Found) {
	mayBeID := len(q.Text) >= leastIDDigits && strings.Trim(q.Text, "0123456789abcdef") == ""
	for i := range s.contacts {
		c := &s.contacts[i]
		own := s.enrolledHere(c)
		if own && q.Away[c.id] {
			found.list(&q, i, func() Device { return s.device(i) })
			continue
		}
		if q.Since != 0 && s.roster.members[i].Enrolled < q.Since || q.Text != "" && !s.matches(i, q.Text, mayBeID) {
			continue
		}
		if q.Customer != "" && !ownedBy(s.roster.labels[i].name, q.Customer) {
			continue
		}
		state, cause := s.standing(i)
		counted, moved := q.Moved[c.id]
		if counted = counted || own && !moved; counted {
			if c.travel.presence == Gone && s.roster.members[i].Revoked == 0 {
				state, cause = s.standingOnItsWay(i)
			}
			found.Tally.States[state]++
			found.Tally.Causes[cause].Devices++
			found.Tally.Causes[cause].Rating += c.rating
		}
		switch {
		case q.Enrolled && !own, !q.Enrolled && !counted:
		case q.State != 0 && q.State != state, q.Cause != 0 && q.Cause != cause, q.Unproved && !c.about.unproved:
		case !own && slices.Contains(q.Among, cmp.Or(c.travel.origin, c.id.Shard())):
			found.Guests = append(found.Guests, c.id)
		default:
			found.list(&q, i, func() Device {
				d := s.device(i)
				if !q.Enrolled { // the whole list follows a [Device.Released] to its new shard
					d.State, d.Cause = state, cause
				}
				return d
			})
		}
	}
	return found
}

// list counts a match, and adds it to the page if it belongs there.
func (f *Found) list(q *Search, position int, device func() Device) {
	if position < q.From {
		f.Before++
		return
	}
	if f.Onward++; len(f.Devices) < q.Limit {
		f.Devices, f.Next = append(f.Devices, device()), position+1
	}
}

func (s *Shard) matches(position int, text string, mayBeID bool) bool {
	m, l := &s.roster.members[position], &s.roster.labels[position]
	if strings.Contains(strings.ToLower(l.tags), text) || strings.Contains(strings.ToLower(l.name), text) || strings.Contains(strings.ToLower(l.program), text) {
		return true
	}
	if !mayBeID {
		return false
	}
	var id [8]byte
	var digits [16]byte
	binary.BigEndian.PutUint64(id[:], uint64(m.ID))
	hex.Encode(digits[:], id[:])
	return strings.Contains(string(digits[:]), text)
}
