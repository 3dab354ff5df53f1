package agent

import (
	"testing"
	"time"

	"prearm/device"
	"prearm/protocol/plan"
)

// H3105. The battery gives 800 W, and its line to the cluster is cut.
func TestATallyIsKeptWithNoRenewal(t *testing.T) {
	for name, c := range map[string]struct {
		gives, mayLose time.Duration
		end            func(*home)
	}{
		"at a stop":      {70 * time.Second, 2 * time.Second, func(h *home) { h.stop() }},
		"at a power cut": {70 * time.Second, 27 * time.Second, (*home).kill},
	} {
		inBubble(t, name, func(t *testing.T) {
			h := regulatingHome(t, true)
			h.set(func(f *facts) { f.noUDP, f.noHTTPS = true, true })
			h.grid(49_920, c.gives)
			c.end(h.home)
			var state device.State
			if err := state.Decode(h.now().disk); err != nil {
				t.Fatal(err)
			}
			var kept time.Duration
			for _, tally := range state.Tallies.List {
				kept += plan.Quarter * time.Duration(tally.Up) / 800
			}
			if kept < c.gives-c.mayLose {
				t.Errorf("the disk has %v of %v", kept, c.gives)
			}
		})
	}
}
