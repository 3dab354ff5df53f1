package checkin

import (
	"bytes"
	"slices"
)

// Canonical returns the one spelling of a device's key. X25519 ignores the top bit, and works modulo 2²⁵⁵ − 19.
func (k PublicKey) Canonical() PublicKey {
	k[31] &= 0x7f
	if k[0] >= 0xed && bytes.Count(k[1:31], []byte{0xff}) == 30 && k[31] == 0x7f {
		return PublicKey{k[0] - 0xed}
	}
	return k
}

// lowOrderKeys give every private key the same shared secret, so no handshake can be made with one.
var lowOrderKeys = []PublicKey{
	{0},
	{1},
	mustKey("e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800"),
	mustKey("5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157"),
	mustKey("ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"),
}

// HasLowOrder reports whether a device's key is one of the few that keep nothing secret.
func (k PublicKey) HasLowOrder() bool { return slices.Contains(lowOrderKeys, k.Canonical()) }

func mustKey(text string) (key PublicKey) {
	if err := key.UnmarshalText([]byte(text)); err != nil {
		panic(err) // the texts are constants
	}
	return key
}
