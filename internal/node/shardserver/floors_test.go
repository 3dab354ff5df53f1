package shardserver

import (
	"testing"
	"time"

	"prearm/internal/core/shard"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Promise 2. Two shards hold 100 W between them. Each row has the first one's part in each second from the asking, and when each is read.
func TestFloorsThatWereReadFarApartAreNotAddedUp(t *testing.T) {
	for name, c := range map[string]struct {
		first  []unit.Watts
		read   [2]time.Duration
		silent bool
		want   unit.Watts
	}{
		"quick answers need no second question": {[]unit.Watts{80}, [2]time.Duration{0, together}, true, 100},
		"watts pass between the answers":        {[]unit.Watts{80, 20, 20, 20}, [2]time.Duration{0, 3 * time.Second}, false, 100},
		"they pass and come back":               {[]unit.Watts{80, 20, 80, 80}, [2]time.Duration{3 * time.Second, time.Second}, false, 40},
		"they pass after the answers":           {[]unit.Watts{80, 80, 80, 80, 20}, [2]time.Duration{0, 3 * time.Second}, false, 100},
		"shards that are both slow are heard":   {[]unit.Watts{80}, [2]time.Duration{summaryTimeout, 3 * time.Second}, false, 100},
		"a late shard then falls silent":        {[]unit.Watts{80, 20, 20, 20}, [2]time.Duration{0, 3 * time.Second}, true, 80},
	} {
		for _, level := range []plan.Level{0, plan.Deepest} {
			if got := addedUp(c.first, c.read, c.silent, level); got != c.want {
				t.Errorf("%s: at level %d they add up to %v, want %v", name, level, got, c.want)
			}
		}
	}
}

// addedUp plays those shards from a minute before the asking, until the second question's last moment.
func addedUp(first []unit.Watts, read [2]time.Duration, silent bool, level plan.Level) (sum unit.Watts) {
	const step = 100 * time.Millisecond
	heard, took := make(map[shard.ID]*shard.Summary), make(map[shard.ID]time.Duration)
	var kept [2]lows
	for index, since := uint64(1), -time.Minute; since <= max(read[0], read[1])+lowTimeout; index, since = index+1, since+step {
		part := first[min(max(0, int(since/time.Second)), len(first)-1)]
		for i, watts := range []unit.Watts{part, 100 - part} {
			var floor shard.Profile
			floor[plan.Deepest] = 100
			floor[level] = watts
			if kept[i].note(index, unit.Instant(time.Hour+since), floor); since == read[i] {
				heard[shard.ID(i)], took[shard.ID(i)] = &shard.Summary{Index: index, Floor: floor}, since
			}
		}
	}
	for _, summary := range asOfAsking(heard, took, func(late map[shard.ID]lookBack) map[shard.ID]shard.Profile {
		floors := make(map[shard.ID]shard.Profile)
		for id, q := range late {
			if floor, applied := kept[id].least(q); applied && !silent {
				floors[id] = floor
			}
		}
		return floors
	}) {
		sum += summary.Floor[level]
	}
	return sum
}

func TestAReplicaVouchesForNoFloorThatItDidNotSee(t *testing.T) {
	var kept lows
	kept.note(7, unit.Instant(time.Hour), shard.Profile{80})
	kept.note(8, unit.Instant(time.Hour+time.Second), shard.Profile{90})
	for q, want := range map[lookBack]unit.Watts{{8, time.Second}: 80, {8, 2 * time.Second}: 0, {7, time.Second}: 0, {3, time.Second}: 0} {
		if floor, applied := kept.least(q); floor[0] != want || !applied {
			t.Errorf("%+v: it vouches for %d W, want %d W", q, floor[0], want)
		}
	}
	if _, applied := kept.least(lookBack{9, time.Second}); applied {
		t.Error("it answers for an entry that it has not applied")
	}
}
