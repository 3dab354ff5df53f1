package shard_test

import (
	"testing"
	"time"

	"prearm/internal/core/directive"
	"prearm/protocol/contract"
)

// In these tests the batteries are weak, so that loads must hold half of the line.

func TestAStaircaseHoldsThroughDrift(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, droop(), 2000).drain().steady()
	r, least := w.regions[0], 200.0
	w.run(10*time.Minute, func() { least = min(least, w.deliverable(r), r.floor()) })
	if least < 97 {
		t.Errorf("the reserve fell to %.1f%%", least)
	}
}

func TestAStaircaseFollowsItsContract(t *testing.T) {
	for name, change := range map[string]func(*directive.Assignment){
		"shrink by a tenth": func(o *directive.Assignment) { o.Share = o.Share.Percent(90) },
		"shrink by half":    func(o *directive.Assignment) { o.Share /= 2 },
		"turn to static":    func(o *directive.Assignment) { o.Terms.Product = contract.Static },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 6, droop(), 1500).drain().steady()
			r := w.regions[0]
			w.reorder(r, change)
			w.until("settling", 50*time.Second, func() bool { return !r.shrinking && r.floor() >= 100 && w.deliverable(r) <= 105 })
		})
	}
}
