package ledger

import (
	"time"

	"prearm/protocol/unit"
)

// On a real network some home is always overdue, so a large shard sweeps four times a second. Each account's
// next deadlines are therefore kept side by side, and a sweep reads no account until one of its own has come.

// deadlines are the soonest that anything of an account can expire, on each clock.
type deadlines struct{ fast, slow unit.Instant }

// lapsed takes the place of the fast deadline of an account whose plans have expired, and which waits only for evidence of calm or
// the end of the sustain time. A shard that is cut off has no other kind for minutes.
const lapsed = -never

// calmShown is all of the evidence that can end such a wait.
type calmShown struct {
	quiet, released, steady unit.Instant
	restored                time.Duration
}

// sweepTerms are all that deadlines depend on, besides their account.
type sweepTerms struct {
	terms, longest         times
	termsSince, theftUntil unit.Instant
}

// Prefetch brings what a check-in changes of an account into the processor's cache. It reads fields that are
// at most a cache line apart. The caller must keep the result, or the compiler would drop the reads.
func (l *Ledger) Prefetch(i int) uint64 {
	a := &l.accounts[i]
	return uint64(a.kind) + uint64(a.Held.Lease) + uint64(a.Sent.Version) + uint64(a.Holding.Watts) + uint64(a.holdingAt) + uint64(l.next[i].fast)
}

// takeOut returns an account that is about to change, and takes it out of the totals until it is put back.
func (l *Ledger) takeOut(i int) *Account {
	l.next[i] = deadlines{}
	l.count(&l.accounts[i], -1)
	return &l.accounts[i]
}

func (l *Ledger) putBack(a *Account) { l.count(a, +1) }

// Sweep expires what is due now, without waiting for the next regular pass.
func (l *Ledger) Sweep() {
	horizon := l.Now.Fast.Add(sweepInterval)
	under := sweepTerms{l.terms, l.longest, l.termsSince, l.theft.until}
	calm := calmShown{l.quiet, l.released, l.steady, l.restored}
	sameTerms, sameCalm := under == l.sweptUnder, calm == l.sweptIn
	l.dueFast, l.dueSlow, l.sweptUnder, l.sweptIn = never, never, under, calm
	for i, next := range l.next {
		switch {
		case sameTerms && next.fast > horizon && next.slow > l.Now.Slow:
			l.await(next)
		case sameTerms && sameCalm && next.fast == lapsed && !l.sustainEnded(next.slow):
			l.await(deadlines{never, next.slow})
		case l.due(&l.accounts[i], horizon):
			a := l.takeOut(i)
			l.next[i] = l.expire(a, horizon)
			l.putBack(a)
		default:
			l.next[i] = l.schedule(&l.accounts[i])
		}
	}
}

func (l *Ledger) schedule(a *Account) deadlines {
	next := deadlines{never, never}
	if a.Sure() {
		next.fast = a.sureUntil
	}
	switch a.state {
	case leased, expired:
		next.slow = a.expires
	case retired:
		next.slow = l.responsesEnd(a.expires)
	case absent:
	}
	if a.state == leased && !a.overdue {
		next.slow = min(next.slow, l.overdueAt(a))
	}
	if a.state == leased && a.outgrewPlans() {
		next.slow = min(next.slow, l.silentAt(a))
	}
	if a.resumes() {
		next.slow = min(next.slow, a.resumesBy())
	}
	if a.hidden > 0 {
		next.slow = min(next.slow, l.hiddenUntil(a))
	}
	l.await(next)
	if a.state == expired && next.fast == never && a.hidden == 0 && !l.ended(a) {
		next.fast = lapsed
	}
	return next
}

// await has a sweep made when one of the deadlines has come.
func (l *Ledger) await(d deadlines) {
	l.dueFast = min(l.dueFast, d.fast)
	l.dueSlow = min(l.dueSlow, max(d.slow, l.Now.Slow.Add(sweepInterval)))
}
