package multiraft

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// writes are a seat's uses of the disk that have not returned yet.
type writes struct {
	mu   sync.Mutex
	open []*write
	slow atomic.Bool // the disk is far behind the other seats'
}

type write struct {
	what   string
	began  uint64 // in beats
	urgent bool
	syncs  syncCount
}

// A syncCount returns how many syncs a write waits for, as far as is known yet. Each may take stuckAfter.
type syncCount func() uint64

func oneSync() uint64 { return 1 }

// snapshotSyncs are those of the history, the file and its folder. No other patient write has more.
func snapshotSyncs() uint64 { return 3 }

// urgent also tells the host's gauge how long the write took.
func (g *Replica) urgent(what string, syncs syncCount, f func() error) error {
	h := g.host
	began, first := h.Clock.Now(), h.beats.Load()
	err := g.watch(what, true, syncs, f)
	awake := time.Duration(h.beats.Load()-first+1) * probeInterval // a pause is not the disk's doing
	h.disk.latest.Store(int64(min(h.Clock.Now().Sub(began), awake)))
	return err
}

func (g *Replica) patient(what string, f func() error) error {
	return g.watch(what, false, snapshotSyncs, f)
}

func (g *Replica) watch(what string, urgent bool, syncs syncCount, f func() error) error {
	if g.ctx.Err() != nil {
		return context.Cause(g.ctx)
	}
	w := &write{what, g.host.beats.Load(), urgent, syncs}
	g.writes.mu.Lock()
	g.writes.open = append(g.writes.open, w)
	g.writes.mu.Unlock()

	err := f()

	g.writes.mu.Lock()
	g.writes.open = slices.DeleteFunc(g.writes.open, func(other *write) bool { return other == w })
	g.writes.mu.Unlock()
	if err != nil {
		g.fail(fmt.Errorf("%s: %w", what, err))
	}
	return err
}

// checkWrites stops the node if a write is stuck, and returns the age of the oldest urgent
// one for each of its syncs: a write of four syncs does not show a disk four times as slow.
func (g *Replica) checkWrites() (oldest time.Duration) {
	g.writes.mu.Lock()
	open := slices.Clone(g.writes.open)
	g.writes.mu.Unlock()
	now := g.host.beats.Load()
	for _, w := range open {
		if w.urgent {
			oldest = max(oldest, time.Duration(now-w.began)*probeInterval/time.Duration(w.syncs()))
		}
		if limit := w.syncs() * stuckAfter; now-w.began >= limit {
			g.fail(fmt.Errorf("%s: the disk has not answered for %v", w.what, time.Duration(limit)*probeInterval))
		}
	}
	return oldest
}

func (g *Replica) slow() bool { return g.writes.slow.Load() }

// fail silences the seat before it returns, and has the node stop. A write that
// failed is never tried again: the kernel may have dropped the pages for good.
func (g *Replica) fail(err error) {
	if g.ctx.Err() != nil {
		return
	}
	err = g.host.Storage.folder(g.id).explain(err)
	g.silence(err)
	g.stepDown()
	g.host.fatal.Do(func() { go g.host.Fatal(err) })
}
