package availability

import (
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// A FloorPart is about how much a shard held between two true times.
type FloorPart struct {
	From, To   unit.UTC
	WattMillis int64
	Highest    unit.Watts
}

// FloorParts are sent packed, since a month has up to 24,000 of them for each shard, and one home's earnings need them all.
type FloorParts []FloorPart

// MarshalBinary writes each in a few bytes.
func (parts FloorParts) MarshalBinary() ([]byte, error) {
	return wire.List(make([]byte, 0, 24*len(parts)), parts, func(b []byte, p FloorPart) []byte {
		return wire.Int(wire.Int(wire.Int(wire.Int(b, p.From), p.To-p.From), p.WattMillis), p.Highest)
	}), nil
}

// UnmarshalBinary reads what MarshalBinary wrote.
func (parts *FloorParts) UnmarshalBinary(b []byte) error {
	r := wire.NewReader(b)
	*parts = wire.ReadList(&r, func(r *wire.Reader) FloorPart {
		from := unit.UTC(r.Int())
		return FloorPart{From: from, To: from + unit.UTC(r.Int()), WattMillis: r.Int(), Highest: unit.Watts(r.Int())}
	})
	return r.End()
}
