package roster

import (
	"prearm/api"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// An Applicant is a device to be enrolled.
type Applicant struct {
	ID     checkin.DeviceID // from Place
	Name   string
	Kind   checkin.Kind
	Rating unit.Watts
	// PublicKey is what the device's traffic keys are sealed to.
	PublicKey checkin.PublicKey
	// Holds, unless nil, is the fallback that it already holds, from an enrolment that the shard may have lost. A Member has none.
	Holds *plan.Curve
	// HeldRating, with Holds, is the rating in that credential. If it is above Rating, the device has been rated lower since. A Member has none.
	HeldRating unit.Watts `json:",omitempty"`
}

// A Member is an enrolled device.
type Member struct {
	Applicant
	Fallback plan.Curve
	Enrolled unit.UTC
	Revoked  unit.UTC // zero unless it has been revoked
	// Index is the log entry that enrolled it, and RevokedIndex the one that revoked it.
	Index, RevokedIndex uint64
	// DisownedIndex, unless zero, is the entry which said that it was never the fleet's.
	DisownedIndex uint64
	// Earliest, unless zero, says that the enrolment repeats one which the shard had forgotten, and which came after that moment.
	Earliest checkin.Moment
	// In an [extract.Extract], cluster time was ahead of Enrolled and of Revoked by so much.
	EnrolledAhead, RevokedAhead unit.UTC
	// RevokedInGap, in an [extract.Extract], says that Revoked is the date of a forgotten revocation. The shard may have served it until that was repeated.
	RevokedInGap bool
	// OutSince, in an [extract.Extract] for an event, is zero unless it had been removed by the event's end. It has held no share since.
	OutSince unit.UTC `json:",omitempty"`
	// revokedEra, unless zero, is that of a revocation in another shard: see [Member.Follow].
	revokedEra checkin.Era
}

// A Label is what the operator and a device's program have said of it.
type Label struct {
	Program string
	Tags    string // with spaces between them
}

// A label is all the text that a shard keeps of one device. The rest of its state has no pointers, so the
// garbage collector reads none of it, and a node can afford to collect often: see journal/node-memory.md.
type label struct {
	name string
	Label
}

// A membership is a [Member] as the roster keeps it, without its name.
type membership struct {
	ID                                 checkin.DeviceID
	Kind                               checkin.Kind
	Rating                             unit.Watts
	PublicKey                          checkin.PublicKey
	Revoked, Enrolled                  unit.UTC
	Fallback                           plan.Curve
	Index, RevokedIndex, DisownedIndex uint64
	Earliest                           checkin.Moment
}

func membershipOf(m *Member) membership {
	return membership{
		ID: m.ID, Kind: m.Kind, Rating: m.Rating, PublicKey: m.PublicKey, Fallback: m.Fallback, Enrolled: m.Enrolled, Revoked: m.Revoked,
		Index: m.Index, RevokedIndex: m.RevokedIndex, DisownedIndex: m.DisownedIndex, Earliest: m.Earliest,
	}
}

// Member returns the one at a position.
func (r *Roster) Member(position int) Member {
	m := &r.members[position]
	return Member{
		Applicant: Applicant{ID: m.ID, Name: r.labels[position].name, Kind: m.Kind, Rating: m.Rating, PublicKey: m.PublicKey},
		Fallback:  m.Fallback, Enrolled: m.Enrolled, Revoked: m.Revoked,
		Index: m.Index, RevokedIndex: m.RevokedIndex, DisownedIndex: m.DisownedIndex, Earliest: m.Earliest,
	}
}

// MaxTagBytes bounds one device's tags, with the spaces between them.
const MaxTagBytes = api.MaxTagBytes

// ID returns a member's id.
func (r *Roster) ID(position int) checkin.DeviceID { return r.members[position].ID }

// Name returns a member's name, which is empty once it is forgotten.
func (r *Roster) Name(position int) string { return r.labels[position].name }

// Rating returns the highest that a member has had.
func (r *Roster) Rating(position int) unit.Watts { return r.members[position].Rating }

// Revoked reports whether a member is.
func (r *Roster) Revoked(position int) bool { return r.members[position].Revoked != 0 }

// Disowned reports whether a member was never the fleet's.
func (r *Roster) Disowned(position int) bool { return r.members[position].DisownedIndex != 0 }

// Label returns a member's.
func (r *Roster) Label(position int) Label { return r.labels[position].Label }

// SetLabel replaces it.
func (r *Roster) SetLabel(position int, l Label) { r.labels[position].Label = l }

// SetTags replaces only its tags.
func (r *Roster) SetTags(position int, tags string) { r.labels[position].Tags = tags }

// SetProgram replaces only its program.
func (r *Roster) SetProgram(position int, program string) { r.labels[position].Program = program }

// Forget erases a member's name and label.
func (r *Roster) Forget(position int) { r.labels[position] = label{} }

// Named returns the id of the member that each name was given to in a shard, or zero.
func (r *Roster) Named(names []string, shard checkin.ShardID) []checkin.DeviceID {
	ids := make([]checkin.DeviceID, len(names))
	for n, name := range names {
		if i, ok := r.Find(checkin.Place(name, []checkin.ShardID{shard})); ok {
			ids[n] = r.ID(i)
		}
	}
	return ids
}
