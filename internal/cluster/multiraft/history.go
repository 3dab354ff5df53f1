package multiraft

import (
	"bytes"
	"context"
	"errors"
	"time"

	"prearm/internal/cluster/archive"
	"prearm/internal/sys/clock"
	"prearm/protocol/wire"
)

// A snapshot leaves out the history, so a seat that needs one is first sent the
// blocks that it lacks. A shelf always holds an unbroken start of the history,
// which makes one number enough to say how far it has got, even after a crash.

var errPieceFull = errors.New("the piece is full")

// readHistory returns a piece of bounded size that starts after the given index.
func (g *Replica) readHistory(after, through uint64) (piece, error) {
	return readHistory(g.store.shelf, after, through, g.host.limits.piece)
}

func readHistory(shelf *archive.Shelf, after, through uint64, fullSize int) (piece, error) {
	p, size := piece{after: after, through: through}, 0
	if shelf == nil {
		return p, nil
	}
	err := shelf.Blocks(after, through, func(b archive.Block) error {
		if size >= fullSize {
			p.through = b.Index - 1
			return errPieceFull
		}
		b.Data = bytes.Clone(b.Data)
		p.blocks = append(p.blocks, b)
		size += len(b.Data) + 16
		return nil
	})
	if errors.Is(err, errPieceFull) {
		err = nil
	}
	return p, err
}

// sendHistory brings a follower's shelf up to an index that this seat has applied.
func (g *Replica) sendHistory(ctx context.Context, seat int, through uint64) error {
	var next piece // at first empty, to learn what it holds
	for {
		reply, err := g.call(ctx, seat, methodHistory, next.append)
		if err != nil {
			return err
		}
		r := wire.NewReader(reply)
		held := r.Uint()
		if err := r.End(); err != nil || held >= through {
			return err
		}
		if next, err = g.readHistory(held, through); err != nil {
			return err
		}
	}
}

func (g *Replica) serveHistory(ctx context.Context, _ int, r *wire.Reader) ([]byte, error) {
	p := readPiece(r)
	if err := r.End(); err != nil {
		return nil, err
	}
	if g.raft.Load() == nil {
		return nil, errNotReady
	}
	held, err := g.historyHeld()
	if err != nil {
		return nil, err
	}
	if p.after <= held && held < p.through {
		if err := g.shelveInTurn(ctx, p); err != nil {
			return nil, err
		}
		held = p.through
	}
	return wire.Uint(nil, held), nil
}

// shelveInTurn keeps catching up from crowding out a storm: a node takes in one
// piece at a time, and then leaves the disk alone for as long again.
func (g *Replica) shelveInTurn(ctx context.Context, p piece) error {
	if err := g.hold(ctx, g.host.shelving); err != nil {
		return err
	}
	defer func() { <-g.host.shelving }()
	began := time.Now()
	err := g.store.shelve(p)
	clock.Sleep(ctx, min(time.Since(began), probeInterval))
	return err
}

// historyHeld returns the index through which no block is missing.
func (g *Replica) historyHeld() (uint64, error) {
	g.mu.Lock()
	applied := g.applied.index
	g.mu.Unlock()
	synced, err := g.store.shelved()
	return max(applied, synced), err
}

func (s *store) shelve(p piece) error {
	s.saving <- struct{}{}
	defer func() { <-s.saving }()
	return s.guard.patient("saving history", func() error {
		for _, b := range p.blocks {
			if err := s.shelf.Put(b.Index, b.Data, b.Minutes); err != nil {
				return err
			}
		}
		return s.shelf.Sync(p.through)
	})
}
