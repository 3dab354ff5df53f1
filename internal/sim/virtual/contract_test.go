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
	depth.SkipUnlessLongOrRace(t)
	t.Parallel()
	s, err := scenario.Load("../../../scenarios/small/amend.yaml")
	must(t, err)
	amended(t, s.Scaled(0.4), at(10*time.Second),
		refused("a few lost packets", func(c *api.Contract) { c.CheckIn = c.Lease - 1 }),
		refused("during one failover", func(c *api.Contract) { c.Lease = 2 }),
	)
}

// The south has too few batteries to sell its largest share as droop, so its cars carry that. The last change moves both shares too.
func TestTheContractChangesInARegionThatNeedsItsCars(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s, err := scenario.Load("../../../scenarios/small/amend.yaml")
	must(t, err)
	s.Regions[1].Devices = 800
	s.Amendments[len(s.Amendments)-1].MW = map[string]float64{"north": 0.9, "south": 0.6}
	amended(t, s.Scaled(0.4))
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

// A dip lasts from 11 s to 99 s, and a block begins in it. The north's responses outlast its smaller share.
func TestABlockBeginsInALongDip(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	for name, block := range map[string]string{
		"swapped": "mw: {north: 0.09, south: 0.18}",
		"larger":  "mw: {north: 0.15, south: 0.18}",
		"droop":   "mw: {north: 0.12}, product: droop",
	} {
		for _, product := range []string{"static", "droop"} {
			t.Run(product+", "+name, func(t *testing.T) {
				if name != "larger" || product != "static" {
					depth.SkipUnlessLong(t)
				}
				t.Parallel()
				o := play(t, parsed(t, fmt.Sprintf(`
name: block-in-a-dip-%s-%s
duration: 170s
contract: {product: %s, lease: 24s}
regions: [{name: north, devices: 300, mw: 0.18}, {name: south, devices: 400, mw: 0.09}]
frequency: {points: [[0s, 50], [10s, 50], [12s, 49.7], [90s, 49.7], [100s, 50]]}
amendments: [{at: 20s, for: 10m, %s}]`, product, name, product, block)), crash)
				o.demandRecovery(t)
				o.demand(t, o.Counts, "a region was short by more than the north's responses explain")
				o.demand(t, o.LapsedDevices == 0, "%d leases lapsed", o.LapsedDevices)
				t.Logf("%+v", o.Fleet)
			})
		}
	}
}

// The north's droop responses outlast its smaller share. The fleet must be static by the release all the same.
func TestAStaticBlockBeginsInADroopDip(t *testing.T) {
	depth.SkipUnlessLong(t)
	for _, north := range []string{"0.16", "0.09"} {
		t.Run(north, func(t *testing.T) {
			t.Parallel()
			o := play(t, parsed(t, fmt.Sprintf(`
name: static-block-in-a-dip-%s
duration: 150s
contract: {product: droop, lease: 24s}
regions: [{name: north, devices: 300, mw: 0.18}, {name: south, devices: 400, mw: 0.09}]
frequency: {points: [[0s, 50], [10s, 50], [12s, 49.7], [90s, 49.7], [100s, 50]]}
amendments: [{at: 20s, for: 10m, mw: {north: %[1]s}, product: static}]`, north)), crash)
			o.demandRecovery(t)
			o.demand(t, o.Counts, "a region was short by more than the north's responses explain")
		})
	}
}

// All homes are released together, so the first to report find the north's ceiling still full of droop responses.
func TestAStaticBlockBeginsInADroopDipThatEndsAbruptly(t *testing.T) {
	depth.SkipUnlessLong(t)
	for _, hz := range []string{"49.7", "49.55"} {
		t.Run(hz, func(t *testing.T) {
			t.Parallel()
			o := play(t, parsed(t, fmt.Sprintf(`
name: static-block-and-abrupt-end-%s
duration: 150s
contract: {product: droop, lease: 24s}
regions: [{name: north, devices: 300, mw: 0.18}, {name: south, devices: 400, mw: 0.09}]
frequency: {points: [[0s, 50], [10s, 50], [12s, %[1]s], [90s, %[1]s], [91s, 50]]}
amendments: [{at: 20s, for: 10m, mw: {north: 0.09}, product: static}]`, hz)), crash)
			o.demandRecovery(t)
			o.demand(t, o.Counts, "a region was still short a second after the release: %+v", o.Regions)
		})
	}
}

// The west is cut off, so the others have its share on loan when the same block begins.
func TestAStaticBlockBeginsInADroopDipWhileALoanIsOut(t *testing.T) {
	depth.SkipUnlessLong(t)
	for _, north := range []string{"0.16", "0.11"} {
		t.Run(north, func(t *testing.T) {
			t.Parallel()
			o := play(t, parsed(t, fmt.Sprintf(`
name: static-block-and-loan-%s
duration: 200s
contract: {product: droop, lease: 24s}
regions: [{name: north, devices: 400, mw: 0.18}, {name: south, devices: 400, mw: 0.09}, {name: west, devices: 150, mw: 0.03}]
frequency: {points: [[0s, 50], [40s, 50], [42s, 49.7], [100s, 49.7], [110s, 50]]}
amendments: [{at: 50s, for: 10m, mw: {north: %[1]s}, product: static}]
faults: [{at: 1s, do: cut_region, region: west, for: 159s}]`, north)), crash,
				at(49*time.Second), shows("a loan", func(fleet, _, _ api.Reserve) bool { return fleet.Borrowed > 0 }))
			o.demandRecovery(t)
			o.demand(t, o.Counts, "a region was short by more than the north's responses explain: %+v", o.Regions)
		})
	}
}

// The north cannot be told of the release, so the plans that it was given in the dip must fit the block.
func TestABlockBeginsInADipThatEndsInACut(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	play(t, parsed(t, `
name: block-and-cut
duration: 125s
contract: {lease: 24s}
regions: [{name: north, devices: 300, mw: 0.18}, {name: south, devices: 400, mw: 0.09}]
frequency: {points: [[0s, 50], [2s, 50], [3s, 49.7], [40s, 49.7], [41s, 50]]}
amendments: [{at: 5s, for: 10m, mw: {north: 0.09, south: 0.18}}]
faults: [{at: 40s, do: cut_region, region: north, for: 30s}]`), crash).demandRecovery(t)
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

func TestADroopShareThatShrinksInADipIsReportedInFull(t *testing.T) {
	depth.SkipUnlessLong(t)
	for name, fleet := range map[string]string{"usual": "{}", "loads": "{mix: {battery: 0.15, water_heater: 0.5, ev_charger: 0.35}}"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := play(t, parsed(t, `{name: shrunk, duration: 45s, contract: {product: droop, lease: 20s}, regions: [{name: north, devices: 500, mw: 0.3}], fleet: `+fleet+`,
				frequency: {points: [[0s, 50], [5s, 50], [7s, 49.68], [36s, 49.68], [37s, 50]]}, amendments: [{at: 12s, mw: {north: 0.15}}]}`), crash)
			o.demandTimelyRecovery(t)
			north := o.Regions[0]
			o.demand(t, north.ReportedMin >= 0.97-north.DeviceRating, "only %v of the share was reported", north.ReportedMin)
		})
	}
}
