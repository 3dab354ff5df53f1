package shardserver

import (
	"bytes"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"prearm/internal/cluster/mesh"
	"prearm/protocol/wire"
)

const (
	// packed is the first byte of a compressed message. No entry, batch or answer starts with it.
	packed = 0xff
	// onePacket is about the bytes that fit in one network packet. A smaller message is not compressed.
	onePacket = 1300
)

// packBuffers pools pack's buffers, which must be about three times the size of the compressed result.
var packBuffers = sync.Pool{New: func() any { return new([]byte) }}

// pack compresses a message for the network and the log. The requests of one
// moment are much alike, and so are their answers: journal/between-nodes.md.
// The result shares no memory with plain.
func pack(plain []byte) []byte {
	if len(plain) < onePacket {
		return bytes.Clone(plain)
	}
	room := packBuffers.Get().(*[]byte)
	defer packBuffers.Put(room)
	*room = slices.Grow((*room)[:0], s2.MaxEncodedLen(len(plain)))
	return append([]byte{packed}, s2.Encode((*room)[:cap(*room)], plain)...)
}

// unpack undoes pack.
func unpack(message []byte) ([]byte, error) { return unpackInto(new([]byte), message) }

// unpackInto is unpack with a reusable buffer. The result points into scratch or message.
func unpackInto(scratch *[]byte, message []byte) ([]byte, error) {
	if len(message) == 0 || message[0] != packed {
		return message, nil
	}
	size, err := s2.DecodedLen(message[1:])
	if err != nil || size > mesh.MaxBody {
		return nil, wire.ErrMalformed
	}
	*scratch = slices.Grow((*scratch)[:0], size)
	return s2.Decode((*scratch)[:size], message[1:])
}
