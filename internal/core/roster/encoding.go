package roster

import (
	"encoding/base64"
	"math"

	"prearm/internal/core/logbook"
	"prearm/internal/core/piecewise"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// Stream appends the members to a snapshot, and passes b through drain after each.
func (r *Roster) Stream(b []byte, drain func([]byte) []byte) []byte {
	b = wire.Uint(b, len(r.members))
	for i := range r.members {
		b = drain(AppendMember(b, r.Member(i)))
	}
	return b
}

// Read fills an empty roster with what Stream wrote.
func (r *Roster) Read(from *piecewise.Reader) {
	n := from.Count()
	r.positions = PositionsFor(min(n, MaxMembers))
	for r.Reserve(min(n, MaxMembers)); n > 0 && !from.Failed(); n-- {
		var m Member
		from.Next(func(in *wire.Reader) { m = ReadMember(in) })
		r.Add(m)
	}
}

// AppendChanges appends what has been done to the members since their enrolment.
func (r *Roster) AppendChanges(b []byte) []byte {
	return wire.List(wire.List(appendRevocations(b, r.revocations), r.raises, appendRaise), r.comebacks, appendComeback)
}

// ReadChanges reads what AppendChanges wrote.
func (r *Roster) ReadChanges(in *wire.Reader) {
	r.revocations = readRevocations(in)
	r.raises = wire.ReadList(in, func(in *wire.Reader) raise {
		return raise{logbook.ReadPosition(in, r.Len()), in.Uint(), unit.UTC(in.Uint()), unit.Watts(in.Uint())}
	})
	r.comebacks = wire.ReadList(in, func(in *wire.Reader) comeback { return comeback{logbook.ReadPosition(in, r.Len()), in.Uint()} })
}

func appendRaise(b []byte, r raise) []byte {
	return wire.Uint(wire.Uint(wire.Uint(wire.Uint(b, r.position), r.index), r.at), r.from)
}

func appendComeback(b []byte, c comeback) []byte { return wire.Uint(wire.Uint(b, c.position), c.index) }

// Members are sent by the thousand, so they are encoded as a snapshot has them.
type Members []Member

// MarshalBinary writes them compactly.
func (m Members) MarshalBinary() ([]byte, error) { return wire.List(nil, m, AppendMember), nil }

// UnmarshalBinary reads what MarshalBinary wrote.
func (m *Members) UnmarshalBinary(b []byte) error {
	r := wire.NewReader(b)
	*m = wire.ReadList(&r, ReadMember)
	return r.End()
}

// AppendMember appends one, encoded, to b.
func AppendMember(b []byte, m Member) []byte {
	b = checkin.AppendCurve(appendApplicant(b, m.Applicant), m.Fallback)
	b = wire.Uint(wire.Uint(b, m.Enrolled), m.Revoked)
	return m.Earliest.Append(wire.Uint(wire.Uint(wire.Uint(b, m.Index), m.RevokedIndex), m.DisownedIndex))
}

// ReadMember reads what AppendMember wrote.
func ReadMember(r *wire.Reader) Member {
	return Member{
		Applicant: readApplicant(r), Fallback: checkin.ReadCurve(r),
		Enrolled: unit.UTC(r.Uint()), Revoked: unit.UTC(r.Uint()), Index: r.Uint(), RevokedIndex: r.Uint(), DisownedIndex: r.Uint(),
		Earliest: checkin.ReadMoment(r),
	}
}

// AppendCorrected appends one, encoded, to b.
func AppendCorrected(b []byte, m Member) []byte {
	if b = wire.Flags(wire.Int(wire.Int(AppendMember(b, m), m.EnrolledAhead), m.RevokedAhead), m.RevokedInGap, m.OutSince != 0); m.OutSince != 0 {
		b = wire.Int(b, m.OutSince)
	}
	return b
}

// ReadCorrected reads what AppendCorrected wrote.
func ReadCorrected(r *wire.Reader) Member {
	m := ReadMember(r)
	m.EnrolledAhead, m.RevokedAhead = unit.UTC(r.Int()), unit.UTC(r.Int())
	var out bool
	if r.Flags(&m.RevokedInGap, &out); out {
		m.OutSince = unit.UTC(r.Int())
	}
	return m
}

// Applicants are the bulk of an enrolment, so they are encoded compactly wherever they go.
type Applicants []Applicant

// MarshalBinary writes them as a log entry does.
func (a Applicants) MarshalBinary() ([]byte, error) { return wire.List(nil, a, AppendApplication), nil }

// UnmarshalBinary reads what MarshalBinary wrote.
func (a *Applicants) UnmarshalBinary(b []byte) error {
	r := wire.NewReader(b)
	*a = wire.ReadList(&r, ReadApplication)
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

// AppendApplication appends one, encoded, to b.
func AppendApplication(b []byte, a Applicant) []byte {
	b = wire.Flags(appendApplicant(b, a), a.Holds != nil, a.HeldRating != 0)
	if a.HeldRating != 0 {
		b = wire.Int(b, a.HeldRating)
	}
	if c := a.Holds; c != nil { // field by field, so that any curve can be read, and then refused
		b = wire.Uint(wire.Uint(wire.Int(b, c.Watts), c.Shape), c.Level)
	}
	return b
}

// ReadApplication reads what AppendApplication wrote.
func ReadApplication(r *wire.Reader) Applicant {
	a, holds, rated := readApplicant(r), false, false
	if r.Flags(&holds, &rated); rated {
		a.HeldRating = unit.Watts(r.Int())
	}
	if holds {
		a.Holds = &plan.Curve{Watts: unit.Watts(r.Int()), Shape: plan.Shape(r.UpTo(math.MaxUint8)), Level: plan.Level(r.UpTo(math.MaxUint8))}
	}
	return a
}

func appendApplicant(b []byte, a Applicant) []byte {
	b = wire.Uint(wire.Uint(wire.Bytes(wire.Fixed(b, a.ID), a.Name), a.Kind), a.Rating)
	return append(b, a.PublicKey[:]...)
}

func readApplicant(r *wire.Reader) Applicant {
	a := Applicant{
		ID: checkin.DeviceID(r.Fixed()), Name: string(r.Bytes()),
		Kind: checkin.Kind(r.UpTo(math.MaxUint8)), Rating: unit.Watts(r.Uint()),
	}
	copy(a.PublicKey[:], r.Take(len(a.PublicKey)))
	return a
}
