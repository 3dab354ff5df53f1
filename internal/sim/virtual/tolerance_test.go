package virtual

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/sys/depth"
)

// The north's responses run on, and a home in the south that takes a new plan responds at once.
func TestADipInWhichAShareMovesToAnotherRegionIsPaidInFull(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	demandFullPay(t, `{name: move-in-a-dip, duration: 110s, fleet: {mix: {battery: 1}},
		regions: [{name: north, devices: 150, mw: 0.1}, {name: south, devices: 150, mw: 0.1}],
		frequency: {points: [[0s, 50], [20s, 50], [21s, 49.45], [56s, 49.45], [57s, 50]]},
		amendments: [{at: 30s, for: 1h, mw: {north: 0.02, south: 0.18}}]}`)
}

// The coast's leases have ended, so its homes give their fallbacks beside the north's cover.
func TestADipBesideACutOffRegionsFallbacksIsPaidInFull(t *testing.T) {
	depth.SkipUnlessLong(t)
	demandFullPay(t, `{name: fallbacks-beside-cover, duration: 170s, contract: {lease: 30s, cover_percent: 50}, fleet: {mix: {battery: 1}},
		regions: [{name: north, devices: 700, mw: 0.6}, {name: coast, devices: 300, mw: 0.3}], faults: [{at: 5s, for: 90s, do: cut_region, region: coast}],
		frequency: {points: [[0s, 50], [80s, 50], [81s, 49.5], [86s, 49.5], [87s, 50]]}}`)
}

// The north keeps over ten times the south's share. Each dip is paid in full, and the south has its 97% once it owes that.
func TestDipsArePaidInFullWhileALargeRegionPassesAShareToASmallOne(t *testing.T) {
	depth.SkipUnlessLong(t)
	const one, two = "[15s, 50], [16s, 49.45], [50s, 49.45], [51s, 50]", ", [58s, 50], [59s, 49.45], [64s, 49.45], [65s, 50]"
	for _, c := range []struct {
		name, lease, dips string
		moved             float64
	}{
		{"in a dip", "120s", one, 0.1},
		{"in calm", "120s", "[24s, 50], [25s, 49.45], [35s, 49.45], [36s, 50]", 0.1},
		{"in a dip that outlasts the lease", "12s", one, 0.06},
		{"before a second dip", "120s", one + two, 0.06},
		{"before a second dip that is after the lease", "12s", one + two, 0.04},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			s := parsed(t, fmt.Sprintf(`{name: large-to-small, seed: 42, duration: 105s, contract: {lease: %s}, fleet: {mix: {battery: 1}},
				regions: [{name: north, devices: 600, mw: 1}, {name: south, devices: 120, mw: 0.02}],
				frequency: {points: [[0s, 50], %s]}, amendments: [{at: 20s, for: 1h, mw: {north: %.3f, south: %.3f}}]}`, c.lease, c.dips, 1-c.moved, 0.02+c.moved))
			play(t, s, crash, at(s.Duration-10*time.Second), everyEventPaidInFull(t)).demandRecovery(t)
		})
	}
}

// Fallbacks of up to 5.5% of the contract leave a dip paid in full, whether their homes are cut off or have no power.
func TestADipIsPaidInFullWhetherOrNotLapsedHomesHavePower(t *testing.T) {
	depth.SkipUnlessLong(t)
	for name, fleet := range map[string]string{
		"beside cover": `contract: {lease: 30s, cover_percent: 100},
			regions: [{name: north, devices: 500, mw: 0.3}, {name: coast, devices: 200, mw: 0.3}], faults: [{at: 5s, for: 70s, do: %s, region: coast, share: 1}]`,
		"beside a region that covers nothing": `contract: {lease: 30s},
			regions: [{name: north, devices: 100, mw: 0.1}, {name: coast, devices: 700, mw: 0.25}], faults: [{at: 5s, for: 70s, do: %s, region: coast, share: 0.7}]`,
	} {
		for _, fault := range []string{"cut_region", "reboot_devices"} {
			t.Run(name+" "+fault, func(t *testing.T) {
				t.Parallel()
				demandFullPay(t, fmt.Sprintf(`{name: many-fallbacks, duration: 130s, fleet: {mix: {battery: 1}}, `+fleet+`,
					frequency: {points: [[0s, 50], [60s, 50], [61s, 49.5], [66s, 49.5], [67s, 50]]}}`, fault))
			})
		}
	}
}

// At the nadir, each of north's contracts asks for 200 kW.
func TestADipInATurnToASmallerShareIsPaidInFullWhileAnotherRegionGrows(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	demandFullPay(t, `{name: turn-beside-growth, seed: 42, duration: 90s, contract: {product: droop}, fleet: {mix: {battery: 1}},
		regions: [{name: north, devices: 800, mw: 0.6}, {name: south, devices: 20, mw: 0.003}],
		frequency: {points: [[0s, 50], [28s, 50], [29s, 49.7], [34s, 49.7], [35s, 50]]},
		amendments: [{at: 15s, for: 1h, product: static, mw: {north: 0.2, south: 0.004}}]}`)
}

// South covers for the homes that have no power. At the nadir, each contract asks for 300 kW.
func TestADipInATurnToASmallerShareIsPaidInFullWhileBudgetIsLent(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	demandFullPay(t, `{name: turn-with-a-loan, seed: 42, duration: 220s, contract: {product: droop}, fleet: {mix: {battery: 1}},
		regions: [{name: north, devices: 500, mw: 0.6}, {name: south, devices: 400, mw: 0.3}],
		faults: [{at: 1s, do: reboot_devices, region: north, share: 0.4, for: 190s}],
		frequency: {points: [[0s, 50], [163s, 50], [164s, 49.7], [169s, 49.7], [170s, 50]]},
		amendments: [{at: 150s, for: 1h, product: static, mw: {north: 0.2, south: 0.1}}]}`)
}

// Which steps are left late in the turn is a matter of chance, so there are several fleets.
func TestADipLateInATurnWithHeatersIsPaidInFull(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	for _, seed := range []int{1, 2, 42} {
		demandFullPay(t, fmt.Sprintf(`{name: late-in-a-turn, seed: %d, duration: 90s, contract: {product: droop},
		fleet: {mix: {battery: 0.5, water_heater: 0.5}}, regions: [{name: north, devices: 800, mw: 0.6}],
		frequency: {points: [[0s, 50], [33s, 50], [34s, 49.7], [39s, 49.7], [40s, 50]]},
		amendments: [{at: 15s, for: 1h, product: static, mw: {north: 0.2}}]}`, seed))
	}
}

// Each dip lasts for 12 s, at the depth where the contracts leave least play.
func TestADipAtAnyStageOfAChangeIsPaidInFull(t *testing.T) {
	depth.SkipUnlessLong(t)
	for _, c := range []struct {
		name, fleet string
		hz          float64
		dips        []int
	}{
		{"a large region passes a share to a small one", `regions: [{name: north, devices: 400, mw: 0.4}, {name: south, devices: 150, mw: 0.06}],
			amendments: [{at: 15s, for: 1h, mw: {north: 0.3, south: 0.16}}]`, 49.45, []int{8, 16, 20}},
		{"a step turns to a larger line", `regions: [{name: north, devices: 500, mw: 0.15}],
			amendments: [{at: 15s, for: 1h, product: droop, mw: {north: 0.45}}]`, 49.7, []int{10, 18, 24}},
		{"one region shrinks as they turn and another grows", `contract: {product: droop},
			regions: [{name: north, devices: 400, mw: 0.3}, {name: south, devices: 300, mw: 0.15}],
			amendments: [{at: 15s, for: 1h, product: static, mw: {north: 0.1, south: 0.2}}]`, 49.6, []int{18, 24}},
		{"a line turns to a smaller step beside a loan", `contract: {product: droop, lease: 60s},
			regions: [{name: north, devices: 250, mw: 0.3}, {name: south, devices: 200, mw: 0.15}],
			faults: [{at: 1s, do: reboot_devices, region: north, share: 0.4, for: 190s}],
			amendments: [{at: 75s, for: 1h, product: static, mw: {north: 0.1, south: 0.05}}]`, 49.7, []int{77, 80, 83}},
		{"some homes are cut off", `contract: {lease: 30s}, regions: [{name: north, devices: 500, mw: 0.3}],
			faults: [{at: 5s, for: 60s, do: cut_region, region: north, share: 0.3}]`, 49.5, []int{20, 50}},
	} {
		for _, dip := range c.dips {
			t.Run(fmt.Sprint(c.name, " ", dip), func(t *testing.T) {
				t.Parallel()
				demandFullPay(t, fmt.Sprintf(`{name: dip-in-a-change, seed: 42, duration: %ds, fleet: {mix: {battery: 1}}, %s,
					frequency: {points: [[0s, 50], [%ds, 50], [%ds, %v], [%ds, %[5]v], [%[7]ds, 50]]}}`, max(dip+45, 100), c.fleet, dip, dip+1, c.hz, dip+12, dip+13))
			})
		}
	}
}

// The north sees no dip, so the coast's share is lent. Had the coast's homes seen one, they would be giving it too.
func TestThePlansOfCutOffHomesAreSaidToBeAssumedIdle(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	says := func(assumed bool) chore {
		return func(o *operator) error {
			c, err := o.client.Capacity(o.ctx)
			if err != nil {
				return err
			}
			coast, words := c.Regions[1], ""
			if i := slices.IndexFunc(c.Warnings, func(w api.Warning) bool { return w.Code == "assumed_idle" }); i >= 0 {
				words = c.Warnings[i].Message
			}
			want := fmt.Sprintf("Silent homes in coast held plans for %.3f MW, and are assumed idle", coast.AssumedIdle.MW())
			if (coast.AssumedIdle > coast.Share/2) != assumed || coast.AssumedIdle+coast.Ceiling < coast.Share ||
				strings.HasPrefix(words, want) != assumed || c.Fleet.AssumedIdle != coast.AssumedIdle {
				return fmt.Errorf("%d W are assumed idle, and the warning is %q", coast.AssumedIdle, words)
			}
			return nil
		}
	}
	play(t, parsed(t, `{name: assumed-idle, duration: 90s, contract: {lease: 12s}, fleet: {mix: {battery: 1}},
		regions: [{name: north, devices: 200, mw: 0.2}, {name: coast, devices: 100, mw: 0.04}], faults: [{at: 5s, for: 30s, do: cut_region, region: coast}]}`),
		crash, at(3*time.Second), says(false), at(30*time.Second), says(true), at(80*time.Second), says(false)).demandRecovery(t)
}
