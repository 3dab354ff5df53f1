package roster

import (
	"crypto/ed25519"
	"maps"
	"slices"

	"prearm/protocol/checkin"
	"prearm/protocol/wire"
)

// Claimant returns a device's position in the roster, and its key. That is zero if it is unknown or revoked.
func (r *Roster) Claimant(id checkin.DeviceID) (position int, _ checkin.PublicKey) {
	i, ok := r.Find(id)
	if !ok || r.members[i].Revoked != 0 {
		return 0, checkin.PublicKey{}
	}
	return i, r.members[i].PublicKey
}

// EnrolledKeys returns the keys of up to limit members, revoked or not, from a position. No position's key ever changes.
func (r *Roster) EnrolledKeys(from, limit int) []checkin.PublicKey {
	keys := make([]checkin.PublicKey, max(min(limit, len(r.members)-from), 0))
	for i := range keys {
		keys[i] = r.members[from+i].PublicKey
	}
	return keys
}

// A Revocation is the authority's signature on the end of a device's service. A shard only keeps it, for the device to check.
type Revocation = [ed25519.SignatureSize]byte

// A Revoked is a device that an order shuts out.
type Revoked struct {
	Device checkin.DeviceID
	// Signature, unless nil, is kept for the device to fetch.
	Signature *Revocation `json:",omitempty"`
}

// AppendRevoked appends one, encoded, to b.
func AppendRevoked(b []byte, d Revoked) []byte {
	return appendRevocation(wire.Fixed(b, d.Device), d.Signature)
}

// ReadRevoked reads what AppendRevoked wrote.
func ReadRevoked(r *wire.Reader) Revoked {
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
func (r *Roster) Admission(id checkin.DeviceID) Admission {
	_, key := r.Claimant(id)
	return Admission{key, r.revocations[id]}
}

// Revocation returns a device's, or nil.
func (r *Roster) Revocation(id checkin.DeviceID) *Revocation { return r.revocations[id] }

// KeepRevocation keeps a revoked device's for it to fetch, unless it is nil.
func (r *Roster) KeepRevocation(id checkin.DeviceID, signed *Revocation) {
	r.revocations.keep(id, signed)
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
