package virtual

import (
	"context"
	"fmt"
	"testing"
	"time"

	"prearm/internal/core/nordic"
	"prearm/internal/sys/depth"
	"prearm/protocol/warrant"
)

// Homes that are cut off cannot hear of the stop, so they respond until the test's planned end.
func TestATestIsStoppedWhileItsRegionIsCutOff(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s := parsed(t, `
name: stopped-in-a-cut
duration: 300s
contract: {product: static, lease: 24s, cover_percent: 100}
regions: [{name: tested, devices: 200, mw: 0.06}, {name: other, devices: 300, mw: 0.06}]
faults: [{at: 50s, do: cut_region, region: tested, for: 160s}]`)
	test := nordic.Test{Name: "held", Signal: warrant.Signal{Points: []warrant.Point{
		{Frequency: 49_900}, {At: time.Second, Frequency: 49_500}, {At: 10 * time.Minute, Frequency: 49_500},
	}}}
	play(t, s, crash, func(o *operator) error {
		ctx, cancel := context.WithDeadline(o.ctx, o.zero.Add(55*time.Second))
		defer cancel()
		if _, err := o.player("tested").Play(ctx, test); err == nil || o.devices.Stats().Delivered < 55_000 {
			return fmt.Errorf("the test was not stopped in mid-response: %w", err)
		}
		return nil
	})
}
