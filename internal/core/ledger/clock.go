package ledger

import (
	"slices"
	"time"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A Reading is what one node's monotonic clock showed.
type Reading struct {
	Clock uint64 // new whenever the machine reboots
	At    unit.Instant
}

// A Stamp dates a log entry.
type Stamp struct {
	// Term changes whenever another leader may have stamped in between.
	Term uint64
	// Leader is the leader's own clock.
	Leader Reading
	// Heard are the other nodes' clock readings that had reached the leader by then. If one of those nodes
	// leads next, even after a restart, its reading bounds the time between the two leaders' entries.
	Heard []Reading
}

// maxClocks bounds the clocks whose last reading is remembered.
const maxClocks = 16

// A Clock is the ledger's time, which carries on across leaders. Nobody knows exactly how long a
// failover took, so it keeps two times, the fast clock and the slow clock. Between any two entries
// Fast advances at least as far as true time, and Slow at most as far. The floor expires by Fast and
// the ceiling by Slow, so a failover never lengthens a lease in the floor or shortens one in the
// ceiling. See journal/lease-arithmetic.md.
type Clock struct {
	Fast, Slow unit.Instant
	// lost is what Fast showed after the last gap that nothing bounded. It then leapt by a guess, which
	// ends every lease but does not say how old an earlier moment is.
	lost unit.Instant

	term     uint64
	last     unit.Instant // the leader's reading at the previous entry
	lastRead []Reading    // least recently heard first
}

// Age returns the most time that can have passed since a moment on the fast clock, if that is known.
func (c *Clock) Age(t unit.Instant) (age time.Duration, known bool) {
	return c.Fast.Sub(t), t >= c.lost
}

// leap moves Fast over a gap of unknown length.
func (c *Clock) leap(guess time.Duration) {
	c.Fast = c.Fast.Add(guess)
	c.lost = c.Fast
}

// advance moves both clocks to the stamp. If nothing bounds the time since the last stamp,
// Fast leaps by guess.
func (c *Clock) advance(s Stamp, guess time.Duration) {
	if s.Term == c.term {
		d := max(0, s.Leader.At.Sub(c.last))
		c.Fast = c.Fast.Add(d + plan.Drift(d))
		c.Slow = c.Slow.Add(max(0, d-plan.Drift(d)))
	} else if i := c.find(s.Leader.Clock); i >= 0 && s.Leader.At >= c.lastRead[i].At {
		// A clock that has gone back, as on a machine restored from a memory image, bounds nothing.
		d := s.Leader.At.Sub(c.lastRead[i].At)
		c.Fast = c.Fast.Add(d + plan.Drift(d))
	} else {
		c.leap(guess)
	}
	c.term = s.Term
	c.last = s.Leader.At
	for _, r := range s.Heard {
		c.remember(r)
	}
	c.remember(s.Leader)
}

func (c *Clock) remember(r Reading) {
	if i := c.find(r.Clock); i >= 0 {
		r.At = max(r.At, c.lastRead[i].At)
		c.lastRead = slices.Delete(c.lastRead, i, i+1)
	} else if len(c.lastRead) == maxClocks {
		c.lastRead = slices.Delete(c.lastRead, 0, 1)
	}
	c.lastRead = append(c.lastRead, r)
}

func (c *Clock) find(clock uint64) int {
	return slices.IndexFunc(c.lastRead, func(r Reading) bool { return r.Clock == clock })
}
