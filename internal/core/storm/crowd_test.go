package storm

import (
	"testing"
	"time"

	"prearm/protocol/unit"
)

func TestOnlyAStormCrowdsANode(t *testing.T) {
	for name, c := range map[string]struct {
		perSecond int
		cores     float64
		crowded   bool
	}{
		"calm":                             {500, 1, false},
		"a storm":                          {20_000, 1, true},
		"a storm that cores swallow":       {20_000, 8, false},
		"a small storm on a starved node":  {500, 0.1, true},
		"a trickle on a node with no core": {100, 0, false},
	} {
		var crowd Crowd
		now := unit.Instant(time.Hour)
		for range 1000 {
			now = now.Add(10 * time.Millisecond)
			crowd.Add(c.perSecond/100, c.cores, now)
		}
		if crowded := now < crowd.Until; crowded != c.crowded || now.Add(MinSpan) < crowd.Until {
			t.Errorf("%s crowds the node for %v more", name, crowd.Until.Sub(now))
		}
	}
}
