package fleet

import (
	"testing"
	"time"

	"prearm/internal/core/settlement"
	"prearm/internal/core/timeline"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

func TestASlowClockDoesNotBackdateATimedProduct(t *testing.T) {
	g := founded(t)
	g.Config.Envelope.LeastSustain, g.Config.Envelope.Timed = 30*time.Second, 30*time.Second
	change := Command{Change: &Amend{Schedule: contract.Schedule{Standing: sold(contract.NordicFFR, 1000, 100)}}}
	change.Clocks.Meter = g.Time.Add(time.Minute)
	g.must(change)
	if w := g.Meter.Watches; len(w) != 1 || w[0].Timed == 0 || w[0].From != change.Clocks.Meter {
		t.Errorf("it was sold at %v by the meter, and events are found by %+v", change.Clocks.Meter, w)
	}
}

// The nodes have just restarted with slow clocks, and have yet to hear the meter.
func TestASlowClockDoesNotEndATimedProductInWhatTheMeterHasPosted(t *testing.T) {
	g := founded(t)
	g.Config.Envelope.LeastSustain, g.Config.Envelope.Timed = 30*time.Second, 30*time.Second
	g.must(Command{Change: &Amend{Schedule: contract.Schedule{Standing: sold(contract.NordicFFR, 1000, 100)}}})
	now := g.Time.Add(time.Hour)
	if err := g.Meter.AddLive(timeline.RunID{Boot: 1}, settlement.Trace{{At: now - 100, Frequency: 50_000}, {At: now, Frequency: 50_000}}, nil, now); err != nil {
		t.Fatal(err)
	}
	g.must(Command{Change: &Amend{Schedule: contract.Schedule{Standing: sold(contract.Static, 1000, 100)}, IfVersion: g.Config.Version}})
	if w := g.Meter.Watches; len(w) != 2 || w[0].Timed == 0 || w[1].From != now {
		t.Errorf("the meter has posted until %v, and events are found by %+v", now, w)
	}
}

// The nodes' clocks are three days fast, and they hear the meter only after the sale. Its first post has a dip on either side of that.
func TestAFastClockDoesNotPutOffATimedProduct(t *testing.T) {
	const fast, clock = 72 * time.Hour, 7
	for name, earlier := range map[string]uint64{"a new meter": 0, "the same meter": 1, "it has restarted": 2} {
		g := founded(t)
		g.Config.Envelope.LeastSustain, g.Config.Envelope.Timed = 30*time.Second, 30*time.Second
		at := func(seconds int) unit.UTC { return zero.Add(time.Duration(seconds) * time.Second) }
		apply := func(seconds int, change Change) {
			g.now = at(seconds).Add(fast)
			g.must(Command{Clocks: Clocks{Clock: clock, At: unit.Instant(time.Duration(seconds) * time.Second)}, Change: change})
		}
		if earlier != 0 {
			apply(2, &Measure{Run: timeline.RunID{Boot: earlier}, Samples: settlement.Trace{{At: at(1), Frequency: 50_000}, {At: at(2), Frequency: 50_000}}})
		}
		apply(100, &Amend{Schedule: contract.Schedule{Standing: sold(contract.NordicFFR, 1000, 100)}})
		post := &Measure{Run: timeline.RunID{Boot: 1}, Trips: []timeline.Tie{{Clock: clock, From: 200_000, To: 200_000, Zero: timeline.Range{From: zero - 5, To: zero + 5}}}}
		for second := 10; second <= 200; second++ {
			sample := settlement.Sample{At: at(second), Frequency: 50_000}
			if 50 <= second%100 && second%100 < 55 {
				sample.Frequency = 49_400
			}
			post.Samples = append(post.Samples, sample)
		}
		apply(200, post)
		if e := g.Meter.Events; len(e) != 2 || e[0].Timed || !e[1].Timed || e[1].End < at(184) {
			t.Errorf("%s: it was sold at %v, and the events are %+v, by %+v", name, at(100), e, g.Meter.Watches)
		}
	}
}
