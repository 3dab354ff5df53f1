package virtual

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/sys/depth"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// This is [TestPlansKeepToWhatIsSoldThoughAShardIsOutOfReach], for a continuous product.
func TestASmallerSaleOfFCRNIsNotConfirmedUntilItsShardHasHeard(t *testing.T) {
	depth.SkipUnlessLong(t)
	s := parsed(t, `
name: fcr-n-lowered-unheard
duration: 330s
cluster: {nodes: 10}
contract: {product: nordic-fcr-d-up, lease: 24s}
regions: [{name: north, devices: 40, mw: 0.005}]
fleet: {homes: measured, start: "11:00", mix: {battery: 1, water_heater: 0, ev_charger: 0}, managed: {spot: 0.5, self_consumption: 0.5, continuous: true, charge: 0.5}}
continuous: {product: nordic-fcr-n, sales: [{at: 80s, for: 1h, mw: {north: 0.02}}]}
frequency: {points: [[0s, 50], [60s, 49.95], [400s, 49.95]]}
faults: [{at: 130s, for: 100s, do: isolate, node: [0, 1, 2]}]`)
	lower := func(o *operator) error {
		_, err := o.client.At(0).BookContinuous(o.ctx, []api.ContinuousSale{{From: time.Now(), To: o.zero.Add(2 * time.Hour), Region: "north", Product: plan.FCRN, Share: 5000}})
		return err
	}
	refused := func(o *operator) error {
		if lower(o) == nil {
			return errors.New("the smaller sale was confirmed, though its shard is cut off from the fleet group")
		}
		return nil
	}
	arms := func(sold unit.Watts) func(*operator) error {
		return func(o *operator) error {
			held, err := o.client.At(9).Continuous(o.ctx)
			if err != nil {
				return err
			}
			if r := held.Regions[0]; r.Sold != sold || r.Armed < sold.Percent(97) || r.Ceiling > sold.Percent(105) {
				return fmt.Errorf("%d W should be sold and armed: %+v", sold, r)
			}
			return nil
		}
	}
	play(t, s, crash, at(145*time.Second), refused, at(270*time.Second), arms(20_000), lower, at(320*time.Second), arms(5000))
}
