package check

import (
	"testing"
	"time"

	"prearm/internal/sim/history"
	"prearm/protocol/unit"
)

// Frequency is under 49.7 Hz from 10.75 to 11.5 s. The operator replaces a product that lasts for 30 s, whose lease is 5 s.
func TestAnEventIsAsLongAsTheProductThatMayBeHeld(t *testing.T) {
	for _, c := range []struct {
		asked, answered time.Duration
		must, may       bool
	}{{4, 5, false, false}, {5, 6, false, true}, {6, 7, true, true}, {11, 12, true, true}} {
		var w world
		w.Lease = 5 * time.Second
		w.Regions = []history.Region{{Share: 1000}}
		w.Products = []history.Product{{Trigger: 49.7, Release: 49.75, Manner: "timed", Endurance: 30}}
		w.Changes = []history.Change{{At: c.asked * time.Second, Taken: c.answered * time.Second, Shares: []unit.Watts{1000}}}
		if err := w.takeContracts(); err != nil {
			t.Fatal(err)
		}
		dip := newTrace([]history.Point{{At: 10 * time.Second, Hz: 50}, {At: 11 * time.Second, Hz: 49.6}, {At: 13 * time.Second, Hz: 50}})
		long := func(hz float64) bool { return w.eventsIn(dip, hz, 0)[0].to > 40*time.Second }
		if must, may := long(-meterUncertaintyHz), long(meterUncertaintyHz); must != c.must || may != c.may {
			t.Errorf("%+v: that it must last is %v, and that it may is %v", c, must, may)
		}
	}
}

// The north's share of a product that lasts for 30 s becomes 0, more than a lease before the same dip.
func TestAnEventIsAsLongAsWhatAStoodDownRegionOwes(t *testing.T) {
	for stoodDown, long := range map[string]bool{"north": true, "south": false} {
		var w world
		w.Lease = 5 * time.Second
		w.Regions = []history.Region{{Name: "north", Share: 1000}, {Name: "south", Share: 1000}}
		w.Products = []history.Product{{Trigger: 49.7, Release: 49.75, Manner: "timed", Endurance: 30}, {Trigger: 49.8, Release: 49.85, Manner: "latch"}}
		w.Changes = []history.Change{{At: time.Second, Shares: []unit.Watts{0, 0}, Products: w.Products, StoodDown: []string{stoodDown}}}
		if err := w.takeContracts(); err != nil {
			t.Fatal(err)
		}
		dip := newTrace([]history.Point{{At: 10 * time.Second, Hz: 50}, {At: 11 * time.Second, Hz: 49.6}, {At: 13 * time.Second, Hz: 50}})
		for _, hz := range []float64{-meterUncertaintyHz, meterUncertaintyHz} {
			if event := w.eventsIn(dip, hz, 0)[0]; (event.to > 40*time.Second) != long {
				t.Errorf("with the %s stood down, the event ends at %v", stoodDown, event.to)
			}
		}
	}
}
