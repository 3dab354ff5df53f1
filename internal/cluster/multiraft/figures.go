package multiraft

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"prearm/protocol/wire"
)

// Figures are times that each node has worked out for itself, or zeros if it has none. They ride on the answers to probes, so that all can go by the same.
type Figures [2]time.Duration

func (f Figures) append(b []byte) []byte {
	for _, figure := range f {
		b = wire.Millis(b, min(figure, time.Minute))
	}
	return b
}

func readFigures(r *wire.Reader) (f Figures) {
	for i := range f {
		f[i] = r.Millis()
	}
	return f
}

// sharedFigures need no lock. They may be read as a mix of two writes.
type sharedFigures [len(Figures{})]atomic.Int64

func (s *sharedFigures) store(f Figures) {
	for i, figure := range f {
		s[i].Store(int64(figure))
	}
}

func (s *sharedFigures) load() (f Figures) {
	for i := range f {
		f[i] = time.Duration(s[i].Load())
	}
	return f
}

// Compare takes this node's figures, and returns the median of each among the nodes that serve. Those are zero until one has given any. It takes no lock.
func (h *Host) Compare(own Figures) (usual Figures) {
	h.figures.store(own)
	return h.usualFigures.load()
}

// noteFigures runs at every tick. The caller holds h.mu.
func (h *Host) noteFigures() {
	var all []Figures
	count := func(id NodeID, f Figures) {
		if f != (Figures{}) && !h.Slow(id) {
			all = append(all, f)
		}
	}
	count(h.self, h.figures.load())
	for id, p := range h.peers {
		if p.presence.there {
			count(id, p.lastFigures)
		}
	}
	var usual Figures
	for i := 0; i < len(usual) && len(all) > 0; i++ {
		slices.SortFunc(all, func(a, b Figures) int { return cmp.Compare(a[i], b[i]) })
		usual[i] = all[len(all)/2][i]
	}
	h.usualFigures.store(usual)
}
