package ledger

import (
	"time"

	"prearm/protocol/plan"
)

// A plan whose lease has ended stays in the ceiling while a response that began
// under it may be running. Frequency is the same across the grid, so other homes
// can say when none is.

// Calm is word that frequency had recovered at least For before, with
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
	// releaseDelay is how long into a calm a silent home is taken to have been
	// released. The word is already that of the slowest third of the sensors.
	releaseDelay = plan.ReleaseDwell + 2*time.Second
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
	if began := l.Now.Slow.Add(-c.For); l.released == 0 || began > l.released {
		l.calmSince = began
	}
	l.released = moment
	l.restored = c.For - releaseDelay
	return true
}

// ended reports whether no response can be running under the account's expired plans.
func (l *Ledger) ended(a *Account) bool {
	if a.stillResponding() {
		return l.outlasted(a.expires)
	}
	return l.Over(a.expires) || a.expires <= l.released && a.restoredBy.End() <= l.restored
}

// stillResponding reports whether the device was last heard responding to a dip
// that nobody else saw. Word of calm says nothing of when that will end.
func (a *Account) stillResponding() bool { return a.Refuted && a.Holding.Watts > 0 }

// keepResponseOnly counts a silent account as [Ledger.Flatten] would, for no more than its own watts.
func (a *Account) keepResponseOnly() {
	a.Held.Curve, a.Sent.Curve = plan.Curve{}, plan.Curve{}
	a.Holding = plan.Curve{Watts: a.Holding.Watts, Level: plan.Deepest}
}

// retire takes an account whose plans have ended out of the ceiling. One that was
// last heard responding, well into a calm that has not been broken since, is refuted and stays.
func (l *Ledger) retire(a *Account) {
	granted := a.Sent.ends.Add(-a.Sent.Lease)
	inCalm := a.Sent.ends != 0 && granted > l.calmSince.Add(plan.ReleasedAfter+plan.RequestLife)
	if a.Frozen && a.Holding.Watts > 0 && inCalm && !l.outlasted(a.expires) {
		a.Refuted = true
		a.keepResponseOnly()
		return
	}
	a.state = retired
}
