package virtual

import (
	"fmt"
	"testing"

	"prearm/internal/sys/depth"
)

// The north is cut off while some of its plans wait at the foot of the line. The static loads are back before the second dip.
func TestADipGetsTheLineThatIsReportedThoughPlansWaitAtTheFoot(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	o := play(t, parsed(t, `
name: cut-off-at-the-foot
duration: 180s
regions: [{name: north, devices: 260, mw: 0.25}]
fleet: {mix: {battery: 1, water_heater: 0, ev_charger: 0}}
frequency: {points: [[0s, 50], [6s, 50], [6.5s, 49.6], [120s, 49.6], [120.5s, 50], [172s, 50], [172.5s, 49.55], [176s, 49.55], [176.5s, 50]]}
amendments: [{at: 3s, product: droop}]
faults: [{at: 131s, do: cut_region, region: north, for: 47s}]`), crash)
	if !o.Kept() {
		t.Fatalf("broken: %v", o.Broken())
	}
	got := *o.Dips[1].Delivery
	o.demand(t, got >= 0.95, "the second dip got %v of the line that was reported", got)
}

// The same with heaters, whose plans at the foot count in full.
func TestADipGetsTheLineThatIsReportedThoughHeatersWaitAtTheFoot(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	for seed := 1; seed <= 4 && !t.Failed(); seed++ { // the gap is small, and by luck one play may have none
		o := play(t, parsed(t, fmt.Sprintf(`
name: heaters-at-the-foot
seed: %d
duration: 180s
regions: [{name: north, devices: 500, mw: 0.25}]
fleet: {mix: {battery: 0, water_heater: 1, ev_charger: 0}}
frequency: {points: [[0s, 50], [6s, 50], [6.5s, 49.6], [120s, 49.6], [120.5s, 50], [172s, 50], [172.5s, 49.55], [176s, 49.55], [176.5s, 50]]}
amendments: [{at: 3s, product: droop}]
faults: [{at: 131s, do: cut_region, region: north, for: 47s}]`, seed)), crash)
		got := *o.Dips[1].Delivery
		o.demand(t, got >= 0.97, "the second dip got %v of the line that was reported", got)
	}
}

// besideTheFoot plays a dip that begins as batteries turn to droop, so that many then wait at the foot of the line.
func besideTheFoot(t *testing.T, devices int, hostile string) outcome {
	t.Helper()
	return play(t, parsed(t, fmt.Sprintf(`
name: beside-the-foot
seed: 1
duration: 34s
contract: {lease: 12s}
regions: [{name: north, devices: %d, mw: %v}]
fleet: {mix: {battery: 1, water_heater: 0, ev_charger: 0}, hostile: %s}
frequency: {points: [[0s, 50], [6s, 50], [6.5s, 49.6], [13s, 49.6], [13.5s, 50]]}
amendments: [{at: 5s, product: droop}]`, devices, float64(devices)*0.00096, hostile)), crash)
}

func TestNoBatteryWaitsAtTheFootBesideLiars(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	o := besideTheFoot(t, 260, "{share: 0.01, strategy: claim_quiet}")
	o.demand(t, o.Kept(), "broken: %v", o.Broken())
	north := o.Regions[0]
	o.demand(t, north.LiarsRating > 0 && north.ReportedMin >= 0.97-north.LiarsRating, "the liars are rated at %v, and %v was reported", north.LiarsRating, north.ReportedMin)
}

// Late in the hand-back few loads are off, so they explain few batteries at the foot.
func TestLiarsDoNotTakeBatteriesOffTheLineAsTheLastLoadsComeBack(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	// One play in eight is spared, by the timing of the lies.
	for plays := 0; plays < 8 && !t.Failed(); plays++ {
		o := play(t, parsed(t, `
name: last-loads
seed: 792182
duration: 80s
contract: {lease: 12s}
regions: [{name: north, devices: 152, mw: 0.146}]
fleet: {mix: {battery: 1, water_heater: 0, ev_charger: 0}, hostile: {share: 0.02, strategy: babble}}
frequency: {points: [[0s, 50], [9s, 50], [9.5s, 49.6], [16s, 49.6], [16.5s, 50]]}
amendments: [{at: 7.5s, product: droop}]`), crash)
		o.demand(t, o.Kept(), "broken: %v", o.Promises.Contained.Examples)
	}
}

// No history says how many would have waited with no liars, so this plays both.
func TestLiarsSendNoMoreThanTheirRatingsToTheFoot(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	honest := besideTheFoot(t, 1000, "{share: 0}").Regions[0]
	lying := besideTheFoot(t, 1000, "{share: 0.02, strategy: misdate_reports}").Regions[0]
	if took := honest.ReportedMin - lying.ReportedMin; took > lying.LiarsRating+lying.DeviceRating {
		t.Errorf("the liars took %.3f of the share from the report, and are rated at %.3f", took, lying.LiarsRating)
	}
}
