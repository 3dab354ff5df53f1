package shardserver

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"prearm/internal/core/shard"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

const beat = 50 * time.Millisecond

// A trip is how long a question takes to reach its shard, how long it waits there for its entry, and how long the answer takes.
type trip struct{ there, waits, back time.Duration }

// answerAfter plays a shard from a minute before the asking, with an entry at each beat. Its floor at a time is at.
func answerAfter(trip trip, at func(since time.Duration) shard.Summary) *summaryAnswer {
	var kept lows
	slow := func(since time.Duration) unit.Instant { return unit.Instant(time.Hour + since) }
	for index, since := uint64(1), -time.Minute; ; index, since = index+1, since+beat {
		earlier := at(since - beat)
		kept.note(slow(since-beat), index, earlier.Whole())
		if since >= trip.there+trip.waits {
			return &summaryAnswer{Summary: new(at(since)), Lows: kept.before(index, slow(since), since-trip.there), took: since + trip.back}
		}
	}
}

func trips(t *rapid.T) trip {
	some := func(name string) time.Duration {
		return time.Duration(rapid.IntRange(0, 2900).Draw(t, name)) * time.Millisecond
	}
	return trip{some("there"), some("waits"), some("back")}
}

// Promise 2. Two shards hold 100 W between them, and pass them to and fro at any beat.
func TestFloorsAreAddedUpAsOfOneMoment(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		parts := rapid.SliceOfN(rapid.IntRange(1, 99), 1, 130).Draw(t, "parts")
		level := rapid.SampledFrom([]plan.Level{0, plan.Deepest}).Draw(t, "level")
		earlier := rapid.Bool().Draw(t, "of an earlier product")
		answers := make(map[shard.ID]*summaryAnswer)
		for id := range shard.ID(2) {
			answers[id] = answerAfter(trips(t), func(since time.Duration) (s shard.Summary) {
				watts := unit.Watts(parts[min(max(0, int(since/beat)), len(parts)-1)])
				if id == 1 {
					watts = 100 - watts
				}
				if earlier {
					s.EarlierFloor = watts
				} else {
					s.Floor[plan.Deepest] = 100
					s.Floor[level] = watts
				}
				return s
			})
			if n := len(answers[id].Lows); n > 12 {
				t.Errorf("an answer has %d lows", n)
			}
		}
		var sum unit.Watts
		heard := asOfAsking(answers)
		for _, summary := range heard {
			sum += summary.Floor[level] + summary.EarlierFloor
		}
		if len(heard) != 2 || sum > 100 || len(parts) == 1 && sum != 100 {
			t.Errorf("%d shards are heard, and add up to %v", len(heard), sum)
		}
	})
}

// One shard's floor rose from 10 to 90 W some time before the asking.
func TestARiseShowsOnceItIsOlderThanTheAnswerCanBe(t *testing.T) {
	for name, c := range map[string]struct {
		ago time.Duration
		trip
		want unit.Watts
	}{
		"a quick answer":                {50 * time.Millisecond, trip{time.Millisecond, 200 * time.Millisecond, time.Millisecond}, 90},
		"slow disks":                    {3 * time.Second, trip{time.Millisecond, 8 * time.Second, time.Millisecond}, 90},
		"a slow link hides the moment":  {300 * time.Millisecond, trip{0, 0, time.Second}, 10},
		"but for no more than its time": {2200 * time.Millisecond, trip{0, 0, time.Second}, 90},
		"a rise after the asking":       {-100 * time.Millisecond, trip{150 * time.Millisecond, 0, 0}, 10},
	} {
		heard := asOfAsking(map[shard.ID]*summaryAnswer{
			1: answerAfter(trip{}, func(time.Duration) shard.Summary { return shard.Summary{EarlierFloor: 1} }),
			2: answerAfter(c.trip, func(since time.Duration) shard.Summary {
				if since < -c.ago {
					return shard.Summary{EarlierFloor: 10}
				}
				return shard.Summary{EarlierFloor: 90}
			}),
		})
		if got := heard[2].EarlierFloor; got != c.want {
			t.Errorf("%s: it counts for %d W, want %d W", name, got, c.want)
		}
	}
}

func TestAReplicaVouchesForNoFloorThatItDidNotSee(t *testing.T) {
	var kept lows
	at := unit.Instant(time.Hour)
	kept.note(at.Add(-time.Second), 7, shard.Floor{Total: 80})
	for took, want := range map[time.Duration]bool{900 * time.Millisecond: true, 1100 * time.Millisecond: false} {
		answer := func() *summaryAnswer {
			return &summaryAnswer{Summary: &shard.Summary{EarlierFloor: 80}, Lows: kept.before(7, at, 0), took: took}
		}
		if heard := asOfAsking(map[shard.ID]*summaryAnswer{1: answer(), 2: answer()}); (len(heard) == 2) != want {
			t.Errorf("with one second of lows, %d shards are heard after %v", len(heard), took)
		}
		if heard := asOfAsking(map[shard.ID]*summaryAnswer{1: answer(), 2: {Summary: new(shard.Summary)}}); len(heard) != 2 || heard[1].EarlierFloor != 80 {
			t.Errorf("the only shard with a floor needs no lows, but after %v the answer is %v", took, heard)
		}
	}
	if found := kept.before(8, at, 0); found != nil {
		t.Errorf("it answers for an entry that it has not applied: %v", found)
	}
}
