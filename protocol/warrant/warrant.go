// Package warrant is what the off-line authority signs for homes that are already enrolled. A node can pass a
// warrant on, or withhold it, but cannot make one (promise 9).
package warrant

import (
	"crypto/ed25519"
	"encoding/base64"
	"errors"

	"prearm/protocol/checkin"
	"prearm/protocol/wire"
)

// Signed is a warrant's bytes, followed by the authority's signature. In JSON it is in base64.
type Signed string

// ErrForged says that a warrant does not bear the authority's signature.
var ErrForged = errors.New("it is not signed by this cluster's authority")

// MarshalText writes s in base64.
func (s Signed) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, []byte(s)), nil
}

// UnmarshalText reads what MarshalText wrote.
func (s *Signed) UnmarshalText(text []byte) error {
	b, err := base64.StdEncoding.AppendDecode(nil, text)
	*s = Signed(b)
	return err
}

// MarshalBinary returns the bytes, for encoders that take a string to be text.
func (s Signed) MarshalBinary() ([]byte, error) { return []byte(s), nil }

// UnmarshalBinary reads what MarshalBinary wrote.
func (s *Signed) UnmarshalBinary(b []byte) error {
	*s = Signed(b)
	return nil
}

// sign puts a label before what it signs, so that no other signature of the authority's passes for this one.
func sign(authority ed25519.PrivateKey, label string, body []byte) Signed {
	return Signed(append(body, ed25519.Sign(authority, append([]byte(label), body...))...))
}

func (s Signed) open(authority checkin.PublicKey, label string) (wire.Reader, error) {
	end := len(s) - ed25519.SignatureSize
	if end < 0 || authority == (checkin.PublicKey{}) || !ed25519.Verify(authority[:], []byte(label+string(s[:end])), []byte(s[end:])) {
		return wire.Reader{}, ErrForged
	}
	return wire.NewReader([]byte(s[:end])), nil
}
