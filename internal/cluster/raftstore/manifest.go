package raftstore

import (
	"errors"
	"math"
	"math/rand/v2"

	"prearm/protocol/wire"
)

// A segment cannot show that it has been cut short or deleted, nor always whether a bad record in it had been
// synced. So two files beside the segments say how much each held. Neither ever says more than was synced.
const (
	// manifestFile has the era, and the extent of each sealed segment. It is replaced whenever those change.
	manifestFile = "manifest"
	// tipFile has the extent of the segment in use. It is overwritten after each sync, and is
	// not synced itself, so after a power cut it may be behind.
	tipFile = "tip"
)

// An extent says how many of a segment's first bytes are in sound records.
type extent struct{ size, sound int }

// readExtents returns the segments that must be there, by number, and sets the era.
func (w *WAL) readExtents() (map[uint64]extent, error) {
	w.era = rand.Uint64()
	extents := map[uint64]extent{}
	b, err := w.folder.read(manifestFile)
	if errors.Is(err, errCorrupt) {
		w.Damaged = true
		return extents, nil
	} else if b == nil {
		return extents, err
	}
	r := wire.NewReader(b)
	w.era = r.Fixed()
	unsealed := r.Uint()
	extents[unsealed] = extent{}
	for r.More() {
		number := r.Uint()
		extents[number] = extent{int(r.UpTo(math.MaxInt)), int(r.UpTo(math.MaxInt))}
	}
	b, err = w.folder.readRaw(tipFile)
	if b, torn := Verify(b); torn == nil {
		tip := wire.NewReader(b)
		if era, number, size := tip.Fixed(), tip.Fixed(), int(tip.Fixed()); era == w.era && number >= unsealed {
			extents[number] = extent{size, size}
		}
	}
	return extents, errors.Join(err, r.End())
}

// saveManifest must be called only when every sealed segment is synced.
func (w *WAL) saveManifest() error {
	w.mu.Lock()
	b := wire.Uint(wire.Fixed(nil, w.era), w.current.number)
	for _, s := range w.sealed {
		if s.size > 0 {
			b = wire.Uint(wire.Uint(wire.Uint(b, s.number), s.size), s.size-s.unsound)
		}
	}
	w.mu.Unlock()
	return w.folder.replace(manifestFile, b)
}

// saveTip notes that a batch, and all before it, are synced.
func (w *WAL) saveTip(b *Batch) error {
	tip := wire.Fixed(wire.Fixed(wire.Fixed(nil, w.era), b.segment.number), uint64(b.offset+len(b.records)))
	_, err := w.tip.WriteAt(WithChecksum(tip), 0)
	return err
}
