package shard

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"slices"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// ErrOutOfTurn is the outcome of an order that is older than the shard's last, or is not of its epoch. It changes nothing.
var ErrOutOfTurn = errors.New("the order is out of turn")

// ErrSuperseded is the first of those cases.
var ErrSuperseded = fmt.Errorf("%w: the shard has obeyed a later one", ErrOutOfTurn)

// An Order is an operator's change to a shard. It does one of the things below. The fleet group logs it first,
// and its leader delivers each shard's orders in sequence. The last may arrive twice, so repeating it must change nothing.
type Order struct {
	Place Place `json:",omitzero"`
	// Repeats, unless zero, is the place at which the shard once obeyed it. The shard may have lost that entry.
	Repeats Place `json:",omitzero"`
	// Obeyed, unless zero, is the cluster time at which the fleet group first heard that it had been. Without Repeats, it is that of a forgotten order, by the authority's word.
	Obeyed unit.UTC `json:",omitempty"`

	Enroll Applicants `json:",omitempty"`
	// Tags, with Enroll, has those of each applicant, or is nil. One that is already a member keeps its own.
	Tags []string `json:",omitempty"`
	// LeastShare, with Enroll, is the shard's part of the least share that is sold for any time. Zero sets no bound on fallbacks.
	LeastShare unit.Watts `json:",omitempty"`

	Revoke []Revoked `json:",omitempty"`
	// Disown says that the revoked devices were never the fleet's, so their shares are free at once.
	Disown bool `json:",omitempty"`
	// Former, with or without Revoke, are devices that are disowned in other shards, and may once have been in this one.
	Former []checkin.DeviceID `json:",omitempty"`

	Suspension Suspension `json:",omitzero"`
	Transfer   *Transfer  `json:",omitempty"`
	Edit       *Edit      `json:",omitempty"`
	// Arrivals date some moves that repeat forgotten ones.
	Arrivals []Arrival `json:",omitempty"`
	// Past is the first order of a shard that joins its region after a restore or an accepted loss.
	Past   Past     `json:",omitempty"`
	Resave Resaving `json:",omitempty"`
}

// Devices returns those that the order must find in its shard. A name is forgotten in every shard that has had it.
func (o *Order) Devices() []checkin.DeviceID {
	named := []checkin.DeviceID{o.Suspension.Device}
	for _, r := range o.Revoke {
		named = append(named, r.Device)
	}
	if o.Edit != nil && !o.Edit.Forget {
		named = append(named, o.Edit.Devices...)
	}
	return slices.DeleteFunc(named, func(id checkin.DeviceID) bool { return id == 0 })
}

// Lasting returns the order without what may have to be erased, which is tags and reports. It also returns the tags that it
// gives each device, which may be none.
func (o Order) Lasting() (_ Order, tags map[checkin.DeviceID]string) {
	tags, o.Resave = make(map[checkin.DeviceID]string), nil
	for i, own := range o.Tags[:min(len(o.Tags), len(o.Enroll))] {
		tags[o.Enroll[i].ID] = own
	}
	o.Tags = nil
	if e := o.Edit; e != nil && e.Retag {
		for _, id := range e.Devices {
			tags[id] = e.Tags
		}
		if e.Tags != "" {
			if o.Edit = new(*e); e.Rating == 0 {
				o.Edit = nil
			} else {
				o.Edit.Retag, o.Edit.Tags = false, ""
			}
		}
	}
	return o.withParcelsTagged(func(id checkin.DeviceID, own string) string {
		tags[id] = own
		return ""
	}), tags
}

// Tagged gives a lasting order some of its tags back.
func (o Order) Tagged(tags map[checkin.DeviceID]string) Order {
	if len(tags) == 0 || o.Transfer != nil {
		return o.withParcelsTagged(func(id checkin.DeviceID, _ string) string { return tags[id] })
	}
	if len(o.Enroll) > 0 {
		o.Tags = make([]string, len(o.Enroll))
		for i, a := range o.Enroll {
			o.Tags[i] = tags[a.ID]
		}
		return o
	}
	devices := slices.Sorted(maps.Keys(tags))
	e := *cmp.Or(o.Edit, &Edit{Devices: devices}) // a rating is for all that it named, and a later order corrects the tags of the others
	e.Retag, e.Tags, o.Edit = true, tags[devices[0]], &e
	return o
}

func (o Order) withParcelsTagged(retag func(checkin.DeviceID, string) string) Order {
	if o.Transfer == nil {
		return o
	}
	o.Transfer = new(*o.Transfer)
	o.Transfer.Adopt = slices.Clone(o.Transfer.Adopt)
	for i, packed := range o.Transfer.Adopt {
		if p, err := unpack(packed); err == nil {
			if tags := retag(p.member.ID, p.label.tags); tags != p.label.tags {
				p.label.tags = tags
				o.Transfer.Adopt[i] = p.pack(&p.stubs)
			}
		}
	}
	return o
}

// LastOrder returns the place of the last order that the shard obeyed.
func (s *Shard) LastOrder() Place { return s.lastOrder }

// A Place puts a shard's orders in sequence. The Number alone would not do: it can go back when an epoch
// begins, and a thief may have forged a high one.
type Place struct {
	_ struct{} `cbor:",toarray"`

	// Epoch and LastTheft are those of the fleet config under which the order is delivered.
	Epoch, LastTheft uint64 `json:",omitempty"`
	Number           uint64
}

// Before reports whether p comes earlier in the sequence.
func (p Place) Before(o Place) bool {
	return cmp.Or(cmp.Compare(p.Epoch, o.Epoch), cmp.Compare(p.LastTheft, o.LastTheft), cmp.Compare(p.Number, o.Number)) < 0
}

// obey carries out an order, unless it could undo a later one (promise 6). It returns the applicants as members.
func (s *Shard) obey(o *Order) ([]Member, error) {
	place := cmp.Or(o.Repeats, o.Place)
	if place.Before(s.lastOrder) {
		return nil, ErrSuperseded
	}
	if o.Place.Epoch > s.assignment.Epoch || o.Place.LastTheft > s.assignment.LastTheft {
		return nil, ErrOutOfTurn
	}
	// The orders that the shard has lost come first, and the fleet group sends those once it has begun a new epoch.
	if o.Place.Epoch != 0 && (s.awaitsEpoch() || o.Place.Epoch < s.assignment.Epoch) {
		return nil, ErrOutOfTurn
	}
	s.lastOrder = place
	s.disownFormer(o.Former)
	switch {
	case len(o.Enroll) > 0:
		if o.Repeats != (Place{}) {
			defer s.backdate(len(s.roster.members))
		}
		defer s.tagNewcomers(o, len(s.roster.members))
		return s.enroll(o.Enroll, o.LeastShare)
	case len(o.Revoke) > 0:
		return nil, s.revokeAll(o.Revoke, o.Disown, s.dateOf(o))
	case o.Suspension.Action != 0:
		return nil, s.applySuspension(o.Suspension)
	case o.Edit != nil:
		s.edit(o.Edit)
	case o.Transfer != nil:
		s.transfer(o.Transfer, s.dateOf(o))
	case len(o.Arrivals) > 0:
		s.dateArrivals(o.Arrivals)
	case len(o.Past) > 0:
		s.takePast(o.Past)
	case len(o.Resave) > 0:
		s.resaving = o.Resave
	}
	return nil, nil
}

// tagNewcomers gives an enrolment's tags to the members from a position on.
func (s *Shard) tagNewcomers(o *Order, first int) {
	for n, tags := range o.Tags[:min(len(o.Tags), len(o.Enroll))] {
		if i, known := s.roster.positions.Find(o.Enroll[n].ID); known && i >= first && len(tags) <= MaxTagBytes {
			s.roster.labels[i].tags = tags
		}
	}
}

// Append appends the encoded place to b.
func (p Place) Append(b []byte) []byte {
	return wire.Uint(wire.Uint(wire.Uint(b, p.Epoch), p.LastTheft), p.Number)
}

// ReadPlace reads what Append wrote.
func ReadPlace(r *wire.Reader) Place {
	return Place{Epoch: r.Uint(), LastTheft: r.Uint(), Number: r.Uint()}
}

// appendOrder appends an order, or nil.
func appendOrder(b []byte, o *Order) []byte {
	if b = wire.Flags(b, o != nil); o == nil {
		return b
	}
	b = wire.Uint(wire.List(wire.Uint(o.Repeats.Append(o.Place.Append(b)), o.Obeyed), o.Enroll, appendApplication), o.LeastShare)
	b = wire.List(wire.Flags(wire.List(b, o.Revoke, appendRevoked), o.Disown), o.Former, wire.Fixed)
	b = wire.Bytes(wire.List(appendTransfer(b, o.Transfer), o.Past, appendRange), o.Resave)
	b = wire.List(wire.List(b, o.Arrivals, appendArrival), o.Tags, wire.Bytes[string])

	return appendEdit(wire.Uint(wire.Uint(b, o.Suspension.Action), o.Suspension.Device), o.Edit)
}

func readOrder(r *wire.Reader) *Order {
	var present bool
	if r.Flags(&present); !present {
		return nil
	}
	o := &Order{Place: ReadPlace(r), Repeats: ReadPlace(r), Obeyed: unit.UTC(r.Uint()), Enroll: wire.ReadList(r, readApplication), LeastShare: unit.Watts(r.Uint())}
	o.Revoke = wire.ReadList(r, readRevoked)
	r.Flags(&o.Disown)
	o.Former = wire.ReadList(r, func(r *wire.Reader) checkin.DeviceID { return checkin.DeviceID(r.Fixed()) })
	o.Transfer, o.Past, o.Resave = readTransfer(r), wire.ReadList(r, readRange), append(Resaving(nil), r.Bytes()...)
	o.Arrivals, o.Tags = wire.ReadList(r, readArrival), wire.ReadList(r, func(r *wire.Reader) string { return string(r.Bytes()) })

	o.Suspension = Suspension{Action: SuspensionAction(r.UpTo(uint64(ResumeAll))), Device: checkin.DeviceID(r.Uint())}
	o.Edit = readEdit(r)
	return o
}

// Applicants are the bulk of an enrolment, so they are encoded compactly wherever they go.
type Applicants []Applicant

// MarshalBinary writes them as a log entry does.
func (a Applicants) MarshalBinary() ([]byte, error) { return wire.List(nil, a, appendApplication), nil }

// UnmarshalBinary reads what MarshalBinary wrote.
func (a *Applicants) UnmarshalBinary(b []byte) error {
	r := wire.NewReader(b)
	*a = wire.ReadList(&r, readApplication)
	return r.End()
}

// MarshalText is MarshalBinary in base 64.
func (a Applicants) MarshalText() ([]byte, error) {
	b, err := a.MarshalBinary()
	return base64.StdEncoding.AppendEncode(nil, b), err
}

// UnmarshalText reads what MarshalText wrote.
func (a *Applicants) UnmarshalText(text []byte) error {
	b, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return err
	}
	return a.UnmarshalBinary(b)
}
