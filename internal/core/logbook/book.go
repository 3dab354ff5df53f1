// Package logbook is what a shard knows of its own log: which entry came last, when the entries were stamped, and which
// times a restore or an accepted loss has taken from it.
//
// The hard case is an order that the shard obeyed, lost, and is given again. It must keep its first date, or a home would be
// paid for a time in which it was revoked. But statements that were made in between must not change. So a [Book] moves a date
// only into a [LostTime], and remembers the date that it replaced.
package logbook

import (
	"time"

	"prearm/internal/core/ledger"
	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// A Book is one shard's. The zero value has had no entry.
type Book struct {
	// Index is that of the last entry.
	Index uint64
	timeline.Timeline
	// Age is at least the true time since the first entry. It bounds a device's active time.
	Age time.Duration

	reboots reboots
	// lost has one for each restore or loss, in order.
	lost      []LostTime
	redatings []redating
}

// Moment returns the time of the last entry.
func (l *Book) Moment() checkin.Moment {
	return checkin.Moment{Era: l.Era(), Time: l.Now}
}

// maxAgeStep bounds what one entry adds to a shard's age, whatever the wall clocks did.
const maxAgeStep = 30 * 24 * time.Hour

// Advance moves on to an entry, which took the ledger's clock from one reading to another. It returns the time that has surely passed.
// The fast clock misses any time for which the whole cluster was down, so the age advances by the larger of its step
// and cluster time's. A wrong wall clock can thus make the age too high, but never too low.
func (l *Book) Advance(index uint64, stamp ledger.Stamp, at unit.UTC, before, after *ledger.Clock) time.Duration {
	lastEntry, step := l.Now, after.Fast.Sub(before.Fast)
	l.Index = index
	l.reboots.note(index, stamp)
	reading := timeline.Reading{Index: index, Clock: stamp.Leader.Clock, At: stamp.Leader.At, Time: at}
	if _, bounded := after.Age(before.Fast); bounded {
		reading.Within = step
	}
	elapsed := min(step, l.Timeline.Advance(reading))
	if lastEntry != 0 {
		step = max(step, min(l.Now, lastEntry.Add(maxAgeStep)).Sub(lastEntry))
	}
	l.Age += step
	return elapsed
}
