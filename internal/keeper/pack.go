package keeper

import (
	"github.com/klauspost/compress/s2"

	"prearm/internal/mesh"
	"prearm/internal/wire"
)

const (
	// packed opens a compressed message. No entry, batch or answer starts so.
	packed = 0xff
	// onePacket is the size below which compressing would spare no packet.
	onePacket = 1300
)

// pack compresses a message for the network and the log. The requests of one
// moment are much alike, and so are their answers: journal/between-nodes.md.
func pack(plain []byte) []byte {
	if len(plain) < onePacket {
		return plain
	}
	room := make([]byte, 1+s2.MaxEncodedLen(len(plain)))
	room[0] = packed
	return room[:1+len(s2.Encode(room[1:], plain))]
}

// unpack undoes pack.
func unpack(message []byte) ([]byte, error) {
	if len(message) == 0 || message[0] != packed {
		return message, nil
	}
	if size, err := s2.DecodedLen(message[1:]); err != nil || size > mesh.MaxBody {
		return nil, wire.ErrMalformed
	}
	return s2.Decode(nil, message[1:])
}
