package seal

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"

	"github.com/fxamacker/cbor/v2"
)

// Why a packet is dropped.
var (
	ErrMalformed = errors.New("not a sealed check-in")
	ErrForged    = errors.New("the seal does not match the device's key")
)

// An IV is a message's random nonce. A request's also binds the reply to it.
type IV [12]byte

const (
	tagEncrypt0 = 0xd0           // CBOR tag 16
	algA256GCM  = "\xa1\x01\x03" // the protected header {alg: A256GCM}
)

type encrypt0 struct {
	_         struct{} `cbor:",toarray"`
	Protected []byte
	Header    struct {
		KID []byte `cbor:"4,keyasint,omitempty"`
		IV  []byte `cbor:"5,keyasint"`
	}
	Ciphertext []byte
}

// An Envelope is a sealed message that has been parsed but not yet believed.
type Envelope struct {
	Sender     Sender // zero in a reply
	IV         IV
	ciphertext []byte
}

// AppendRequest seals body as a request, appends it to b, and returns the IV
// that will open the reply.
func AppendRequest(b []byte, from Sender, up *[32]byte, body []byte) ([]byte, IV) {
	return appendSealed(b, up, from.appendKID(nil), body, nil)
}

// AppendReply seals body as the reply to the request with the given IV.
func AppendReply(b []byte, down *[32]byte, request IV, body []byte) []byte {
	b, _ = appendSealed(b, down, nil, body, request[:])
	return b
}

// ParseRequest finds out who claims to have sent a request.
func ParseRequest(sealed []byte) (Envelope, error) { return parse(sealed, kidSize) }

// Open appends the body of a request to b.
func (e *Envelope) Open(b []byte, up *[32]byte) ([]byte, error) { return e.open(b, up, nil) }

// OpenReply appends to b the body of the reply to the request with the given IV.
func OpenReply(b []byte, down *[32]byte, request IV, sealed []byte) ([]byte, error) {
	e, err := parse(sealed, 0)
	if err != nil {
		return nil, err
	}
	return e.open(b, down, request[:])
}

func appendSealed(b []byte, key *[32]byte, kid, body, external []byte) ([]byte, IV) {
	var iv IV
	rand.Read(iv[:])
	m := encrypt0{Protected: []byte(algA256GCM)}
	m.Header.KID, m.Header.IV = kid, iv[:]
	m.Ciphertext = newGCM(key).Seal(nil, iv[:], body, encStructure(external))
	return append(append(b, tagEncrypt0), must(cbor.Marshal(&m))...), iv
}

func parse(sealed []byte, wantKID int) (Envelope, error) {
	var m encrypt0
	err := cbor.Unmarshal(bytes.TrimPrefix(sealed, []byte{tagEncrypt0}), &m)
	if err != nil || string(m.Protected) != algA256GCM || len(m.Header.IV) != len(IV{}) || len(m.Header.KID) != wantKID {
		return Envelope{}, ErrMalformed
	}
	e := Envelope{IV: IV(m.Header.IV), ciphertext: m.Ciphertext}
	if wantKID > 0 {
		e.Sender = senderOf(m.Header.KID)
	}
	return e, nil
}

func (e *Envelope) open(b []byte, key *[32]byte, external []byte) ([]byte, error) {
	b, err := newGCM(key).Open(b, e.IV[:], e.ciphertext, encStructure(external))
	if err != nil {
		return nil, ErrForged
	}
	return b, nil
}

// encStructure is ["Encrypt0", protected, external], for under 24 external bytes.
func encStructure(external []byte) []byte {
	b := append(make([]byte, 0, 32), "\x83\x68Encrypt0\x43"+algA256GCM...)
	return append(append(b, 0x40|byte(len(external))), external...)
}

func newGCM(key *[32]byte) cipher.AEAD { return must(cipher.NewGCM(must(aes.NewCipher(key[:])))) }

// must is for calls that fail only on arguments which our types rule out.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
