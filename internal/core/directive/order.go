package directive

import (
	"cmp"
	"maps"
	"slices"

	"prearm/internal/core/filing"
	"prearm/internal/core/logbook"
	"prearm/internal/core/moves"
	"prearm/internal/core/roster"
	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// An Order is an operator's change to a shard. It does one of the things below. The fleet group logs it first,
// and its leader delivers each shard's orders in sequence. The last may arrive twice, so repeating it must change nothing.
type Order struct {
	Place Place `json:",omitzero"`
	// Repeats, unless zero, is the place at which the shard once obeyed it. The shard may have lost that entry.
	Repeats Place `json:",omitzero"`
	// Obeyed, unless zero, is the cluster time at which the fleet group first heard that it had been. Without Repeats, it is that of a forgotten order, by the authority's word.
	Obeyed unit.UTC `json:",omitempty"`

	Enroll roster.Applicants `json:",omitempty"`
	// Tags, with Enroll, has those of each applicant, or is nil. One that is already a member keeps its own.
	Tags []string `json:",omitempty"`
	// LeastShare, with Enroll, is the shard's part of the least share that is sold for any time. Zero sets no bound on fallbacks.
	LeastShare unit.Watts `json:",omitempty"`

	Revoke []roster.Revoked `json:",omitempty"`
	// Disown says that the revoked devices were never the fleet's, so their shares are free at once.
	Disown bool `json:",omitempty"`
	// Former, with or without Revoke, are devices that are disowned in other shards, and may once have been in this one.
	Former []checkin.DeviceID `json:",omitempty"`

	Suspension Suspension      `json:",omitzero"`
	Transfer   *moves.Transfer `json:",omitempty"`
	Edit       *Edit           `json:",omitempty"`
	// Arrivals date some moves that repeat forgotten ones.
	Arrivals []moves.Arrival `json:",omitempty"`
	// Past is the first order of a shard that joins its region after a restore or an accepted loss.
	Past   logbook.Past    `json:",omitempty"`
	Resave filing.Resaving `json:",omitempty"`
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
func (o Order) Lasting(parcels Retagger) (_ Order, tags map[checkin.DeviceID]string) {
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
	return o.withParcelsTagged(parcels, func(id checkin.DeviceID, own string) string {
		tags[id] = own
		return ""
	}), tags
}

// Tagged gives a lasting order some of its tags back.
func (o Order) Tagged(tags map[checkin.DeviceID]string, parcels Retagger) Order {
	if len(tags) == 0 || o.Transfer != nil {
		return o.withParcelsTagged(parcels, func(id checkin.DeviceID, _ string) string { return tags[id] })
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

// A Retagger returns a moving device's parcel with the tags that retag gives, for its id and its present ones. Only a shard knows that encoding.
type Retagger func(parcel []byte, retag func(checkin.DeviceID, string) string) []byte

func (o Order) withParcelsTagged(parcels Retagger, retag func(checkin.DeviceID, string) string) Order {
	if o.Transfer == nil {
		return o
	}
	o.Transfer = new(*o.Transfer)
	o.Transfer.Adopt = slices.Clone(o.Transfer.Adopt)
	for i, packed := range o.Transfer.Adopt {
		o.Transfer.Adopt[i] = parcels(packed, retag)
	}
	return o
}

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

// Append appends the encoded place to b.
func (p Place) Append(b []byte) []byte {
	return wire.Uint(wire.Uint(wire.Uint(b, p.Epoch), p.LastTheft), p.Number)
}

// ReadPlace reads what Append wrote.
func ReadPlace(r *wire.Reader) Place {
	return Place{Epoch: r.Uint(), LastTheft: r.Uint(), Number: r.Uint()}
}

// AppendOrder appends an order, or nil.
func AppendOrder(b []byte, o *Order) []byte {
	if b = wire.Flags(b, o != nil); o == nil {
		return b
	}
	b = wire.Uint(wire.List(wire.Uint(o.Repeats.Append(o.Place.Append(b)), o.Obeyed), o.Enroll, roster.AppendApplication), o.LeastShare)
	b = wire.List(wire.Flags(wire.List(b, o.Revoke, roster.AppendRevoked), o.Disown), o.Former, wire.Fixed)
	b = wire.Bytes(wire.List(moves.AppendTransfer(b, o.Transfer), o.Past, appendRange), o.Resave)
	b = wire.List(wire.List(b, o.Arrivals, moves.AppendArrival), o.Tags, wire.Bytes[string])

	return appendEdit(wire.Uint(wire.Uint(b, o.Suspension.Action), o.Suspension.Device), o.Edit)
}

// ReadOrder reads what AppendOrder wrote.
func ReadOrder(r *wire.Reader) *Order {
	var present bool
	if r.Flags(&present); !present {
		return nil
	}
	o := &Order{Place: ReadPlace(r), Repeats: ReadPlace(r), Obeyed: unit.UTC(r.Uint()), Enroll: wire.ReadList(r, roster.ReadApplication), LeastShare: unit.Watts(r.Uint())}
	o.Revoke = wire.ReadList(r, roster.ReadRevoked)
	r.Flags(&o.Disown)
	o.Former = wire.ReadList(r, func(r *wire.Reader) checkin.DeviceID { return checkin.DeviceID(r.Fixed()) })
	o.Transfer, o.Past, o.Resave = moves.ReadTransfer(r), wire.ReadList(r, readRange), append(filing.Resaving(nil), r.Bytes()...)
	o.Arrivals, o.Tags = wire.ReadList(r, moves.ReadArrival), wire.ReadList(r, func(r *wire.Reader) string { return string(r.Bytes()) })

	o.Suspension = Suspension{Action: SuspensionAction(r.UpTo(uint64(ResumeAll))), Device: checkin.DeviceID(r.Uint())}
	o.Edit = readEdit(r)
	return o
}

func appendRange(b []byte, r timeline.Range) []byte { return wire.Uint(wire.Uint(b, r.From), r.To) }

func readRange(r *wire.Reader) timeline.Range {
	return timeline.Range{From: unit.UTC(r.UpTo(uint64(unit.LastUTC))), To: unit.UTC(r.UpTo(uint64(unit.LastUTC)))}
}
