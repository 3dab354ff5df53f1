package seal

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"prearm/internal/wire"
)

// Why a packet is dropped.
var (
	ErrMalformed = errors.New("not a sealed check-in")
	ErrForged    = errors.New("the seal does not match the device's key")
)

// A Key is ready for use. Making one costs as much as sealing a message does.
type Key struct{ gcm cipher.AEAD }

// Expand makes a key ready.
func Expand(key [32]byte) Key { return Key{must(cipher.NewGCM(must(aes.NewCipher(key[:]))))} }

// An IV is a message's random nonce. A request's also binds the reply to it.
type IV [12]byte

// The fixed parts of a message, in CBOR.
const (
	tagEncrypt0 = "\xd0"         // tag 16
	algA256GCM  = "\xa1\x01\x03" // the protected header, {alg: A256GCM}

	requestHead = tagEncrypt0 + "\x83\x43" + algA256GCM + "\xa2\x04\x4a" // 16([protected, {kid:
	replyHead   = tagEncrypt0 + "\x83\x43" + algA256GCM + "\xa1"         // 16([protected, {
	ivHead      = "\x05\x4c"                                             // iv:

	tagSize = 16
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
func AppendRequest(b []byte, from Sender, up Key, body []byte) ([]byte, IV) {
	return appendSealed(from.appendKID(append(b, requestHead...)), up, body, nil)
}

// AppendReply seals body as the reply to the request with the given IV.
func AppendReply(b []byte, down Key, request IV, body []byte) []byte {
	b, _ = appendSealed(append(b, replyHead...), down, body, request[:])
	return b
}

// ParseRequest finds out who claims to have sent a request.
func ParseRequest(sealed []byte) (Envelope, error) { return parse(sealed, requestHead, kidSize) }

// Open appends the body of a request to b.
func (e *Envelope) Open(b []byte, up Key) ([]byte, error) { return e.open(b, up, nil) }

// OpenReply appends to b the body of the reply to the request with the given IV.
func OpenReply(b []byte, down Key, request IV, sealed []byte) ([]byte, error) {
	e, err := parse(sealed, replyHead, 0)
	if err != nil {
		return nil, err
	}
	return e.open(b, down, request[:])
}

func appendSealed(b []byte, key Key, body, external []byte) ([]byte, IV) {
	b = append(append(b, ivHead...), make([]byte, len(IV{}))...)
	iv := b[len(b)-len(IV{}):]
	rand.Read(iv)
	b = appendLength(b, len(body)+tagSize)
	b, aad := lend(b, len(body)+tagSize, external)
	return key.gcm.Seal(b, iv, body, aad), IV(iv)
}

func (e *Envelope) open(b []byte, key Key, external []byte) ([]byte, error) {
	b, aad := lend(b, len(e.ciphertext), external)
	b, err := key.gcm.Open(b, append(aad[len(aad):], e.IV[:]...), e.ciphertext, aad)
	if err != nil {
		return nil, ErrForged
	}
	return b, nil
}

// lend makes room for n more bytes in b and, to spare an allocation, writes the
// associated data beyond them: ["Encrypt0", protected, external].
func lend(b []byte, n int, external []byte) (grown, aad []byte) {
	b = slices.Grow(b, n+64)
	aad = append(b[len(b)+n:len(b)+n], "\x83\x68Encrypt0\x43"+algA256GCM...)
	return b, append(appendLength(aad, len(external)), external...)
}

// appendLength appends the head of a CBOR byte string.
func appendLength(b []byte, n int) []byte {
	switch {
	case n < 24:
		return append(b, 0x40|byte(n))
	case n < 256:
		return append(b, 0x58, byte(n))
	default:
		return append(b, 0x59, byte(n>>8), byte(n))
	}
}

func parse(sealed []byte, head string, kidSize int) (Envelope, error) {
	m, ok := cutPlain(sealed, head, kidSize)
	if !ok {
		if m, ok = decode(sealed); !ok || len(m.Header.KID) != kidSize {
			return Envelope{}, ErrMalformed
		}
	}
	e := Envelope{IV: IV(m.Header.IV), ciphertext: m.Ciphertext}
	if kidSize > 0 {
		e.Sender = senderOf(m.Header.KID)
	}
	return e, nil
}

// cutPlain takes apart a message laid out as ours are, in the shortest CBOR.
func cutPlain(sealed []byte, head string, kidSize int) (m encrypt0, ok bool) {
	r := wire.NewReader(sealed)
	ok = string(r.Take(len(head))) == head
	m.Header.KID = r.Take(kidSize)
	ok = ok && string(r.Take(len(ivHead))) == ivHead
	m.Header.IV = r.Take(len(IV{}))
	rest := sealed[min(len(sealed), len(head)+kidSize+len(ivHead)+len(IV{})):]
	for size := 1; ok && size <= min(3, len(rest)); size++ {
		if bytes.Equal(rest[:size], appendLength(make([]byte, 0, 3), len(rest)-size)) {
			m.Ciphertext = rest[size:]
			return m, true
		}
	}
	return m, false
}

// decode takes apart a message in any other valid layout.
func decode(sealed []byte) (m encrypt0, ok bool) {
	err := cbor.Unmarshal(bytes.TrimPrefix(sealed, []byte(tagEncrypt0)), &m)
	return m, err == nil && string(m.Protected) == algA256GCM && len(m.Header.IV) == len(IV{})
}

// must is for calls that fail only on arguments which our types rule out.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
