package virtual

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/api/client"
	"prearm/internal/cli/prequalify"
	"prearm/internal/core/nordic"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
	"prearm/protocol/warrant"
)

// The south is there only so that the envelope allows FCR-D.
func TestTheOperatorIsToldWhatSlowBatteriesCanServe(t *testing.T) {
	t.Parallel()
	s := parsed(t, `
name: slow-batteries-at-rest
seed: 3
duration: 30s
contract: {product: static, lease: 24s}
regions: [{name: north, devices: 120, mw: 0.02}, {name: south, devices: 20, mw: 0.002, product: nordic-fcr-d-up}]
fleet: {homes: measured, start: "13:00", mix: {battery: 1, water_heater: 0, ev_charger: 0}}`)
	play(t, s, crash, excuse("the checker is not told of the turn to FCR-D", "act", "overshoot"), at(8*time.Second), func(o *operator) error {
		c, err := o.client.Capacity(o.ctx)
		if err != nil {
			return err
		}
		north := c.Regions[0]
		prompt, slow := north.OfferFor(contract.NordicFFR), north.Pool().Slow()
		if all := north.OfferFor(contract.FCRDUp); prompt != north.Offered || slow.Offered < prompt || all < (prompt+slow.Offered).Percent(80) {
			return fmt.Errorf("it offers %d W to FFR and %d W to FCR-D, with slow batteries %+v", prompt, all, slow)
		}
		page, err := o.client.Devices(o.ctx, client.DeviceFilter{Cause: "too_slow", Limit: 1000})
		if err != nil || len(page.Devices) < slow.Homes {
			return fmt.Errorf("%d are listed as too slow, of %d: %w", len(page.Devices), slow.Homes, err)
		}
		if d := page.Devices[0]; d.Armed != 0 || d.FullWithin <= 1 || d.SensorLag == 0 || d.Why != "too slow for this product" {
			return fmt.Errorf("one is listed as %+v", d)
		}
		seller, err := o.dialPlainly(o.profile)
		if err != nil {
			return err
		}
		sell := func(p contract.Product) error {
			status, err := o.client.Contract(o.ctx)
			if err != nil {
				return err
			}
			status.Ordered.Product, status.Ordered.Shares = p, map[string]unit.Watts{"north": 2 * prompt, "south": 2000}
			_, err = seller.SetContract(o.ctx, status.Ordered)
			return err
		}
		err = sell(contract.Static)
		for _, words := range []string{fmt.Sprintf("is known to offer %.3f MW", prompt.MW()), "slow batteries offer", "they take over a second to reach full power"} {
			if err == nil || !strings.Contains(err.Error(), words) {
				return fmt.Errorf("a sale that needs them should be refused with %q: %w", words, err)
			}
		}
		return sell(contract.FCRDUp)
	})
}

// On this dull day the batteries are nearly empty, so no region is filled. One that took 0.6 s to obey was settled for 3.5% too little.
func TestASlowBatteryIsSettledForAllOfAQuickRecovery(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s, err := scenario.Load("testdata/slow-batteries.yaml")
	must(t, err)
	s.Seed = 5
	o := play(t, s, powerLoss)
	o.demand(t, o.Promises.Energy.Checked > 0 && len(o.Broken()) == 0, "broken: %v", o.Broken())
}

// measuredBatteries returns a region of them on a bright day, of which some parts are managed.
func measuredBatteries(t *testing.T, product string, devices int, mw float64, duration, managed string) *scenario.Scenario {
	return parsed(t, fmt.Sprintf(`
name: prequalify-%s
seed: 3
duration: %s
contract: {product: %[1]s}
regions: [{name: tested, devices: %[3]d, mw: %[4]g}]
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.01}
fleet: {homes: measured, start: "10:00", mix: {battery: 1, water_heater: 0, ev_charger: 0}, managed: {%[5]s}}`, product, duration, devices, mw, managed))
}

// prequalifies plays a programme, and demands that it fails just the rules with some names.
func prequalifies(t *testing.T, tests []nordic.Test, fails ...string) chore {
	dir := t.TempDir()
	return func(o *operator) error {
		results, err := o.player("tested").Programme(o.ctx, tests, dir, "FI")
		if err != nil {
			return err
		}
		verdicts, err := prequalify.Score(results)
		for _, v := range verdicts {
			if t.Logf("%+v", v); v.Passed == slices.Contains(fails, v.Name) {
				t.Fail()
			}
		}
		if lag := results[0].SensorLag; lag < 120*time.Millisecond || lag > 400*time.Millisecond {
			t.Errorf("the sensors' lag is taken to be %v", lag)
		}
		return err
	}
}

// This is the start of the test of energy, with a short first dip. The region's leader is killed while its batteries restore.
func TestRestoringIsLoggedInATestOfEnergy(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	test := nordic.Test{Name: "energy", Kind: nordic.Energy, Signal: warrant.Signal{Points: []warrant.Point{
		{Frequency: 49_500}, {At: time.Minute, Frequency: 49_500}, {At: time.Minute, Frequency: 49_910}, {At: 210 * time.Second, Frequency: 49_910},
	}}}
	s := measuredBatteries(t, "nordic-fcr-d-up", 120, 0.03, "300s", `spot: 0.5, self_consumption: 0.5`)
	s.Faults = []scenario.Fault{{At: 180 * time.Second, Do: scenario.Kill, Node: scenario.Targets{"leader:tested"}, For: new(5 * time.Second)}}
	play(t, s, crash, func(o *operator) error {
		r, err := o.player("tested").Play(o.ctx, test)
		if err != nil {
			return err
		}
		// After 120 s it is two fifths of a fifth of the share.
		if inDip, after := r.Restoring[400], r.Restoring[1800]; r.Response[400] < 28_500 || inDip > 300 || after < 2100 || after > 3300 {
			return fmt.Errorf("it gave %d W and restored by %d W in the dip, and by %d W two minutes after it", r.Response[400], inDip, after)
		}
		return nil
	})
}

func TestOnlyManagedBatteriesPassTheTestOfEnergy(t *testing.T) {
	depth.SkipUnlessAudit(t)
	for name, c := range map[string]struct {
		product, managed string
		fails            []string
	}{
		"up":        {"nordic-fcr-d-up", "spot: 0.5, self_consumption: 0.5", nil},
		"down":      {"nordic-fcr-d-down", "spot: 0.5, self_consumption: 0.5", nil},
		"unmanaged": {"nordic-fcr-d-up", "spot: 0, self_consumption: 0", []string{"restoring", "fading"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, measuredBatteries(t, c.product, 120, 0.03, "50m", c.managed), crash, prequalifies(t, nordic.EnergyProgramme(), c.fails...))
		})
	}
}

func TestAFleetOfMostlySlowBatteriesPassesTheDynamicProgramme(t *testing.T) {
	depth.SkipUnlessAudit(t)
	t.Parallel()
	s := measuredBatteries(t, "nordic-fcr-d-up", 200, 0.08, "62m", "spot: 0.5, self_consumption: 0.5")
	play(t, s, crash, prequalifies(t, nordic.DynamicProgramme()))
}
