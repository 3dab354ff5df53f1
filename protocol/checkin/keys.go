package checkin

import (
	"encoding/hex"
	"errors"
)

// An Epoch names one of the cluster's secrets, and the traffic keys derived from
// it. Epochs are compared only for equality, so the count may wrap.
type Epoch uint16

// A PublicKey is a device's X25519 key, or a node's or the authority's Ed25519 key.
type PublicKey [32]byte

// MarshalText writes the key in hex.
func (k PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText reads what MarshalText wrote.
func (k *PublicKey) UnmarshalText(text []byte) error { return ParseKey((*[32]byte)(k), text) }

// ParseKey reads any of the project's keys from hex. Its error does not repeat the text.
func ParseKey(key *[32]byte, text []byte) error {
	decoded, err := hex.DecodeString(string(text))
	if err != nil || len(decoded) != len(key) {
		return errors.New("a key is 64 hex digits")
	}
	*key = [32]byte(decoded)
	return nil
}

// Gateways are the ids of the nodes at which a device is asked to check in. There are five, as a group
// has five seats, so three are left after the loss of any two nodes. The zero value asks for no
// change.
type Gateways [5]uint16
