package packing

import (
	"bytes"
	"slices"

	"prearm/protocol/wire"
)

// joined begins a message that has a [Part]. No other packed one does, since it would be empty.
// Then come the part's place among the other plain bytes, those bytes packed, and the part.
const joined = "\xff\x00"

// A Part is bytes that several messages have in common, compressed once for them all.
// Each of those messages ends with it, so a node that has had one need not be sent that end of the next.
type Part []byte

// NewPart compresses plain. It returns nil if that is too short to be worth sharing.
func NewPart(plain []byte) Part {
	if len(plain) < onePacket {
		return nil
	}
	return Pack(plain)
}

// Pack is like the function [Pack], but uses the part, which was made of plain, if the message has those bytes.
func (p Part) Pack(message, plain []byte) []byte {
	if p == nil {
		return Pack(message)
	}
	before, after, found := bytes.Cut(message, plain)
	if !found || len(before) == 0 {
		return Pack(message)
	}
	rest := Pack(slices.Concat(before, after))
	b := append(make([]byte, 0, len(rest)+len(p)+16), joined...)
	return append(wire.Bytes(wire.Uint(b, len(before)), rest), p...)
}

// PartOf returns the end of a packed message that is its Part, or nil if it has none.
func PartOf(message []byte) Part {
	_, _, part := split(message)
	return part
}

func split(message []byte) (place uint64, rest []byte, part Part) {
	body, isJoined := bytes.CutPrefix(message, []byte(joined))
	if !isJoined {
		return 0, nil, nil
	}
	r := wire.NewReader(body)
	if place, rest = r.Uint(), r.Bytes(); !r.More() {
		return 0, nil, nil
	}
	return place, rest, r.Take(r.Len())
}

func unpackJoined(scratch *[]byte, message []byte) ([]byte, error) {
	place, rest, part := split(message)
	rest, err := appendPlain(nil, rest)
	if err != nil || part == nil || place > uint64(len(rest)) {
		return nil, wire.ErrMalformed
	}
	plain, err := appendPlain(append((*scratch)[:0], rest[:place]...), part)
	if err != nil {
		return nil, err
	}
	*scratch = append(plain, rest[place:]...)
	return *scratch, nil
}
