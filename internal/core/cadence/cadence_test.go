package cadence

import (
	"testing"
	"time"

	"prearm/protocol/checkin"
)

const period = 20 * time.Second

func TestCheckInsAreSpreadEvenlyRoundThePeriod(t *testing.T) {
	const homes = 10_000
	var bySecond [10]int
	for id := range checkin.DeviceID(homes) {
		next := NewDraw(id, 1).Usual(period)
		if next < period*3/4 || next >= period*5/4 {
			t.Fatalf("home %d is to come back in %v", id, next)
		}
		bySecond[(next-period*3/4)/time.Second]++
	}
	for _, n := range bySecond {
		if n < homes/12 || n > homes/8 {
			t.Fatalf("the homes that come in each second are %v", bySecond)
		}
	}
}

func TestACrowdComesBackOverAWholeIntervalWithLeasesCutToMatch(t *testing.T) {
	first, last := time.Hour, time.Duration(0)
	for id := range checkin.DeviceID(1000) {
		d := NewDraw(id, 7)
		next := d.AfterCrowd(period)
		if next < period/10 || next+d.LeaseCut(period) != d.Usual(period)+period/10 {
			t.Fatalf("home %d comes in %v and not %v, and its lease is cut by %v", id, next, d.Usual(period), d.LeaseCut(period))
		}
		first, last = min(first, next), max(last, next)
	}
	if last-first < period {
		t.Errorf("the crowd comes back from %v to %v", first, last)
	}
}
