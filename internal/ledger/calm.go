package ledger

import (
	"time"

	"prearm/internal/plan"
)

// A plan whose lease has ended stays in the ceiling while a response that began
// under it may be running. Frequency is the same across the grid, so other homes
// can say when none is.

// Calm is word that frequency had been above plan.Release for at least For, with
// no dip begun as of a moment at most Age ago. The zero value is no word.
type Calm struct {
	Age, For time.Duration
}

const (
	// quietGap is a gap in the word of calm that may hide a dip. A device is quiet
	// again after plan.QuietAfter, and its word may be dated 20 s early.
	quietGap = 25 * time.Second
	// quietMargin passes over the start of a quiet spell, which is dated early.
	quietMargin = 25 * time.Second
)

// NoteCalm takes in word of calm, and reports whether it was news. Plans that had
// expired by then leave the ceiling at the next sweep, if their load is restored.
func (l *Ledger) NoteCalm(c Calm) (news bool) {
	if c.For < plan.ReleasedAfter {
		return false
	}
	moment := l.Now.Slow.Add(-c.Age)
	if c.For >= plan.QuietAfter && moment > l.quiet {
		if l.quiet == 0 || moment.Sub(l.quiet) > quietGap {
			l.quietSince = moment.Add(quietMargin)
		}
		l.quiet = moment
	}
	if moment <= l.released {
		return false
	}
	l.released = moment
	l.restored = c.For - plan.ReleasedAfter
	return true
}

// ended reports whether no response can be running under the account's expired plans.
func (l *Ledger) ended(a *Account) bool {
	restoreDelay := time.Duration(a.restoreMillis) * time.Millisecond
	return l.Over(a.expires) || a.expires <= l.released && restoreDelay <= l.restored
}
