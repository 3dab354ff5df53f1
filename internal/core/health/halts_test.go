package health

import (
	"strings"
	"testing"
	"time"

	"prearm/api"
)

func TestAnEntryThatMayBeMerelySlowIsNeverToBeSkipped(t *testing.T) {
	running := func(d time.Duration) *api.Halt { return &api.Halt{Running: api.InSeconds(d)} }
	for name, c := range map[string]struct {
		halts []*api.Halt
		skip  bool
	}{
		"one slow machine, for an hour": {[]*api.Halt{running(time.Hour)}, false},
		"all five, for a few seconds":   {[]*api.Halt{running(5 * time.Second), running(5 * time.Second), running(5 * time.Second), running(5 * time.Second), running(5 * time.Second)}, false},
		"three, for a minute":           {[]*api.Halt{running(time.Minute), running(time.Minute), running(time.Minute)}, true},
		"a panic":                       {[]*api.Halt{{Cause: "panic"}}, true},
	} {
		g := api.Group{Seats: make([]api.Seat, 5)}
		for i, h := range c.halts {
			g.Seats[i].Halt = h
		}
		if remedy := haltRemedy(g, 7); strings.Contains(remedy, "skip") != c.skip {
			t.Errorf("%s: the remedy is %q", name, remedy)
		}
	}
}
