package fleet

import (
	"testing"
	"time"

	"prearm/internal/core/settlement"
	"prearm/internal/core/timeline"
	"prearm/protocol/contract"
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
