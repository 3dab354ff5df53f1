package virtual

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/sim/check"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
	"prearm/protocol/unit"
)

func TestTheContractChangesUnderARunningFleet(t *testing.T) {
	t.Parallel()
	s, err := scenario.Load("../../../scenarios/small/amend.yaml")
	must(t, err)
	amended(t, s.Scaled(0.4), at(10*time.Second),
		refused("a few lost packets", func(c *api.Contract) { c.CheckIn = c.Lease - 1 }),
		refused("during one failover", func(c *api.Contract) { c.Lease = 2 }),
		refused("has fallbacks of up to", func(c *api.Contract) { c.Shares["south"] /= 10 }),
	)
}

func amended(t *testing.T, s *scenario.Scenario, chores ...chore) {
	o := play(t, s, powerLoss, chores...)
	o.demandRecovery(t)
	o.demand(t, o.Counts, "a region's deliverable power fell under 97%% of the lesser share")
	o.demand(t, len(o.Changes) == 6, "the contract changed so: %+v", o.Changes)
	for _, c := range o.Changes {
		o.demand(t, max(c.WithinMS, c.FilledMS) < check.Never, "a lease was not enough for %+v", c)
	}
	t.Logf("%+v", o.Changes)
}

// refused spoils the contract, which must be turned down with a reason and change nothing.
func refused(reason string, spoil func(*api.Contract)) chore {
	return func(o *operator) error {
		before, err := o.client.Contract(o.ctx)
		if err != nil {
			return err
		}
		spoil(&before.Contract)
		if _, err := o.client.SetContract(o.ctx, before.Contract); err == nil || !strings.Contains(err.Error(), reason) {
			return fmt.Errorf("want a refusal that says %q, not %w", reason, err)
		}
		if after, err := o.client.Contract(o.ctx); err != nil || after.Revision != before.Revision {
			return fmt.Errorf("after a refusal the contract is %+v: %w", after, err)
		}
		return nil
	}
}

// The south's homes can give about 0.43 MW, and the north may cover 0.19 MW.
func TestARegionThatHasSoldTooMuch(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s := parsed(t, `{name: oversold, duration: 65s, contract: {lease: 12s},
  regions: [{name: north, devices: 1000, mw: 0.75}, {name: south, devices: 300, mw: 0.55}],
  amendments: [{at: 25s, mw: {south: 1}}, {at: 45s, mw: {south: 0.3}}]}`)
	play(t, s, crash,
		at(24*time.Second), shows("the north covering the south", func(fleet, north, south api.Reserve) bool {
			return south.Shortfall > 0 && north.Borrowed == south.Lent && fleet.Armed >= fleet.Share.Percent(97)
		}),
		at(44*time.Second), shows("a shortfall", func(fleet, north, _ api.Reserve) bool {
			return north.Borrowed == north.Share/4 && fleet.Shortfall == fleet.Share-fleet.Armed && fleet.Shortfall > 300*unit.Kilowatt
		}, "contract_short"),
		at(64*time.Second), shows("the loan handed back", func(fleet, _, _ api.Reserve) bool {
			return fleet.Borrowed == 0 && fleet.Shortfall == 0
		}),
	).demandRecovery(t)
}

func shows(what string, is func(fleet, north, south api.Reserve) bool, warnings ...string) chore {
	return func(o *operator) error {
		c, err := o.client.Capacity(o.ctx)
		if err != nil {
			return err
		}
		unwarned := slices.ContainsFunc(warnings, func(code string) bool {
			return !slices.ContainsFunc(c.Warnings, func(w api.Warning) bool { return w.Code == code })
		})
		if unwarned || !is(c.Fleet, c.Regions[0].Reserve, c.Regions[1].Reserve) {
			return fmt.Errorf("want %s, not %+v", what, c)
		}
		return nil
	}
}
