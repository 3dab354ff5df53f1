package shardserver

import (
	"testing"
	"time"

	"prearm/internal/core/directive"
	"prearm/internal/core/ledger"
	"prearm/internal/core/shard"
	"prearm/internal/sys/known"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// The rest of this package is exercised by whole clusters, in sim/virtual.

func TestWhoseWordOfCalmIsTaken(t *testing.T) {
	const start = unit.Instant(time.Hour)
	fresh := ledger.Calm{Age: time.Second, For: plan.QuietAfter}
	older := ledger.Calm{Age: 3 * time.Second, For: 10 * time.Second}
	voice := func(devices int, word ledger.Calm) shard.Summary {
		return shard.Summary{Enrolled: devices, Present: devices, Calm: word}
	}
	cut := func(devices int) shard.Summary {
		return shard.Summary{Enrolled: devices, Present: devices, Silent: true}
	}
	for name, c := range map[string]struct {
		shards []shard.Summary
		after  time.Duration
		want   ledger.Calm
	}{
		"a large shard":             {shards: []shard.Summary{voice(300, fresh), voice(700, ledger.Calm{})}, want: fresh},
		"a small shard":             {shards: []shard.Summary{voice(200, fresh), voice(800, ledger.Calm{})}},
		"two together":              {shards: []shard.Summary{voice(200, fresh), voice(800, older)}, want: older},
		"the only one that is left": {shards: []shard.Summary{voice(200, fresh), cut(800)}, want: fresh},
		"a handful that is left":    {shards: []shard.Summary{voice(20, fresh), cut(980)}},
		"on its way for a second":   {shards: []shard.Summary{voice(100, fresh)}, after: time.Second, want: ledger.Calm{Age: 2 * time.Second, For: fresh.For}},
		"of a lower band":           {shards: []shard.Summary{voice(100, ledger.Calm{For: fresh.For, Band: plan.UsualBand - 1})}},
		"beside suspended homes":    {shards: []shard.Summary{voice(200, fresh), {Enrolled: 800, Present: 800, Suspended: 800}}, want: fresh},
		"a few among the suspended": {shards: []shard.Summary{voice(200, ledger.Calm{}), {Enrolled: 800, Present: 800, Suspended: 790, Calm: fresh}}},
		"too long ago":              {shards: []shard.Summary{voice(100, fresh)}, after: newsTimeout + 1},
	} {
		n := news{heard: map[shard.ID]*bulletin{}}
		for i, summary := range c.shards {
			summary.Shard, summary.Index = shard.ID(i+1), 1
			n.note(summary, start, 1)
		}
		got := n.calm(start.Add(c.after), plan.UsualBand)
		if got.For != c.want.For || got.Age < c.want.Age || got.Age > c.want.Age+time.Millisecond {
			t.Errorf("%s: the word is %+v, want %+v", name, got, c.want)
		}
	}
}

// Frequency rests at 49.94 Hz. Most homes sell FCR-D, and are asked only about its band, which is not calm.
func TestASmallProductHasWordOfCalmBesideAShallowerOne(t *testing.T) {
	if known.Bug(t, "C413", "has no word of calm") {
		return
	}
	n := news{heard: map[shard.ID]*bulletin{}}
	n.note(shard.Summary{Shard: 1, Enrolled: 2000, Present: 2000, Calm: ledger.Calm{Age: time.Second, For: plan.QuietAfter}}, 0, 1)
	n.note(shard.Summary{Shard: 2, Enrolled: 8000, Present: 8000, Band: plan.BandAt(49_900)}, 0, 1)
	if n.calm(0, plan.UsualBand).For == 0 {
		t.Error("a cut-off shard that sells static has no word of calm")
	}
}

func TestOldNewsNeitherReplacesNewNorEarnsALoan(t *testing.T) {
	n := news{heard: map[shard.ID]*bulletin{}}
	loans := []shard.Loan{{Lender: 1, Borrower: 2, Lent: 5}, {Lender: 3, Borrower: 2, Lent: 7}}
	unassigned := func(shard.ID) directive.Assignment { return directive.Assignment{} }
	n.note(shard.Summary{Shard: 2, Index: 9, SpareCover: 100, Loans: loans}, 0, 1)
	n.note(shard.Summary{Shard: 2, Index: 8, SpareCover: 900}, 0, 1)
	if got := n.neighbours(&shard.Summary{Shard: 1}, 0, unassigned); len(got) != 1 || got[0].SpareCover != 100 || len(got[0].Loans) != 1 {
		t.Errorf("shard 1 is told %+v", got)
	}
	if got := n.neighbours(&shard.Summary{Shard: 1}, unit.Instant(newsTimeout+1), unassigned); got[0].SpareCover != 0 || len(got[0].Loans) != 1 {
		t.Errorf("after a silence it is told %+v", got)
	}
}

// Each commit takes 2 s, so every summary is stale as it arrives.
func TestAShardOnSlowDisksOffersCoverAndCalmUntilItStopsCommitting(t *testing.T) {
	const commit = 2 * time.Second
	n := news{heard: make(map[shard.ID]*bulletin)}
	var stamped unit.Instant
	for index := range uint64(2) {
		stamped = stamped.Add(commit)
		n.note(shard.Summary{Shard: 2, Index: index + 1, SpareCover: 100, Enrolled: 9, Present: 9, Calm: ledger.Calm{For: plan.QuietAfter}}, stamped, 1)
	}
	for age, want := range map[time.Duration]unit.Watts{2*commit + newsInterval: 100, 5 * commit: 0} {
		now := stamped.Add(age)
		got := n.neighbours(&shard.Summary{Shard: 1}, now, func(shard.ID) directive.Assignment { return directive.Assignment{} })[0].SpareCover
		if got != want || n.overview(now).spareCover != (want > 0) {
			t.Errorf("after %v it offers %d W, want %d W", age, got, want)
		}
		if calm := n.calm(now, plan.UsualBand); (calm.For > 0 && calm.Age >= age) != (want > 0) {
			t.Errorf("after %v its word of calm is %+v", age, calm)
		}
	}
}
