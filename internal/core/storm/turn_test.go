package storm

import (
	"testing"
	"time"

	"prearm/protocol/unit"
)

func TestAcknowledgementsGetTurnsOnlyWhileReportsComeIntoAQueue(t *testing.T) {
	long := Node{Machine: Machine{Packets: 250_000, Cores: 8}, Homes: 600_000, Mean: 400_000}
	short := Node{Machine: long.Machine, Homes: 143_000, Mean: 143_000}
	for name, c := range map[string]struct {
		node      Node
		come      float64
		roundTrip time.Duration
		held      bool
	}{
		"a queue":                   {long, 0.25, 300 * time.Millisecond, true},
		"no queue":                  {long, 0.25, 100 * time.Millisecond, false},
		"nearly all reports are in": {long, 0.9, 300 * time.Millisecond, false},
		"a short storm":             {short, 0.25, 300 * time.Millisecond, false},
	} {
		var p Progress
		began := unit.Instant(time.Minute)
		for range int(c.come * c.node.Homes) {
			p.Queued(&c.node, began)
		}
		now := began.Add(3 * time.Second)
		first, last := p.Hold(&c.node, c.roundTrip, now), time.Duration(0)
		for range 100_000 {
			last = p.Hold(&c.node, c.roundTrip, now)
		}
		// The reports will end 9 s from now, and each further home takes two or three packets.
		if !c.held && last > 0 || c.held && (first < 9*time.Second || first > 10*time.Second || last-first < 800*time.Millisecond || last-first > 1600*time.Millisecond) {
			t.Errorf("%s: the first home is held for %v, and the last for %v", name, first, last)
		}
	}
}
