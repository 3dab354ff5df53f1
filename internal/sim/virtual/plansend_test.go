package virtual

import (
	"fmt"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/sys/depth"
)

func plansHaveEnded(o *operator) error {
	return o.insist(10*time.Second, func() error {
		return o.client.Confirm(o.ctx, api.Confirmation{PlansEnd: &api.PlansEnd{Epoch: 2}})
	})
}

// No node runs for longer than a lease. Unless it is told so, a restored cluster would wait for the envelope's hour.
func TestARestoredFleetRearmsAsAfterAnOutageOnceItsPlansAreKnownToHaveEnded(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	const down, up = 10 * time.Second, 135 * time.Second
	for name, chores := range map[string][]chore{
		"outage":  {at(down), on(kill, allFive...), at(up), on(start, allFive...)},
		"restore": {at(5 * time.Second), backUp, at(down), on(destroy, allFive...), at(up), restore, on(start, allFive...), plansHaveEnded},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rearms := func(o *operator) error {
				defer func() { t.Logf("97%% was armed %v after the nodes started", time.Since(o.zero.Add(up))) }()
				return o.insist(18*time.Second, func() error {
					c, err := o.client.Capacity(o.ctx)
					if err == nil && c.Fleet.Armed < c.Fleet.Share.Percent(97) {
						err = fmt.Errorf("only %d W are armed", c.Fleet.Armed)
					}
					return err
				})
			}
			s := parsed(t, `{name: plans-end, duration: 210s, contract: {lease: 120s, longest_lease: 1h}, regions: [{name: north, devices: 300, mw: 0.18}]}`)
			o := play(t, s, powerLoss, append(chores, rearms)...)
			o.demand(t, o.Kept(), "%.1f%% of the contract was in force; broken: %v", 100*o.InForceMax, o.Broken())
		})
	}
}
