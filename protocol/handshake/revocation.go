package handshake

import (
	"crypto/ed25519"
	"encoding/hex"
	"errors"

	"prearm/protocol/checkin"
	"prearm/protocol/wire"
)

// A Revocation is the authority's signature on the end of one device's service. A node can pass it on, but cannot
// make one, and so cannot end a home's service for good (promise 9).
type Revocation [ed25519.SignatureSize]byte

// SignRevocation ends the service of the device that has this id and key.
func SignRevocation(authority ed25519.PrivateKey, id checkin.DeviceID, key checkin.PublicKey) Revocation {
	return Revocation(ed25519.Sign(authority, revoked(id, key)))
}

// Valid reports whether the authority signed r for the device that has this id and key.
func (r Revocation) Valid(authority checkin.PublicKey, id checkin.DeviceID, key checkin.PublicKey) bool {
	return ed25519.Verify(authority[:], revoked(id, key), r[:])
}

// Append appends the answer to a revoked device's hello.
func (r Revocation) Append(b []byte) []byte { return append(append(b, kindRevocation), r[:]...) }

// MarshalText writes the signature in hex.
func (r Revocation) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, r[:]), nil }

// UnmarshalText reads what MarshalText wrote.
func (r *Revocation) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(r)) {
		return errors.New("a revocation's signature is 128 hex digits")
	}
	_, err := hex.Decode(r[:], text)
	return err
}

// revoked covers the key, since a cluster that is restored from an old backup may give the id to another home.
func revoked(id checkin.DeviceID, key checkin.PublicKey) []byte {
	return append(wire.Fixed([]byte("prearm revoked"), id), key[:]...)
}
