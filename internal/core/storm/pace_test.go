package storm

import (
	"testing"
	"time"

	"prearm/protocol/unit"
)

// report has so many homes report, one each cost, and returns a time well after the last.
func report(p *Progress, n Node, homes int, cost time.Duration, now unit.Instant) unit.Instant {
	for range homes {
		now = now.Add(cost)
		p.Queued(&n, now)
	}
	p.Answered(n, homes, 0, now)
	return now.Add(20 * time.Second)
}

func TestThePaceIsThatOfTheMedianOfTheLastStorms(t *testing.T) {
	const quick, slow = 100 * time.Microsecond, 200 * time.Microsecond
	n, now := Node{Homes: 8000, Mean: 8000}, unit.Instant(time.Minute)
	var p Progress
	for i, storm := range []struct {
		homes      int
		cost, want time.Duration
	}{
		{8000, slow, slow}, // the first counts at once
		{5000, quick, slow},
		{8000, quick, quick},
		{8000, quick, quick},
		{8000, slow, quick},
		{8000, slow, slow},
	} {
		now = report(&p, n, storm.homes, storm.cost, now)
		if got, want := Length(p.Pace.Cost(now), n.Homes, n.Mean), 8000*storm.want; (got - want).Abs() > want/100 {
			t.Errorf("after storm %d the reports are taken to need %v, want %v", i, got, want)
		}
	}
	if got := p.Pace.Cost(now.Add(stormMemory)); got != 0 {
		t.Errorf("a cost of %v is still remembered", got)
	}
}

func TestAStormThatAPauseInterruptsIsNotTimed(t *testing.T) {
	n, now := Node{Homes: 8000, Mean: 8000}, unit.Instant(time.Minute)
	var p Progress
	for range 2000 {
		p.Queued(&n, now)
	}
	if got := p.Pace.Cost(report(&p, n, 6000, time.Microsecond, now.Add(5*time.Second))); got != 0 {
		t.Errorf("got %v", got)
	}
}

func TestASmallFleetsStormIsNotTimed(t *testing.T) {
	var p Progress
	if got := p.Pace.Cost(report(&p, Node{Homes: 200, Mean: 200}, 200, time.Millisecond, unit.Instant(time.Minute))); got != 0 {
		t.Errorf("got %v", got)
	}
}
