package virtual

import (
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
)

var fcrD = [...]contract.Product{plan.Low: contract.FCRDUp, plan.High: contract.FCRDDown}

// eachSide runs a test for FCR-D upwards and downwards.
func eachSide(t *testing.T, test func(*testing.T, plan.Side)) {
	for side := range fcrD {
		t.Run(plan.Side(side).String(), func(t *testing.T) {
			t.Parallel()
			test(t, plan.Side(side))
		})
	}
}

// demandCharge demands every promise, and 97% of each share from a lease after it rises.
func (o outcome) demandCharge(t *testing.T) {
	t.Helper()
	o.demandTimelyRecovery(t)
	for _, r := range o.Regions {
		t.Logf("%s could deliver %.1f%% at the least, in %d events", r.Name, 100*r.DeliverableMin, o.Events)
	}
}

// By 05:00 self-consumption has emptied the batteries, and by 14:00 the sun has filled them. While they get ready, the
// cluster is restored from a backup and homes are moved. In the block a region is cut off, and then frequency leaves its band.
func TestManagedBatteriesAreReadyForABlock(t *testing.T) {
	depth.SkipUnlessLong(t)
	eachSide(t, func(t *testing.T, side plan.Side) {
		s := parsed(t, fmt.Sprintf(`
name: ready-%v
seed: 63
duration: 38m
contract: {product: %v, lease: 60s}
regions: [{name: north, devices: 200, mw: 0}, {name: south, devices: 150, mw: 0}]
fleet: {homes: measured, start: "%s", mix: {battery: 1, water_heater: 0, ev_charger: 0}, managed: {spot: 0.5, self_consumption: 0.5}}
frequency: {points: [[0s, 50], [36m, 50], [36m5s, 49.55], [36m40s, 49.7], [36m50s, 50]]}
amendments: [{at: 30m, for: 10m, mw: {north: 0.08, south: 0.04}}]
growth: [{at: 15m, move: {from: south, to: north, devices: 30}}]
faults: [{at: 32m, for: 2m, do: cut_region, region: south}]`, side, fcrD[side], [...]string{plan.Low: "05:00", plan.High: "14:00"}[side]))
		if side == plan.High {
			s.Frequency = s.Frequency.Mirrored()
		}
		o := play(t, s, crash, at(time.Minute), backUp, at(8*time.Minute), on(destroy, 0, 1, 2, 3, 4), restore, on(start, 0, 1, 2, 3, 4))
		o.demandCharge(t)
		o.demand(t, o.Events == 1 && o.Statements[0].SettledJ > 0.6*120e3*35, "the event is settled as %+v", o.Statements)
	})
}

func TestTheScenarioOfSharedBatteries(t *testing.T) {
	depth.SkipUnlessAudit(t)
	eachSide(t, func(t *testing.T, side plan.Side) {
		s, err := scenario.Load("../../../scenarios/shared-battery.yaml")
		must(t, err)
		if side == plan.High {
			s.Name, s.Contract.Product, s.Frequency, s.Fleet.Start = s.Name+"-down", fcrD[side], s.Frequency.Mirrored(), "13:00"
		}
		o := play(t, s, crash)
		o.demandCharge(t)
		o.demand(t, o.Events == 3, "there were %d events", o.Events)
	})
}

// The week of 3 March 2025 in the Nordic grid, with Stockholm's spot prices. Its files are not ours to ship, so this needs
// PREARM_DATA. It is played four hours at a time, of which the last three are sold.
func TestManagedBatteriesKeepEveryPromiseThroughAMeasuredWeek(t *testing.T) {
	depth.SkipUnlessAudit(t)
	millihertz, prices := recordedColumn(t, "nordic-2025-03-03-week.csv", 0), recordedColumn(t, "se3-2025-03-03-prices.csv", 1)
	const piece = 4
	eachSide(t, func(t *testing.T, side plan.Side) {
		for hour := 0; hour < len(prices); hour += piece {
			t.Run(fmt.Sprintf("day%d-%02d", hour/24+1, hour%24), func(t *testing.T) {
				t.Parallel()
				s := parsed(t, fmt.Sprintf(`
name: week-%v-%d
seed: %[2]d
duration: 4h
contract: {product: %v, lease: 120s}
regions: [{name: north, devices: 200, mw: 0}]
fleet: {homes: measured, start: "%02d:00", mix: {battery: 1, water_heater: 0, ev_charger: 0}, managed: {spot: 0.5, self_consumption: 0.5}}
amendments: [{at: 1h, for: 58m, mw: {north: 0.05}}, {at: 2h, for: 3h, mw: {north: 0.09}}]`, side, hour, fcrD[side], hour%24))
				s.Fleet.Managed.Prices, s.Frequency.Points = prices[hour/24*24:][:24], recordedPoints(millihertz[hour*3600:][:piece*3600])
				play(t, s, crash).demandCharge(t)
			})
		}
	})
}

// recordedColumn reads a file in PREARM_DATA that has a header, or skips the test.
func recordedColumn(t *testing.T, name string, column int) (values []float64) {
	file, err := os.Open(filepath.Join(os.Getenv(scenario.DataEnv), name))
	if err != nil {
		t.Skipf("%v: set %s to the folder that holds it", err, scenario.DataEnv)
	}
	defer file.Close()
	rows, err := csv.NewReader(file).ReadAll()
	must(t, err)
	for _, row := range rows[1:] {
		value, err := strconv.ParseFloat(row[column], 64)
		must(t, err)
		values = append(values, value)
	}
	return values
}
