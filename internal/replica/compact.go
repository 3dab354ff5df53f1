package replica

import (
	"math/rand/v2"
	"sync/atomic"

	"prearm/internal/clock"
)

// growth is how much log a restart would have to replay.
type growth struct {
	bytes, entries atomic.Uint64

	// Only compact uses these.
	seen  uint64  // bytes, when it last looked
	extra float64 // a random part of the limit, so that a group's seats take turns
}

func (g *growth) add(size int) {
	g.bytes.Add(uint64(size))
	g.entries.Add(1)
}

func (g *growth) reset() {
	g.bytes.Store(0)
	g.entries.Store(0)
}

// due reports whether to take a snapshot now. In a storm it would only add to
// the wait, so it is put off until the log is four times the limit.
func (g *growth) due(l limits) bool {
	if g.extra == 0 {
		g.extra = rand.Float64() / 2
	}
	bytes := g.bytes.Load()
	storm := bytes > g.seen+l.logBytes/64
	g.seen = bytes
	full := max(float64(bytes)/float64(l.logBytes), float64(g.entries.Load())/float64(l.logEntries))
	return full >= 4 || full >= 1+g.extra && !storm
}

// compact takes the node's snapshots, one at a time.
func (h *Host) compact() {
	for clock.Sleep(h.ctx, 5*beat) {
		taken := false
		for _, g := range h.open() {
			if g.growth.due(h.limits) && !taken && g.enter() {
				// A failure of the disk has stopped the node. Any other can wait.
				_ = g.raft.Load().Snapshot().Error()
				g.growth.extra, taken = 0, true
				g.work.Done()
			}
		}
	}
}
