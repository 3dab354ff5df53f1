package virtual

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
)

// turnAfterADip halves the share and changes the product just after a release, so the loads that are still off fill the new ceiling twice over.
func turnAfterADip(t *testing.T, product string, laterSeed uint64) outcome {
	s := parsed(t, fmt.Sprintf(`
name: turn-after-a-dip
duration: 90s
contract: {lease: 24s}
regions: [{name: east, devices: 1200, mw: 0.8}]
frequency: {points: [[0s, 50], [2s, 50], [2.5s, 49.75], [6s, 49.75], [6.5s, 50]]}
amendments: [{at: 12s, mw: {east: 0.4}, product: %s}]`, product))
	s.Seed += laterSeed
	o := play(t, s, crash)
	o.demandRecovery(t)
	return o
}

func TestARegionTurnsToASmallerShareOfAnotherProductAsLoadsComeBack(t *testing.T) {
	depth.SkipUnlessLong(t)
	for _, product := range []string{"nordic-fcr-d-up-static", "nordic-ffr"} {
		t.Run(product, func(t *testing.T) {
			t.Parallel()
			o := turnAfterADip(t, product, 0)
			least := 0.97 - o.Regions[0].DeviceRating
			afterLease := slices.Min(o.Series.Regions[0].Deliverable[int(36/o.Series.StepS):])
			o.demand(t, o.Regions[0].DeliverableMin >= least && afterLease >= 0.97*0.4, "a lease after the change it had %v MW: %+v", afterLease, o.Regions)
		})
	}
}

func TestARegionIsNotShortAsItTurnsToALongerProductAfterADip(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	for seed := uint64(0); seed < 16 && !t.Failed(); seed++ { // C260 showed in about one play in four
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			o := turnAfterADip(t, "nordic-fcr-d-up-static", seed)
			east := o.Regions[0]
			o.demand(t, east.DeliverableMin >= 0.97-east.DeviceRating, "it could deliver only %v of its share", east.DeliverableMin)
		})
	}
}

// Heaters and cars can take no plan of this product, and are still coming back from a dip. Promise 5 holds beside a whole share,
// even if nothing can be cut any more: the region is cut off, and a long dip begins just after the change's one lease.
func TestARegionIsWholeAsItTurnsToBatteriesAloneWhileItsLoadsComeBack(t *testing.T) {
	depth.SkipUnlessLong(t)
	for name, c := range map[string]struct{ lease, laterDip, fault string }{
		"in calm":            {"24s", "", ""},
		"under a long lease": {"60s", "", ""},
		"before a cut":       {"24s", ", [44.2s, 50], [44.7s, 49.6], [115s, 49.6], [115.5s, 50]", "{at: 35s, do: cut_region, region: east, for: 30s}"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, parsed(t, fmt.Sprintf(`
name: turn-as-loads-come-back
duration: 170s
contract: {lease: %s}
regions: [{name: east, devices: 600, mw: 0.4}]
frequency: {points: [[0s, 50], [0.5s, 50], [1s, 49.75], [6s, 49.75], [6.5s, 50]%s]}
faults: [%s]
amendments: [{at: 19s, mw: {east: 0.2}, product: nordic-fcr-d-up}]`, c.lease, c.laterDip, c.fault)), crash).demandWholeRegions(t)
		})
	}
}

// Here a second dip keeps the loads off for longer than the first one's peak stands. Promise 5 leaves the batteries only the rest of the limit.
func TestARegionThatTurnsToBatteriesAloneIsShortOnlyByItsLoadsThatAreOff(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	o := turnToBatteries(t, 0.1)
	o.demandTimelyRecovery(t)
	west := o.Regions[1]
	// From the second dip's release until then, the east is whole.
	east := slices.Min(o.Series.Regions[0].Deliverable[int(42/o.Series.StepS):int(52/o.Series.StepS)])
	o.demand(t, east >= 0.97*0.4, "the east could deliver only %v MW while the peak stood", east)
	o.demand(t, west.DeliverableMin >= 0.97-west.DeviceRating, "the west could deliver only %v of its share", west.DeliverableMin)
}

// Promise 5. The room that the east gives up is the west's.
func TestARegionThatTurnsToBatteriesAloneTakesNoRoomFromOneThatGrows(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	turnToBatteries(t, 0.45).demandRecovery(t)
}

func turnToBatteries(t *testing.T, west float64) outcome {
	return play(t, parsed(t, fmt.Sprintf(`
name: turn-to-batteries
duration: 100s
contract: {lease: 24s}
regions: [{name: east, devices: 1200, mw: 0.8}, {name: west, devices: 500, mw: 0.1}]
frequency: {points: [[0s, 50], [2s, 50], [2.5s, 49.75], [6s, 49.75], [6.5s, 50], [32s, 50], [32.5s, 49.6], [38s, 49.6], [38.5s, 50]]}
amendments: [{at: 14s, mw: {east: 0.4, west: %v}, products: {east: nordic-fcr-d-up}}]`, west)), crash)
}

// Promise 5. The north's loads are still off from a timed product when it turns to a smaller share for batteries alone.
func TestOldResponsesLeaveNoMoreInForceThanTheirPeakAfterATurn(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	for seed := range uint64(16) {
		s := parsed(t, `
name: turn-beside-timed-responses
duration: 130s
contract: {product: nordic-fcr-d-up, lease: 12s}
regions: [{name: north, devices: 200, mw: 0.035}]
fleet: {mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}}
frequency: {points: [[0s, 50], [3.3s, 50], [4s, 49.6], [6.5s, 49.6], [6.9s, 50]]}
amendments:
  - {at: 3.4s, mw: {north: 0.063}, products: {north: nordic-ffr}}
  - {at: 35s, mw: {north: 0.035}, products: {north: nordic-fcr-d-up}}`)
		s.Seed = seed + 1
		if o := play(t, s, crash); !o.Kept() {
			o.demand(t, false, "broken: %v", o.Broken())
			return
		}
	}
}

// closeDips has a short second dip keep the east's last loads off for 45 s more, within a lease of its turn to batteries alone.
func closeDips(t *testing.T, laterDip, fault string) *scenario.Scenario {
	return parsed(t, fmt.Sprintf(`
name: turn-between-close-dips
duration: 110s
contract: {lease: 24s}
regions: [{name: east, devices: 600, mw: 0.4}, {name: west, devices: 800, mw: 0.5}]
frequency: {points: [[0s, 50], [2.9s, 50], [3.4s, 49.75], [10.3s, 49.75], [10.8s, 50], [43s, 50], [43.5s, 49.6], [47.4s, 49.6], [47.9s, 50]%s]}
faults: [%s]
amendments: [{at: 26.5s, mw: {east: 0.2}, products: {east: nordic-fcr-d-up}}]`, laterDip, fault))
}

// Promise 5 is why the east is short here. It is then cut off, and a third dip keeps those loads off beside plans that cannot be cut.
func TestARegionThatLeavesRoomForItsLoadsIsWarnedOfAndSafeInACut(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	warned := func(o *operator) error {
		c, err := o.client.Capacity(o.ctx)
		if err == nil && !slices.ContainsFunc(c.Warnings, func(w api.Warning) bool { return w.Code == "contract_short" && w.Region == "east" }) {
			err = fmt.Errorf("%d of %d W are armed, with the warnings %+v", c.Fleet.Armed, c.Fleet.Share, c.Warnings)
		}
		return err
	}
	s := closeDips(t, ", [80s, 50], [80.5s, 49.6], [82s, 49.6], [82.5s, 50]", "{at: 79s, do: cut_region, region: east, for: 26s}")
	o := play(t, s, crash, at(76*time.Second), warned)
	o.demand(t, o.Kept(), "broken: %v", o.Broken())
}

// Promise 5, and V2230. Every lease ends in the cut, so the shard counts all its plans as responses. In truth only the last loads are off.
func TestARegionLeavesRoomForLoadsThatADipInItsCutKeptOff(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	for name, cut := range map[string]string{
		"late in the turn":  "at: 44s, for: 30s",
		"early in the turn": "at: 20s, for: 57s",
		"of most homes":     "at: 44s, for: 31s, share: 0.9",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := play(t, parsed(t, fmt.Sprintf(`
name: dip-in-a-cut
duration: 110s
contract: {lease: 24s}
regions: [{name: east, devices: 600, mw: 0.4}]
frequency: {points: [[0s, 50], [0.5s, 50], [1s, 49.75], [6s, 49.75], [6.5s, 50], [44.2s, 50], [44.7s, 49.6], [46s, 49.6], [46.5s, 50]]}
faults: [{do: cut_region, region: east, %s}]
amendments: [{at: 19s, mw: {east: 0.2}, product: nordic-fcr-d-up}]`, cut)), crash)
			o.demand(t, o.Kept(), "broken: %v", o.Broken())
		})
	}
}

// Promise 5, and V2230. The cut heals while the first dip's peak still stands, but two more dips have kept the loads off past it.
func TestARegionIsNotRefilledIntoAPeakFromBeforeItsCut(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	o := play(t, parsed(t, `
name: peak-from-before-a-cut
duration: 110s
contract: {lease: 24s}
regions: [{name: east, devices: 600, mw: 0.4}]
frequency: {points: [[0s, 50], [0.5s, 50], [1s, 49.75], [6s, 49.75], [6.5s, 50], [32.7s, 50], [33.2s, 49.6], [34.8s, 49.6], [35.3s, 50],
  [55.1s, 50], [55.6s, 49.6], [57.3s, 49.6], [57.8s, 50]]}
faults: [{at: 24.6s, do: cut_region, region: east, for: 33.3s}]
amendments: [{at: 19s, mw: {east: 0.1}, product: nordic-fcr-d-up}]`), crash)
	o.demand(t, o.Kept(), "broken: %v", o.Broken())
}
