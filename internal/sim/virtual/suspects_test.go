package virtual

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// checkSuspects holds every run to this: however the nodes, the network and the
// homes' disks fail, no honest home breaks a bound.
func (c *cluster) checkSuspects(ctx context.Context, s *scenario.Scenario) error {
	if s.Fleet.Hostile.Share > 0 || c.robbed {
		return nil
	}
	suspects, err := c.client.Suspects(ctx)
	for _, d := range suspects {
		faultySensor := s.Fleet.Stuck.Share > 0 && slices.Equal(d.Breaches, []string{"false_response"})
		if len(d.Breaches) > 0 && !faultySensor {
			return fmt.Errorf("%s is honest, but is suspected of %v", d.Name, d.Breaches)
		}
	}
	return err
}

// No droop line covers a static plan, so the south grows only once every such plan is gone.
func TestFrozenLiarsAndStuckSensorsDoNotJamTheContract(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s := parsed(t, `{name: jam, duration: 130s, contract: {lease: 12s},
  fleet: {hostile: {share: 0.01, strategy: stay_frozen}, stuck: {share: 0.01}},
  regions: [{name: north, devices: 500, mw: 0.35}, {name: south, devices: 300, mw: 0.15}]}`)
	const grown = 200 * unit.Kilowatt
	play(t, s, crash, excuse("the checker is not told of the larger contract", "overshoot"),
		at(5*time.Second), func(o *operator) error {
			c, err := o.client.Contract(o.ctx)
			if err != nil {
				return err
			}
			c.Contract.Product = contract.Droop
			c.Contract.Shares["south"] = grown
			_, err = o.client.SetContract(o.ctx, c.Contract)
			return err
		},
		at(125*time.Second), shows("the south grown", func(_, _, south api.Reserve) bool {
			return south.Ordered == grown && south.Armed >= grown.Percent(97)
		}, "suspect_devices"),
	)
}
