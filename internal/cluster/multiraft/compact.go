package multiraft

import (
	"context"
	"sync/atomic"

	"prearm/internal/sys/clock"
)

// logGrowth is how much log a restart would have to replay.
type logGrowth struct {
	bytes, entries atomic.Uint64
	recent         atomic.Uint64 // bytes since Host.proposeComparisons last looked
	overdue        atomic.Bool   // a snapshot is wanted, whatever the size

	seen uint64 // bytes, when due was last called
}

func (g *logGrowth) add(size int) {
	g.bytes.Add(uint64(size))
	g.recent.Add(uint64(size))
	g.entries.Add(1)
}

func (g *logGrowth) reset() {
	g.bytes.Store(0)
	g.entries.Store(0)
	g.overdue.Store(false)
}

// due reports whether to take a snapshot now. In a storm it would only add to
// the wait, so it is put off until the log is four times the limit. Taking one
// holds up a replica's machine, so each has a limit of its own.
func (g *logGrowth) due(l limits, seat int, crowded bool) bool {
	bytes := g.bytes.Load()
	storm := crowded || bytes > g.seen+l.logBytes/64
	g.seen = bytes
	full := max(float64(bytes)/float64(l.logBytes), float64(g.entries.Load())/float64(l.logEntries))
	return g.overdue.Load() || full >= 4 || full >= 1+float64(seat)/8 && !storm
}

// runSnapshots takes the node's snapshots, one at a time.
func (h *Host) runSnapshots() {
	for clock.Sleep(h.ctx, snapshotCheckInterval) {
		taken := false
		for _, rep := range h.openReplicas() {
			if rep.growth.due(h.limits, rep.seat, h.Crowded()) && !taken && rep.halted.Load() == nil && rep.enter() {
				_, _, _ = rep.takeSnapshot() // a failure of the disk has stopped the node, and any other can wait
				taken = true
				rep.work.Done()
			}
		}
	}
}

// takeSnapshot saves the machine's state, cuts the log, and returns that state.
func (rep *Replica) takeSnapshot() (at position, state []byte, err error) {
	err = Read(rep.ctx, rep, func(m Machine) { at, state = rep.lastApplied(), m.Snapshot() })
	// A silenced replica skips entries, so its state is not what the index says.
	if rep.ctx.Err() != nil {
		err = context.Cause(rep.ctx)
	}
	if err != nil {
		return at, nil, err
	}
	rep.growth.reset()
	if err := rep.store.SaveSnapshot(at, state); err != nil {
		return at, nil, err
	}
	rep.drive(func(raftNode) { // so that the log does not change under the library
		last := rep.store.Log.Last().Index
		rep.store.Log.Cut(min(at.Index, last-min(last, rep.host.limits.trailing)))
	})
	return at, state, nil
}
