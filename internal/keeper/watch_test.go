package keeper

import (
	"testing"
	"time"

	"prearm/internal/plan"
	"prearm/internal/shard"
	"prearm/internal/unit"
)

// The rest of this package is exercised by whole clusters, in sim/virtual.

func TestWhoseWordOfCalmIsTaken(t *testing.T) {
	const start, date = unit.Instant(time.Hour), unit.UTC(1e12)
	calm := shard.Votes{Polled: 100, PolledQuiet: 70, Expected: 100, Present: 2000, PresentQuiet: 1200}
	for name, c := range map[string]struct {
		votes      shard.Votes
		after, age time.Duration
		want       bool
	}{
		"most devices":          {votes: calm, want: true},
		"stuck meters in a dip": {votes: shard.Votes{Polled: 100, PolledQuiet: 3, Expected: 100, Present: 2000, PresentQuiet: 2000}},
		"liars in one poll":     {votes: shard.Votes{Polled: 400, PolledQuiet: 300, Expected: 100, Present: 2000, PresentQuiet: 300}},
		"liars alone in a cut":  {votes: shard.Votes{Polled: 5, PolledQuiet: 5, Expected: 100, Present: 5, PresentQuiet: 5}},
		"one device":            {votes: shard.Votes{Polled: 1, PolledQuiet: 1, Present: 1, PresentQuiet: 1}},
		"too long ago":          {votes: calm, after: maxVotesAge + 1},
		"long on its way":       {votes: calm, age: maxVotesAge + time.Millisecond},
	} {
		n := news{heard: map[shard.ID]bulletin{}}
		n.note(shard.Summary{Shard: 1, Index: 1, Time: date, Votes: c.votes}, start)
		n.note(shard.Summary{Shard: 2, Index: 1, Time: date}, start)
		if got := n.quiet(start.Add(c.after), date.Add(c.age)); got != c.want {
			t.Errorf("%s: quiet is %v", name, got)
		}
	}
	if oldest := maxVotesAge + 3*shard.PollInterval + plan.RequestLife; oldest >= shard.QuietAge {
		t.Errorf("word may be %v old before any delay, and the ledger allows for %v", oldest, shard.QuietAge)
	}
}

func TestOldNewsNeitherReplacesNewNorEarnsALoan(t *testing.T) {
	n := news{heard: map[shard.ID]bulletin{}}
	loans := []shard.Loan{{Lender: 1, Borrower: 2, Lent: 5}, {Lender: 3, Borrower: 2, Lent: 7}}
	n.note(shard.Summary{Shard: 2, Index: 9, Appetite: 100, Loans: loans}, 0)
	n.note(shard.Summary{Shard: 2, Index: 8, Appetite: 900}, 0)
	if got := n.neighbours(1, 0); len(got) != 1 || got[0].Appetite != 100 || len(got[0].Loans) != 1 {
		t.Errorf("shard 1 is told %+v", got)
	}
	if got := n.neighbours(1, unit.Instant(newsLife+1)); got[0].Appetite != 0 || len(got[0].Loans) != 1 {
		t.Errorf("after a silence it is told %+v", got)
	}
}
