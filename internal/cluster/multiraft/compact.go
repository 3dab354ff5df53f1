package multiraft

import (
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
// the wait, so it is put off until the log is four times the limit. Cutting the
// log holds up a replica for two syncs, so each has a limit of its own.
func (g *logGrowth) due(l limits, seat int) bool {
	bytes := g.bytes.Load()
	storm := bytes > g.seen+l.logBytes/64
	g.seen = bytes
	full := max(float64(bytes)/float64(l.logBytes), float64(g.entries.Load())/float64(l.logEntries))
	return g.overdue.Load() || full >= 4 || full >= 1+float64(seat)/8 && !storm
}

// runSnapshots takes the node's snapshots, one at a time.
func (h *Host) runSnapshots() {
	for clock.Sleep(h.ctx, snapshotCheckInterval) {
		taken := false
		for _, rep := range h.openReplicas() {
			if rep.growth.due(h.limits, rep.seat) && !taken && rep.halted.Load() == nil && rep.enter() {
				// A failure of the disk has stopped the node. Any other can wait.
				_ = rep.raft.Load().Snapshot().Error()
				taken = true
				rep.work.Done()
			}
		}
	}
}
