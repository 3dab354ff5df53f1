package shardserver

import (
	"testing"
	"time"

	"prearm/internal/core/shard"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Two shards hold 100 W between them, of which 60 W pass from the first to the second.
func TestFloorsThatWereReadFarApartAreNotAddedUp(t *testing.T) {
	for name, c := range map[string]struct {
		took   time.Duration
		rounds [][]unit.Watts
		want   unit.Watts
	}{
		"a quick round is the only one":    {together, [][]unit.Watts{{80, 20}}, 100},
		"they pass during a slow round":    {3 * time.Second, [][]unit.Watts{{80, 80}, {20, 80}}, 100},
		"or during the next":               {3 * time.Second, [][]unit.Watts{{80, 20}, {80, 80}}, 100},
		"a shard that stays slow is heard": {3 * time.Second, [][]unit.Watts{{80, 80}, {20}}, 100},
	} {
		if got := addedUp(c.took, c.rounds); got != c.want {
			t.Errorf("%s: they add up to %v, want %v", name, got, c.want)
		}
	}
}

// addedUp returns the total of two shards, which give the floors of each round in turn.
func addedUp(took time.Duration, rounds [][]unit.Watts) unit.Watts {
	heard := readTogether([]shard.ID{1, 2}, func(ids []shard.ID, _ time.Duration) (map[shard.ID]*shard.Summary, time.Duration) {
		answers := map[shard.ID]*shard.Summary{}
		for i, floor := range rounds[0] {
			answers[ids[i]] = new(shard.Summary)
			answers[ids[i]].Floor[plan.Deepest] = floor
		}
		rounds = rounds[1:]
		return answers, took
	})
	return heard[1].Floor[plan.Deepest] + heard[2].Floor[plan.Deepest]
}
