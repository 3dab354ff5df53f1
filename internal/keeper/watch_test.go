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
	const start = unit.Instant(time.Hour)
	for name, c := range map[string]struct {
		quiet, all int
		after      time.Duration
		want       bool
	}{
		"most devices":           {60, 100, watchWindow, true},
		"stuck meters in a dip":  {3, 100, watchWindow, false},
		"one device":             {1, 1, watchWindow, false},
		"before all have spoken": {60, 100, watchWindow - 1, false},
		"too long ago":           {60, 100, 2 * watchWindow, false},
	} {
		var k Keeper
		k.Vouch(start, c.quiet, c.all)
		if got := k.watch.quiet(start.Add(c.after)); got != c.want {
			t.Errorf("%s: quiet is %v", name, got)
		}
	}
	if oldest := 2*watchWindow + plan.RequestLife; oldest >= shard.QuietAge {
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
