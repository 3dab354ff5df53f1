package handshake

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hpke"
	"crypto/rand"
	"encoding/hex"

	"filippo.io/edwards25519"

	"prearm/protocol/checkin"
)

// The HPKE suite (RFC 9180) that carries a traffic key to its device.
var (
	kem  = hpke.DHKEM(ecdh.X25519())
	kdf  = hpke.HKDFSHA256()
	aead = hpke.AES256GCM()
)

// A DeviceKey is an X25519 private key. It never leaves the device that made it.
type DeviceKey [32]byte

// NewDeviceKey makes a key.
func NewDeviceKey() (k DeviceKey) {
	rand.Read(k[:])
	return k
}

// Public returns the public key, which is given to the cluster at enrolment.
func (k DeviceKey) Public() checkin.PublicKey {
	// The Edwards form has a table for its base point, and so takes a third of X25519's time.
	private, _ := edwards25519.NewScalar().SetBytesWithClamping(k[:]) // it has 32 bytes
	return checkin.PublicKey(new(edwards25519.Point).ScalarBaseMult(private).BytesMontgomery())
}

// exchanger is crypto/ecdh's private key, which takes as long to make as to use.
func (c *Client) exchanger() *ecdh.PrivateKey {
	if c.own == nil {
		c.own, _ = ecdh.X25519().NewPrivateKey(c.config.Key[:]) // any 32 bytes are an X25519 key
	}
	return c.own
}

// MarshalText writes the key in hex.
func (k DeviceKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText reads what MarshalText wrote.
func (k *DeviceKey) UnmarshalText(text []byte) error { return checkin.ParseKey((*[32]byte)(k), text) }

// A SigningKey is the seed of a node's or the authority's Ed25519 key.
type SigningKey [ed25519.SeedSize]byte

// Private returns the key in the form that signs.
func (k SigningKey) Private() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(k[:]) }

// Public returns the public key, with which homes check signatures.
func (k SigningKey) Public() checkin.PublicKey {
	return checkin.PublicKey(k.Private().Public().(ed25519.PublicKey))
}

// MarshalText writes the key in hex.
func (k SigningKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText reads what MarshalText wrote.
func (k *SigningKey) UnmarshalText(text []byte) error { return checkin.ParseKey((*[32]byte)(k), text) }
