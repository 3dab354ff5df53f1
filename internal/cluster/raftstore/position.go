package raftstore

import (
	"cmp"

	"prearm/protocol/wire"
)

// A Position is the term and index of a log entry. Of two logs, the one that
// ends at the later position is the more up to date.
type Position struct{ Term, Index uint64 }

// Before reports whether a log that ends at p is less up to date than one that ends at q.
func (p Position) Before(q Position) bool {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index)) < 0
}

// Later returns the more up to date of two positions.
func Later(p, q Position) Position {
	if p.Before(q) {
		return q
	}
	return p
}

// Append appends the encoded position to b.
func (p Position) Append(b []byte) []byte { return wire.Uint(wire.Uint(b, p.Term), p.Index) }

// ReadPosition reads what [Position.Append] wrote.
func ReadPosition(r *wire.Reader) Position { return Position{Term: r.Uint(), Index: r.Uint()} }
