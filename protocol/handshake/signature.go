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
	return append(wire.Fixed(append(make([]byte, 0, 256), "prearm reports"...), id), body...)
}

// Sign adds the device's signature to an encoded request, whose memory it may reuse.
func (k DeviceKey) Sign(id checkin.DeviceID, body []byte) []byte { return new(pen).sign(k, id, body) }

// A pen signs with one key. Nearly all the work of a signature is its nonce, which need not depend on the
// message. So the pen is filled with one in calm, and a report then costs a hash.
//
// Two signatures with one nonce would give the key away. So a filled pen is never copied, and never kept on disk.
type pen struct {
	private, nonce     edwards25519.Scalar
	public, commitment [32]byte
	filled             bool
}

func (p *pen) load(k DeviceKey) {
	_, _ = p.private.SetBytesWithClamping(k[:]) // it has 32 bytes
	p.public = [32]byte(new(edwards25519.Point).ScalarBaseMult(&p.private).Bytes())
	// An X25519 public key does not tell a point from its negative, so the one whose sign is 0 is used.
	if p.public[31]&0x80 != 0 {
		p.private.Negate(&p.private)
		p.public[31] &^= 0x80
	}
}

// fill makes the next signature's nonce, unless there is one. The news is any bytes that differ each time: they
// keep the nonce new even if the device's random numbers repeat after a boot.
func (p *pen) fill(k DeviceKey, news ...[]byte) {
	if p.filled {
		return
	}
	if p.public == [32]byte{} {
		p.load(k)
	}
	var random [64]byte
	rand.Read(random[:])
	p.nonce = hashToScalar([]byte{0xfe}, bytes.Repeat([]byte{0xff}, 31), p.private.Bytes(), bytes.Join(news, nil), random[:])
	p.commitment = [32]byte(new(edwards25519.Point).ScalarBaseMult(&p.nonce).Bytes())
	p.filled = true
}

func (p *pen) sign(k DeviceKey, id checkin.DeviceID, body []byte) []byte {
	message := signedMessage(id, body)
	p.fill(k, message)
	s := hashToScalar(p.commitment[:], p.public[:], message)
	s.MultiplyAdd(&s, &p.private, &p.nonce)
	p.nonce, p.filled = edwards25519.Scalar{}, false
	return checkin.WithSignature(body, append(append(make([]byte, 0, ed25519.SignatureSize), p.commitment[:]...), s.Bytes()...))
}

func hashToScalar(parts ...[]byte) (s edwards25519.Scalar) {
	hash := sha512.New()
	for _, part := range parts {
		hash.Write(part)
	}
	_, _ = s.SetUniformBytes(hash.Sum(make([]byte, 0, sha512.Size))) // it has 64 bytes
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
