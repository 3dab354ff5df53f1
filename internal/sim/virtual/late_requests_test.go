package virtual

import (
	"fmt"
	"testing"
	"time"

	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
)

// pausedInADip pauses two nodes with the north's requests from a dip in their sockets, and cuts the north off.
func pausedInADip(t *testing.T, pause time.Duration) *scenario.Scenario {
	return parsed(t, fmt.Sprintf(`
name: paused-in-a-dip
duration: 200s
cluster: {nodes: 5}
contract: {lease: 12s}
fleet: {mix: {battery: 1}}
regions: [{name: north, devices: 200, mw: 0.3}, {name: south, devices: 100, mw: 0.05}]
frequency: {points: [[0s, 50], [6s, 50], [6.5s, 49.6], [20s, 49.6], [20.5s, 50]]}
faults:
  - {at: 20s, do: pause, node: [3, 4], for: %v}
  - {at: 21.7s, do: cut_region, region: north, for: 150s}
`, pause))
}

func noSuspects(o *operator) error {
	suspects, err := o.client.Suspects(o.ctx)
	if len(suspects) > 0 {
		return fmt.Errorf("%d honest homes are suspects", len(suspects))
	}
	return err
}

func TestRequestsThatWaitedInAPausedNodeMakeNoSuspects(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	play(t, pausedInADip(t, 90*time.Second), crash, at(125*time.Second), noSuspects)
}

func TestRequestsThatWaitedInAPausedNodeHoldNoRoom(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	play(t, pausedInADip(t, 35*time.Second), crash, at(160*time.Second), func(o *operator) error {
		c, err := o.client.Capacity(o.ctx)
		if err == nil && c.Regions[0].Ceiling > 0 {
			return fmt.Errorf("%d W of ended responses still hold room", c.Regions[0].Ceiling)
		}
		return err
	})
}
