// Package handshake gets a device its traffic key, and keeps its list of gateways up to date. A
// [Client] is the device's end, and the other functions are the gateway's.
//
//	request that the gateway cannot open  ▶  ◀ notice
//	hello, with an old directory       ▶  ◀ piece of the new one
//	hello                              ▶  ◀ welcome: the key, sealed to the device and signed by the node
//	hello, from a revoked device       ▶  ◀ revocation, signed by the authority
//
// A gateway keeps no state between these messages. No answer is longer than the message that it
// answers, so a gateway cannot amplify a flood. docs/protocol.md gives the bytes, and journal/keys.md
// the reasons.
package handshake

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hpke"
	"encoding/binary"
	"math"
	"slices"

	"prearm/protocol/checkin"
	"prearm/protocol/directory"
	"prearm/protocol/seal"
	"prearm/protocol/wire"
)

// The first byte of each message. No sealed check-in starts with one of these.
const (
	kindHello      = 1
	kindNotice     = 2
	kindPiece      = 3
	kindWelcome    = 4
	kindRevocation = 5
)

// HelloSize is what a hello is padded to. A piece of that size holds the whole
// directory of six nodes.
const HelloSize = 600

// These labels go into the encryption and the signature, so that neither is valid for any other kind of message.
const (
	keyLabel     = "prearm key"
	welcomeLabel = "prearm welcome"
)

// A Nonce ties an answer to the hello that asked for it.
type Nonce [16]byte

// A Hello asks for a traffic key. It is not authenticated, and need not be: only the device can
// decrypt the answer.
type Hello struct {
	Device checkin.DeviceID
	Nonce  Nonce
	// Serial is the serial number of the device's directory. Offset is how many bytes of a newer one
	// it already has from this gateway.
	Serial uint64
	Offset int
}

// IsHello reports whether a device's message is a hello, and not a check-in.
func IsHello(message []byte) bool { return len(message) > 0 && message[0] == kindHello }

// Append appends the encoded hello to b.
func (h *Hello) Append(b []byte) []byte {
	end := len(b) + HelloSize
	b = wire.Fixed(append(b, kindHello), h.Device)
	b = append(b, h.Nonce[:]...)
	b = wire.Uint(b, h.Serial)
	b = wire.Uint(b, h.Offset)
	return append(b, make([]byte, end-len(b))...)
}

// ParseHello reads what Append wrote.
func ParseHello(message []byte) (h Hello, err error) {
	if !IsHello(message) || len(message) < HelloSize {
		return h, wire.ErrMalformed
	}
	r := wire.NewReader(message[1:])
	h.Device = checkin.DeviceID(r.Fixed())
	h.Nonce = Nonce(r.Take(len(h.Nonce)))
	h.Serial = r.Uint()
	h.Offset = int(r.UpTo(directory.MaxSize))
	if r.Failed() {
		return h, wire.ErrMalformed
	}
	return h, nil
}

// AppendNotice appends the answer to a request that the gateway could not decrypt, or whose device has a
// [Revocation] to fetch. Anyone who saw the request could forge a notice, but that only makes the device send a hello.
func AppendNotice(b []byte, to seal.RequestID) []byte {
	return append(append(b, kindNotice), to[:]...)
}

// AppendPiece appends the next part of a directory that the device lacks.
func (h *Hello) AppendPiece(b []byte, d *directory.Directory) []byte {
	end := len(b) + HelloSize
	offset := h.Offset
	if offset >= len(d.Signed) {
		offset = 0 // the directory has changed meanwhile
	}
	b = append(append(b, kindPiece), h.Nonce[:]...)
	b = wire.Uint(b, len(d.Signed))
	b = wire.Uint(b, offset)
	rest := d.Signed[offset:]
	return append(b, rest[:min(len(rest), end-len(b))]...)
}

// A Signer is a node, as the directory lists it.
type Signer struct {
	Node uint16
	Key  ed25519.PrivateKey
}

// A TrafficKey seals one device's check-ins, in both directions, for one epoch.
type TrafficKey struct {
	Epoch checkin.Epoch
	Value [32]byte
}

// AppendWelcome appends the answer that gives a device its traffic key. It fails
// only if the enrolled key is one of the few that X25519 cannot use.
func (h *Hello) AppendWelcome(b []byte, from Signer, to checkin.PublicKey, key TrafficKey) ([]byte, error) {
	recipient, err := kem.NewPublicKey(to[:])
	if err != nil {
		return nil, err
	}
	plain := append(binary.BigEndian.AppendUint16(nil, uint16(key.Epoch)), key.Value[:]...)
	sealed, err := hpke.Seal(recipient, kdf, aead, h.keyInfo(), plain)
	if err != nil {
		return nil, err
	}
	start := len(b)
	b = append(append(b, kindWelcome), h.Nonce[:]...)
	b = wire.Uint(b, from.Node)
	b = append(b, sealed...)
	return append(b, ed25519.Sign(from.Key, h.signedPart(b[start:]))...), nil
}

// openWelcome returns the key in a welcome, if a node of the directory signed it.
func (h *Hello) openWelcome(message []byte, d *directory.Directory, own *ecdh.PrivateKey) (key TrafficKey, ok bool) {
	const sealedSize = 32 + 2 + 32 + 16 // HPKE's own key, the epoch, the traffic key and a tag
	r := wire.NewReader(message)
	r.Take(1 + len(h.Nonce))
	node := d.Node(uint16(r.UpTo(math.MaxUint16)))
	sealed := r.Take(sealedSize)
	signature := r.Take(ed25519.SignatureSize)
	if r.End() != nil || node == nil {
		return key, false
	}
	if !ed25519.Verify(node.Key[:], h.signedPart(message[:len(message)-len(signature)]), signature) {
		return key, false
	}
	recipient, _ := hpke.NewDHKEMPrivateKey(own) // it knows X25519
	plain, err := hpke.Open(recipient, kdf, aead, h.keyInfo(), sealed)
	if err != nil {
		return key, false
	}
	return TrafficKey{Epoch: checkin.Epoch(binary.BigEndian.Uint16(plain)), Value: [32]byte(plain[2:])}, true
}

// keyInfo covers the hello's serial. A signature alone would not do, since a stolen node can make one of its own.
func (h *Hello) keyInfo() []byte {
	return wire.Uint(append(wire.Fixed([]byte(keyLabel), h.Device), h.Nonce[:]...), h.Serial)
}

// signedPart covers the hello's serial. Otherwise a stolen node could raise that, and so fetch a home's
// new key without the directory that tells of the theft (promise 9).
func (h *Hello) signedPart(welcome []byte) []byte {
	return slices.Concat(wire.Uint(wire.Fixed([]byte(welcomeLabel), h.Device), h.Serial), welcome)
}
