package seal

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"prearm/protocol/wire"
)

// Why a packet is dropped.
var (
	ErrMalformed = errors.New("not a sealed check-in")
	ErrForged    = errors.New("the seal does not match the device's key")
)

// A Key is an AES-256-GCM key with its schedule expanded. Expanding costs about as much as sealing a message.
type Key struct{ gcm cipher.AEAD }

// Expand returns the Key for a traffic key's bytes.
func Expand(key [32]byte) Key { return Key{must(cipher.NewGCM(must(aes.NewCipher(key[:]))))} }

// An IV is a message's AES-GCM nonce. A reply's IV is random. A request's is its RequestID, followed
// by one byte that counts attempts. The count tells a resend from a replay, since only the device can
// seal an attempt that has not been seen before.
type IV [12]byte

// A RequestID is the same in every attempt at a request, and binds the reply to it.
// It is the low byte of the number of the node that was asked first, and ten random bytes.
type RequestID [len(IV{}) - 1]byte

// NewIV returns the IV of a request's first attempt, which goes to the given node.
func NewIV(node uint16) (iv IV) {
	iv[0] = byte(node)
	rand.Read(iv[1:len(RequestID{})])
	return iv
}

// AskedFirst reports whether a request's first attempt went to the given node. Only the low byte of its number is compared.
func (iv IV) AskedFirst(node uint16) bool { return iv[0] == byte(node) }

// Request returns the part of a request's IV that its attempts share.
func (iv IV) Request() RequestID { return RequestID(iv[:]) }

// Attempt returns how many attempts came before this one.
func (iv IV) Attempt() uint8 { return iv[len(iv)-1] }

// Next returns the IV of the next attempt. The count stops at 255, which is
// safe because every attempt seals the same bytes.
func (iv IV) Next() IV {
	if iv.Attempt() < math.MaxUint8 {
		iv[len(iv)-1]++
	}
	return iv
}

// ResendSize is the size in bytes to which a resent request is padded. No reply is longer, but for warrants,
// which can wait. So a gateway can answer any resend, and a replayed one still cannot amplify a flood.
const ResendSize = 160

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

// A Message is a sealed request or reply that has been parsed but not yet authenticated.
type Message struct {
	Sender     Sender // zero in a reply
	IV         IV
	ciphertext []byte
}

// AppendRequest seals one attempt at a request, and appends it to b.
func AppendRequest(b []byte, from Sender, key Key, iv IV, body []byte) []byte {
	start := len(b)
	b = appendSealed(from.appendKID(append(b, requestHead...)), key, iv, body, nil)
	if iv.Attempt() > 0 {
		b = append(b, make([]byte, max(0, start+ResendSize-len(b)))...)
	}
	return b
}

// AppendReply seals body as the reply to a request. One key serves both ways: a
// reply cannot pass for a request, since their associated data differ.
func AppendReply(b []byte, key Key, to RequestID, body []byte) []byte {
	var iv IV
	rand.Read(iv[:])
	return appendSealed(append(b, replyHead...), key, iv, body, to[:])
}

// ParseRequest reads a sealed request's header. Its sender is only a claim until [Message.Open] succeeds.
func ParseRequest(sealed []byte) (Message, error) { return parse(sealed, requestHead, kidSize) }

// Open appends the body of a request to b.
func (e *Message) Open(b []byte, key Key) ([]byte, error) { return e.open(b, key, nil) }

// OpenReply appends to b the body of the reply to a request.
func OpenReply(b []byte, key Key, to RequestID, sealed []byte) ([]byte, error) {
	e, err := parse(sealed, replyHead, 0)
	if err != nil {
		return nil, err
	}
	return e.open(b, key, to[:])
}

func appendSealed(b []byte, key Key, iv IV, body, external []byte) []byte {
	b = append(append(b, ivHead...), iv[:]...)
	nonce := b[len(b)-len(iv):] // slicing iv itself would move it to the heap
	b = appendLength(b, len(body)+tagSize)
	b, aad := growWithAAD(b, len(body)+tagSize, external)
	return key.gcm.Seal(b, nonce, body, aad)
}

func (e *Message) open(b []byte, key Key, external []byte) ([]byte, error) {
	b, aad := growWithAAD(b, len(e.ciphertext), external)
	nonce := append(aad[len(aad):], e.IV[:]...) // a copy in the same spare capacity keeps e off the heap
	b, err := key.gcm.Open(b, nonce, e.ciphertext, aad)
	if err != nil {
		return nil, ErrForged
	}
	return b, nil
}

// growWithAAD makes room for n more bytes in b, and returns the associated data,
// ["Encrypt0", protected, external]. That is written in b's spare capacity, to save an allocation.
func growWithAAD(b []byte, n int, external []byte) (grown, aad []byte) {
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

func parse(sealed []byte, head string, kidSize int) (Message, error) {
	m, ok := parseCanonical(sealed, head, kidSize)
	if !ok {
		m, ok = decode(sealed)
	}
	if !ok || len(m.Header.KID) != kidSize {
		return Message{}, ErrMalformed
	}
	e := Message{IV: IV(m.Header.IV), ciphertext: m.Ciphertext}
	if kidSize > 0 {
		e.Sender = senderOf(m.Header.KID)
	}
	return e, nil
}

// parseCanonical is the fast path. It reads only the shortest CBOR encoding, which is what this package writes.
func parseCanonical(sealed []byte, head string, kidSize int) (m encrypt0, ok bool) {
	r := wire.NewReader(sealed)
	ok = string(r.Take(len(head))) == head
	m.Header.KID = r.Take(kidSize)
	ok = ok && string(r.Take(len(ivHead))) == ivHead
	m.Header.IV = r.Take(len(IV{}))
	m.Ciphertext = r.Take(readLength(&r))
	return m, ok && !r.Failed() // whatever follows is padding
}

// readLength reads what appendLength wrote.
func readLength(r *wire.Reader) (n int) {
	var size []byte
	switch head := r.Take(1); {
	case len(head) == 0:
	case head[0] >= 0x40 && head[0] < 0x58:
		return int(head[0] - 0x40)
	case head[0] == 0x58:
		size = r.Take(1)
	case head[0] == 0x59:
		size = r.Take(2)
	default:
		r.Fail()
	}
	for _, b := range size {
		n = n<<8 | int(b)
	}
	return n
}

// decode is the slow path. It reads any valid CBOR encoding of the message.
func decode(sealed []byte) (m encrypt0, ok bool) {
	_, err := cbor.UnmarshalFirst(bytes.TrimPrefix(sealed, []byte(tagEncrypt0)), &m)
	return m, err == nil && string(m.Protected) == algA256GCM && len(m.Header.IV) == len(IV{})
}

// must is for calls that fail only on arguments which our types rule out.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
