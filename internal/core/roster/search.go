package roster

import (
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strings"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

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
	Among []checkin.ShardID         `json:",omitempty"`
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

// Homes says how a roster's members are now, by position.
type Homes interface {
	// Origin returns the shard that enrolled one.
	Origin(position int) checkin.ShardID
	// Standing returns how one stands. If the search counts it here though it has just been released, that is how it stood then.
	Standing(position int, counted bool) Standing
	Device(position int) Device
}

// A Standing is what a search can ask of a member, beside its name and its enrolment.
type Standing struct {
	State State
	Cause Cause
	// Rating is zero unless the shard serves it.
	Rating   unit.Watts
	Unproved bool
}

// Search makes one pass over the roster, which takes a millisecond or two.
func (r *Roster) Search(q Search, shard checkin.ShardID, homes Homes) (found Found) {
	mayBeID := len(q.Text) >= leastIDDigits && strings.Trim(q.Text, "0123456789abcdef") == ""
	for i := range r.members {
		id, origin := r.members[i].ID, homes.Origin(i)
		own := origin == shard
		if own && q.Away[id] {
			found.list(&q, i, func() Device { return homes.Device(i) })
			continue
		}
		if q.Since != 0 && r.members[i].Enrolled < q.Since || q.Text != "" && !r.matches(i, q.Text, mayBeID) {
			continue
		}
		if q.Customer != "" && !ownedBy(r.labels[i].name, q.Customer) {
			continue
		}
		counted, moved := q.Moved[id]
		counted = counted || own && !moved
		now := homes.Standing(i, counted)
		state, cause := now.State, now.Cause
		if counted {
			found.Tally.States[state]++
			found.Tally.Causes[cause].Devices++
			found.Tally.Causes[cause].Rating += now.Rating
		}
		switch {
		case q.Enrolled && !own, !q.Enrolled && !counted:
		case q.State != 0 && q.State != state, q.Cause != 0 && q.Cause != cause, q.Unproved && !now.Unproved:
		case !own && slices.Contains(q.Among, origin):
			found.Guests = append(found.Guests, id)
		default:
			found.list(&q, i, func() Device {
				d := homes.Device(i)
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

func (r *Roster) matches(position int, text string, mayBeID bool) bool {
	m, l := &r.members[position], &r.labels[position]
	if strings.Contains(strings.ToLower(l.Tags), text) || strings.Contains(strings.ToLower(l.name), text) || strings.Contains(strings.ToLower(l.Program), text) {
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

// ownedBy reports whether a device's name is a customer's id, alone or before a slash.
func ownedBy(name, customer string) bool {
	rest, found := strings.CutPrefix(name, customer)
	return found && (rest == "" || rest[0] == '/')
}
