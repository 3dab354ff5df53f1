package laggard

import (
	"math"
	"slices"
	"time"

	"prearm/api/topology"
	"prearm/protocol/wire"
)

// maxDoubts bounds a word. More nodes than this are not slow, but cut off.
const maxDoubts = 32

// A Word is what a node tells its peers.
type Word struct {
	// Processor is for how much of a second other programs keep the node from running, and Disk is how long a sync takes.
	Processor, Disk time.Duration
	// Held says that its link has been found slow, and is not yet to be tried again.
	Held   bool
	Doubts []Verdict
}

// Append appends the encoded word to b.
func (w Word) Append(b []byte) []byte {
	doubts := w.Doubts[:min(len(w.Doubts), maxDoubts)]
	b = wire.Uint(wire.Flags(wire.Uint(wire.Uint(b, w.Processor), w.Disk), w.Held), len(doubts))
	for _, d := range doubts {
		b = wire.Uint(wire.Uint(b, d.ID), d.Cause)
	}
	return b
}

// ReadWord reads what [Word.Append] wrote. A node has one vote on each other, however often it names that one.
func ReadWord(r *wire.Reader) Word {
	w := Word{Processor: time.Duration(r.UpTo(uint64(time.Second))), Disk: time.Duration(r.UpTo(uint64(time.Hour)))}
	r.Flags(&w.Held)
	for range r.UpTo(maxDoubts) {
		d := Verdict{topology.NodeID(r.UpTo(math.MaxUint16)), Cause(r.UpTo(uint64(causes - 1)))}
		if d.Cause != None && !slices.ContainsFunc(w.Doubts, func(e Verdict) bool { return e.ID == d.ID }) {
			w.Doubts = append(w.Doubts, d)
		}
	}
	return w
}
