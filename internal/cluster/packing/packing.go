// Package packing compresses the large messages and entries of a storm.
package packing

import (
	"bytes"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"prearm/internal/cluster/mesh"
	"prearm/protocol/wire"
)

const (
	// packed is the first byte of a compressed message. No plain one may start with it.
	packed = 0xff
	// onePacket is about the bytes that fit in one network packet. A smaller message is not compressed.
	onePacket = 1300
)

// packBuffers pools Pack's buffers, which must be about three times the size of the compressed result.
var packBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Pack compresses a message for the network and the log. The requests of one
// moment are much alike, and so are their answers: journal/between-nodes.md.
// The result shares no memory with plain.
func Pack(plain []byte) []byte {
	if len(plain) < onePacket {
		return bytes.Clone(plain)
	}
	room := packBuffers.Get().(*[]byte)
	defer packBuffers.Put(room)
	*room = slices.Grow((*room)[:0], s2.MaxEncodedLen(len(plain)))
	return append([]byte{packed}, s2.Encode((*room)[:cap(*room)], plain)...)
}

// Unpack undoes Pack.
func Unpack(message []byte) ([]byte, error) { return UnpackInto(new([]byte), message) }

// UnpackInto is Unpack with a reusable buffer. The result points into scratch or message.
func UnpackInto(scratch *[]byte, message []byte) (_ []byte, err error) {
	switch {
	case !isPacked(message):
		return message, nil
	case bytes.HasPrefix(message, []byte(joined)):
		return unpackJoined(scratch, message)
	}
	*scratch, err = appendPlain((*scratch)[:0], message)
	return *scratch, err
}

func isPacked(message []byte) bool { return len(message) > 0 && message[0] == packed }

// appendPlain appends what [Pack] was given.
func appendPlain(b, message []byte) ([]byte, error) {
	if !isPacked(message) {
		return append(b, message...), nil
	}
	size, err := s2.DecodedLen(message[1:])
	if err != nil || size > mesh.MaxBody-len(b) {
		return nil, wire.ErrMalformed
	}
	b = slices.Grow(b, size)[:len(b)+size]
	if _, err := s2.Decode(b[len(b)-size:], message[1:]); err != nil {
		return nil, err
	}
	return b, nil
}
