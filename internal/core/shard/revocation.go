package shard

import (
	"crypto/ed25519"
	"maps"
	"slices"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// A Revocation is the authority's signature on the end of a device's service. A shard only keeps it, for the device to check.
type Revocation = [ed25519.SignatureSize]byte

// A Revoked is a device that an order shuts out.
type Revoked struct {
	Device checkin.DeviceID
	// Signature, unless nil, is kept for the device to fetch.
	Signature *Revocation `json:",omitempty"`
}

// revokeAll returns ErrNotEnrolled if one of the devices is not. It revokes the others even so.
func (s *Shard) revokeAll(devices []Revoked, disown bool, at unit.UTC) (failure error) {
	for _, d := range devices {
		if err := s.revoke(d.Device, disown, at); err != nil {
			failure = err
		} else {
			s.roster.revocations.keep(d.Device, d.Signature)
		}
	}
	return failure
}

func appendRevoked(b []byte, d Revoked) []byte {
	return appendRevocation(wire.Fixed(b, d.Device), d.Signature)
}

func readRevoked(r *wire.Reader) Revoked {
	return Revoked{checkin.DeviceID(r.Fixed()), readRevocation(r)}
}

// revocations are those of the revoked members that have one.
type revocations map[checkin.DeviceID]*Revocation

// An Admission is what a gateway needs to answer a device's hello. It is zero for a stranger.
type Admission struct {
	// PublicKey is zero once the device is revoked.
	PublicKey  checkin.PublicKey
	Revocation *Revocation
}

// Admission returns a device's.
func (s *Shard) Admission(id checkin.DeviceID) Admission {
	return Admission{s.PublicKey(id), s.roster.revocations[id]}
}

// Append appends the encoded admission to b.
func (a Admission) Append(b []byte) []byte {
	return appendRevocation(append(b, a.PublicKey[:]...), a.Revocation)
}

// ReadAdmission reads what Append wrote.
func ReadAdmission(r *wire.Reader) (a Admission) {
	copy(a.PublicKey[:], r.Take(len(a.PublicKey)))
	a.Revocation = readRevocation(r)
	return a
}

func (all *revocations) keep(id checkin.DeviceID, signed *Revocation) {
	if signed == nil {
		return
	}
	if *all == nil {
		*all = make(revocations)
	}
	(*all)[id] = signed
}

func appendRevocations(b []byte, all revocations) []byte {
	return wire.List(b, slices.Sorted(maps.Keys(all)), func(b []byte, id checkin.DeviceID) []byte {
		return appendRevocation(wire.Fixed(b, id), all[id])
	})
}

func readRevocations(r *wire.Reader) (all revocations) {
	for n := r.Count(); n > 0 && !r.Failed(); n-- {
		all.keep(checkin.DeviceID(r.Fixed()), readRevocation(r))
	}
	return all
}

// appendRevocation appends one, or nil.
func appendRevocation(b []byte, signed *Revocation) []byte {
	if b = wire.Flags(b, signed != nil); signed == nil {
		return b
	}
	return append(b, signed[:]...)
}

func readRevocation(r *wire.Reader) *Revocation {
	var present bool
	if r.Flags(&present); !present {
		return nil
	}
	var signed Revocation
	copy(signed[:], r.Take(len(signed)))
	return &signed
}
