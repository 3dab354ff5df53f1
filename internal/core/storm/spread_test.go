package storm

import (
	"testing"
	"time"
)

// The machines are those of journal/six-million.md.
func TestOnlyALongStormIsSpreadForLongerThanItsReportsNeed(t *testing.T) {
	for name, c := range map[string]struct {
		homes       float64
		machine     Machine
		least, most time.Duration
	}{
		"a pilot":                      {200, Machine{}, 0, 0},
		"240,000 homes on five cores":  {48_000, Machine{Packets: 200_000, Cores: 1}, 0, 0},
		"a million on seven nodes":     {143_000, Machine{Packets: 200_000, Cores: 4}, 715 * time.Millisecond, 1100 * time.Millisecond},
		"that million on four of them": {250_000, Machine{Packets: 250_000, Cores: 4}, time.Second, 1500 * time.Millisecond},
		"six million on 15":            {400_000, Machine{Packets: 250_000, Cores: 8}, 10 * time.Second, maxSpread},
		"a wild measurement":           {400_000, Machine{Packets: 1000, Cores: 8}, 0, maxSpread},
	} {
		if got := (Node{Machine: c.machine, Homes: c.homes, Mean: c.homes}).Spread(); got < c.least || got > c.most {
			t.Errorf("%s: the spread is %v, want %v to %v", name, got, c.least, c.most)
		}
	}
}
