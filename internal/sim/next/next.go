// Package next stands in for the next release, so that upgrades are tested before there
// is one. It adds a format in which a log entry, a snapshot and a check-in are all laid
// out anew. The shipped node does not import it, and can read none of the three.
package next

import (
	"hash/crc32"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"prearm/internal/core/filing"
	"prearm/internal/core/format"
	"prearm/internal/core/piecewise"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/wire"
)

var (
	shipped  = format.Shipped.Newest()
	number   = shipped.Number + 1
	protocol = shipped.Protocols.Newest() + 1
)

// Build has the shipped formats, and one more.
var Build = append(slices.Clip(format.Shipped), format.Format{
	Number:      number,
	AppendEntry: appendEntry, DecodeEntry: decodeEntry,
	Stream: stream, Restore: restore,
	Protocols: append(slices.Clip(shipped.Protocols), checkin.Translator{
		Encode: func(body []byte) []byte { return swapNumber(body, protocol) },
		Decode: func(body []byte) []byte { return swapNumber(body, checkin.FirstProtocol) },
	}),
})

// An entry is a CBOR map, with the check-ins first.
type entry struct {
	CheckIns []byte
	Rest     []byte
}

func appendEntry(e *shard.Entry, b []byte) []byte {
	rest := *e
	rest.CheckIns = nil
	return appendRecord(b, entry{e.CheckIns, shipped.AppendEntry(&rest, nil)})
}

func decodeEntry(b []byte) (shard.Entry, error) {
	var record entry
	if err := cbor.Unmarshal(b[1:], &record); err != nil {
		return shard.Entry{}, err
	}
	e, err := shipped.DecodeEntry(record.Rest)
	e.CheckIns = record.CheckIns
	return e, err
}

// A checkedState is a snapshot: a CBOR map, with a checksum.
type checkedState struct {
	Checksum uint32
	State    []byte
}

func stream(s *shard.Shard, take func([]byte)) {
	state := shipped.Snapshot(s)
	take(appendRecord(nil, checkedState{crc32.ChecksumIEEE(state), state}))
}

func restore(from *piecewise.Reader, scratch filing.Scratch) (*shard.Shard, error) {
	b, err := from.Rest()
	if err != nil {
		return nil, err
	}
	var record checkedState
	if err := cbor.Unmarshal(b[1:], &record); err != nil {
		return nil, err
	}
	if crc32.ChecksumIEEE(record.State) != record.Checksum {
		return nil, wire.ErrMalformed
	}
	return shipped.Restore(piecewise.Of(record.State), scratch)
}

func appendRecord(b []byte, record any) []byte {
	encoded, err := cbor.Marshal(record)
	if err != nil {
		panic(err) // both records are plain data
	}
	return append(append(b, byte(number)), encoded...)
}

// swapNumber translates a request or a reply either way: the next protocol has
// the sequence before the boot count.
func swapNumber(body []byte, to checkin.Protocol) []byte {
	r := wire.NewReader(body[1:])
	first := r.Uint()
	second := r.Uint()
	rest := r.Take(r.Len())
	if r.Failed() {
		return nil
	}
	swapped := append(make([]byte, 0, len(body)), byte(to))
	return append(wire.Uint(wire.Uint(swapped, second), first), rest...)
}
