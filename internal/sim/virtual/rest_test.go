package virtual

import (
	"fmt"
	"testing"
	"time"

	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
	"prearm/protocol/unit"
)

// cutAtRest cuts a fifth of the homes off. Frequency touches FCR-D's trigger, rests under its release, and then falls to full power.
func cutAtRest(t *testing.T, hz float64, cut time.Duration) *scenario.Scenario {
	return parsed(t, fmt.Sprintf(`{name: cut-at-rest, duration: 150s, contract: {product: nordic-fcr-d-up, lease: 12s}, fleet: {mix: {battery: 1}},
		regions: [{name: north, devices: 100, mw: 0.05}],
		frequency: {points: [[0s, 50], [3s, 50], [3.5s, 49.88], [5s, 49.88], [5.5s, %[1]v], [91s, %[1]v], [92s, 49.5], [95s, 49.5], [96s, 50]]},
		faults: [{at: %v, do: cut_region, region: north, share: 0.2, for: %v}]}`, hz, cut, 95*time.Second-cut))
}

func armedInAll(least unit.Watts) func(*operator) error {
	return func(o *operator) error {
		c, err := o.client.Capacity(o.ctx)
		if err != nil {
			return err
		}
		var armed unit.Watts
		for _, r := range c.Regions {
			armed += r.Armed
		}
		if armed < least {
			return fmt.Errorf("five leases after the cut, %d W are armed", armed)
		}
		return nil
	}
}

// Lines 15 and 17. The silent homes' responses have come to rest, and their leases are over, so only others can give their shares.
func TestSilentHomesAreReplacedWhileALineIsAtRest(t *testing.T) {
	depth.SkipUnlessLong(t)
	for name, cut := range map[string]time.Duration{"at rest": 25 * time.Second, "responding": 7 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, cutAtRest(t, 49.93, cut), crash, at(90*time.Second), armedInAll(48_500))
		})
	}
}

// Line 17. The north's shard hears no home, so it has only the south's word of the rest.
func TestACutOffRegionIsReplacedWhileALineIsAtRest(t *testing.T) {
	depth.SkipUnlessLong(t)
	for _, product := range []string{"nordic-fcr-d-up", "static"} {
		t.Run(product, func(t *testing.T) {
			t.Parallel()
			play(t, parsed(t, `{name: region-cut-at-rest, duration: 170s, contract: {product: nordic-fcr-d-up, lease: 12s, cover_percent: 100}, fleet: {mix: {battery: 1}},
				regions: [{name: north, devices: 200, mw: 0.15}, {name: south, devices: 250, mw: 0.15}, {name: west, devices: 200, mw: 0.15, product: `+product+`}],
				frequency: {points: [[0s, 50], [3s, 50], [3.5s, 49.88], [5s, 49.88], [5.5s, 49.935], [91s, 49.935], [92s, 49.5], [95s, 49.5], [96s, 50]]},
				faults: [{at: 7s, do: cut_region, region: north, for: 90s}]}`), crash, at(90*time.Second), armedInAll(436_500))
		})
	}
}
