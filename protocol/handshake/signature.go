package handshake

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha512"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"prearm/protocol/checkin"
	"prearm/protocol/wire"
)

// Every node can work out a device's traffic key, so a stolen one could file reports in its name. A request
// that carries any is therefore signed with the device's own key, which no node has (promise 9).
// That is an X25519 key, so the signature is XEdDSA's: https://signal.org/docs/specifications/xeddsa/.

func signedMessage(id checkin.DeviceID, body []byte) []byte {
	return append(wire.Fixed([]byte("prearm reports"), id), body...)
}

// Sign adds the device's signature to an encoded request, whose memory it may reuse.
func (k DeviceKey) Sign(id checkin.DeviceID, body []byte) []byte {
	message := signedMessage(id, body)
	private, _ := edwards25519.NewScalar().SetBytesWithClamping(k[:]) // it has 32 bytes
	public := new(edwards25519.Point).ScalarBaseMult(private).Bytes()
	// An X25519 public key does not tell a point from its negative, so the one whose sign is 0 is used.
	if public[31]&0x80 != 0 {
		private.Negate(private)
		public[31] &^= 0x80
	}
	var random [64]byte
	rand.Read(random[:])
	r := hashToScalar([]byte{0xfe}, bytes.Repeat([]byte{0xff}, 31), private.Bytes(), message, random[:])
	commitment := new(edwards25519.Point).ScalarBaseMult(r).Bytes()
	s := edwards25519.NewScalar().MultiplyAdd(hashToScalar(commitment, public, message), private, r)
	return checkin.WithSignature(body, append(commitment, s.Bytes()...))
}

func hashToScalar(parts ...[]byte) *edwards25519.Scalar {
	sum := sha512.Sum512(bytes.Join(parts, nil))
	s, _ := edwards25519.NewScalar().SetUniformBytes(sum[:]) // it has 64 bytes
	return s
}

// Verify returns an encoded request without its signature, and reports whether the holder of the key made that.
func Verify(key checkin.PublicKey, id checkin.DeviceID, signed []byte) (body []byte, ok bool) {
	body, signature := checkin.CutSignature(signed)
	if signature == nil || key == (checkin.PublicKey{}) {
		return nil, false
	}
	u, _ := new(field.Element).SetBytes(key[:]) // it has 32 bytes
	one, y := new(field.Element).One(), new(field.Element)
	y.Invert(y.Add(u, one)).Multiply(y, new(field.Element).Subtract(u, one)) // (u - 1) / (u + 1)
	return body, ed25519.Verify(y.Bytes(), signedMessage(id, body), signature)
}
