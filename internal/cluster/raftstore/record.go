package raftstore

import (
	"bytes"
	"encoding/binary"
	"math"

	"prearm/api/topology"
	"prearm/protocol/wire"
)

// recordHeader is the length of a record's body, and then its checksum.
const recordHeader = 8

// A record is an entry or a vote, as the [WAL] holds it. It can be understood without any other.
type record struct {
	group topology.GroupID
	life  uint64 // see origin
	// An index of zero makes it a vote.
	Entry
	// link is the term of the entry before or, in a vote, who was voted for.
	link uint64
}

func (r record) append(b []byte) []byte {
	start := len(b)
	b = wire.Fixed(wire.Uint(append(b, make([]byte, recordHeader)...), r.group), r.life)
	b = append(wire.Uint(wire.Uint(wire.Uint(b, r.Index), r.Term), r.link), r.Data...)
	body := b[start+recordHeader:]
	binary.BigEndian.PutUint32(b[start:], uint32(len(body)))
	binary.BigEndian.PutUint32(b[start+4:], checksum(body))
	return b
}

// readRecord reads the record at the front of b. Even if that is damaged, size is how much to pass over.
func readRecord(b []byte) (rec record, size int, err error) {
	if len(b) < recordHeader {
		return rec, len(b), errCorrupt
	}
	length := binary.BigEndian.Uint32(b)
	if length == 0 || int64(length) > int64(len(b)-recordHeader) {
		return rec, len(b), errCorrupt
	}
	size = recordHeader + int(length)
	if checksum(b[recordHeader:size]) != binary.BigEndian.Uint32(b[4:]) {
		return rec, size, errCorrupt
	}
	r := wire.NewReader(b[recordHeader:size])
	rec.group, rec.life = topology.GroupID(r.UpTo(math.MaxUint16)), r.Fixed()
	rec.Index, rec.Term, rec.link = r.Uint(), r.Uint(), r.Uint()
	rec.Data = r.Take(r.Len())
	return rec, size, r.End()
}

// sector is the least that a disk writes whole or not at all.
const sector = 512

// isTorn reports whether a power cut can explain a bad record in a file: the file ends
// inside it, or a sector of it was never written. Any other has changed since it was written.
func isTorn(file []byte, offset, size int) bool {
	for at := offset; at < offset+size; at += sector - at%sector {
		if len(bytes.TrimLeft(file[at:min(at+sector-at%sector, len(file))], "\x00")) == 0 {
			return true
		}
	}
	b := file[offset:]
	if len(b) < recordHeader {
		return true
	}
	if int64(binary.BigEndian.Uint32(b)) <= int64(len(b)-recordHeader) {
		return false
	}
	var sum uint32
	for i := recordHeader; i < len(b); i++ {
		if sum = extend(sum, b[i:i+1]); sum == binary.BigEndian.Uint32(b[4:]) {
			return false // all of it is there, and its length is wrong
		}
	}
	return true
}
