package virtual

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"prearm/internal/sim/check"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
	"prearm/protocol/contract"
)

// TestScenarios plays the project's scenarios at a fiftieth of their size, or
// at PREARM_SCALE, and demands what the reserve must show beyond its promises.
func TestScenarios(t *testing.T) {
	tests := map[string]func(*testing.T){"storm-home-kill": leaderKilled}
	if depth.Long() {
		tests["drift"], tests["partition"], tests["no-majority"] = drift, partition, noMajority
		tests["one-shard"], tests["returning"] = oneShard, returning
		tests["amend"] = func(t *testing.T) { amended(t, shipped(t, "amend")) }
		tests["power-cut"], tests["no-fleet-group"] = powerCut, noFleetGroup
		tests["sustain-ends"], tests["dip-as-it-heals"] = sustainEnds, dipAsItHeals
		tests["drained"], tests["just-outlasted"] = drained, justOutlasted
		tests["gb-2019"] = func(t *testing.T) { followsTheLine(t, shipped(t, "gb-2019")) }
		tests["gb-ordinary"] = func(t *testing.T) { followsTheLine(t, recorded(t, "gb-2019-03-04-ordinary.csv", 280, 240)) }
		tests["nordic"] = func(t *testing.T) { followsTheLine(t, recorded(t, "nordic-2026-06-01.csv", 0, 180)) }
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t)
		})
	}
}

func loaded(t *testing.T, s *scenario.Scenario, err error) *scenario.Scenario {
	if errors.Is(err, scenario.ErrNoRecording) {
		t.Skipf("set %s to a folder with the measured trace: %v", scenario.DataEnv, err)
	}
	must(t, err)
	return s
}

func shipped(t *testing.T, name string) *scenario.Scenario {
	scale, err := strconv.ParseFloat(os.Getenv("PREARM_SCALE"), 64)
	if err != nil {
		scale = 0.02
	}
	s, err := scenario.Load("../../../scenarios/" + name + ".yaml")
	return loaded(t, s, err).Scaled(scale)
}

// recorded is the usual fleet on the droop line, for some seconds of a measured
// trace. Should that end below the release level, the grid then recovers.
func recorded(t *testing.T, file string, from, seconds int) *scenario.Scenario {
	const text = "{name: trace, duration: %ds, regions: [{name: a, devices: 1, mw: 0.001}], frequency: {csv: {path: %s, from: %ds}}}"
	trace, err := scenario.Parse(fmt.Appendf(nil, text, seconds, file, from), ".")
	trace = loaded(t, trace, err)
	s := shipped(t, "storm-home")
	s.Name, s.Contract.Product, s.Duration, s.Frequency = file, contract.Droop, trace.Duration, trace.Frequency
	last := s.Frequency.Points[len(s.Frequency.Points)-1]
	s.Frequency.Points = append(s.Frequency.Points, scenario.Point{At: last.At + 20*time.Second, Hz: scenario.NominalHz})
	return s
}

// In regions this small one charger is up to a quarter of the share, and two that leave together make a hole.
func TestSmallRegionsStayWhole(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	const droop = "contract: {product: droop}\nfleet: {mix: {battery: 0.55, water_heater: 0.45}}"
	eachSeed(t, 1, func(t *testing.T, seed uint64) {
		playSmallRegions(t, seed, []string{"contract: {product: static}", droop, droop, droop}[seed%4])
	})
}

// Cars cannot serve droop, so the usual mix has less to give.
func TestSmallRegionsStayWholeUnderDroopBesideCars(t *testing.T) {
	depth.SkipUnlessLong(t)
	eachSeed(t, 1, func(t *testing.T, seed uint64) {
		playSmallRegions(t, seed, "contract: {product: droop}")
	})
}

func playSmallRegions(t *testing.T, seed uint64, terms string) {
	o := play(t, keptOr(t, parsed(t, fmt.Sprintf(`
name: small-regions-%d
seed: %[1]d
duration: 4m
%s
regions: [{name: valley, devices: 200, mw: 0.15}, {name: uplands, devices: 120, mw: 0.09}, {name: islands, devices: 40, mw: 0.03}]
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005}
frequency: {points: [[0s, 50], [60s, 49.9], [90s, 49.787], [100s, 49.83], [120s, 49.79], [150s, 49.95]]}
`, seed, terms))), crash)
	o.demandTimelyRecovery(t)
	named := false
	for _, r := range o.Regions {
		if lacks := 0.97 - r.DeviceRating - r.DeliverableMin; lacks > 0 && !o.Counts {
			named = true
			o.lapsed(t, lapse{kind: short, region: r.Name, size: lacks * r.MW * 1e6}, "%s could deliver only %v of its share", r.Name, r.DeliverableMin)
		}
	}
	o.demand(t, o.Counts || named, "a region's deliverable power fell under 97%%, less one device: %+v", o.Regions)
}

// largeFleet is enough devices to put dozens in each restore slot of a shard.
const largeFleet = 48_000

// returning watches all of a large fleet's load come back.
func returning(t *testing.T) {
	s := shipped(t, "storm-home")
	s = s.Scaled(max(1, 1.001*largeFleet/float64(s.Devices())))
	s.Duration = s.Dips()[0].Release + 50*time.Second
	o := play(t, s, crash)
	o.demandWhole(t)
	t.Logf("%d devices, restore rate %v", o.Devices, o.RestoreRateMax)
}

func (o outcome) demandWhole(t *testing.T) {
	t.Helper()
	o.demandRecovery(t)
	o.demand(t, o.Counts, "a region's deliverable power fell under 97%%")
	o.demand(t, o.LapsedDevices == 0, "%d connected devices lapsed", o.LapsedDevices)
	o.demand(t, o.MissingRecords == 0, "%d records are missing", o.MissingRecords)
	o.demand(t, o.FalseTrips == 0, "%d devices tripped for nothing", o.FalseTrips)
	o.demand(t, o.RestoreRateMax <= 0.025, "load came back at %v of the contract a second", o.RestoreRateMax)
}

func leaderKilled(t *testing.T) {
	o := play(t, shipped(t, "storm-home-kill"), powerLoss)
	o.demandWhole(t)
	o.demand(t, o.Recoveries[0].ReportedMS <= 2000, "97%% was reported again only after %v", o.Recoveries[0].ReportedMS)
	o.demand(t, o.Storms[0].WaitMS.P99 <= 4000, "p99 of the wait is %v", o.Storms[0].WaitMS.P99)
	t.Logf("wait %+v, reported again after %v", o.Storms[0].WaitMS, o.Recoveries[0].ReportedMS)
}

func drift(t *testing.T) {
	o := play(t, shipped(t, "drift"), crash)
	o.demandWhole(t)
	o.demand(t, *o.Dips[0].Delivery >= 0.97, "the dip got %v of what was reported", *o.Dips[0].Delivery)
	o.demand(t, o.ActMS.P50 <= 350, "the median device took %v", o.ActMS.P50)
	t.Logf("delivery %v, duty %+v, restore rate %v, to act %+v", *o.Dips[0].Delivery, o.Duty, o.RestoreRateMax, o.ActMS)
}

func partition(t *testing.T) {
	s := shipped(t, "partition")
	o := play(t, s, crash)
	o.demandWhole(t)
	north, healed := s.Regions[0].Devices, o.Recoveries[0]
	o.demand(t, o.Dips[0].OnFallback == 0, "%d devices fell back in the first dip", o.Dips[0].OnFallback)
	o.demand(t, o.Dips[1].OnFallback == north, "%d devices fell back in the second dip, not %d", o.Dips[1].OnFallback, north)
	o.demand(t, healed.Cut.ZeroMS <= check.Millis(s.Contract.Lease/time.Millisecond), "capacity was reported %v into the cut", healed.Cut.ZeroMS)
	o.demand(t, slices.ContainsFunc(o.Regions, func(r check.Region) bool { return r.BorrowedMax > 0.2 }), "no region covered")
	o.demand(t, !slices.ContainsFunc(o.Regions, func(r check.Region) bool { return r.BorrowedMax > 0.25 }), "a region borrowed over a quarter")
	o.demand(t, max(healed.Cut.PlanMS.P99, healed.Cut.SavedMS.P99) <= 15_000, "99%% were back only after %+v", healed.Cut)
	o.demand(t, healed.ReportedMS <= 60_000, "the share was back only after %v", healed.ReportedMS)
	t.Logf("%+v, share back after %v", *healed.Cut, healed.ReportedMS)
}

// noMajority is the partition, with three nodes gone in place of the cut. Five
// nodes hold every shard, so it strikes every region.
func noMajority(t *testing.T) {
	s := shipped(t, "partition")
	f := &s.Faults[0]
	f.Do, f.Region, f.Node = scenario.Kill, "", scenario.Targets{scenario.Number(0), scenario.Number(1), scenario.Number(2)}
	s.Name, s.Duration = "no-majority", f.Until()+time.Minute
	o := play(t, s, powerLoss)
	o.demandRecovery(t)
	o.demand(t, o.Dips[0].OnFallback == 0 && o.Dips[1].OnPlan == 0, "the dips were answered so: %+v", o.Dips)
	o.demand(t, !slices.ContainsFunc(o.Regions, func(r check.Region) bool { return r.BorrowedMax > 0 }), "a region borrowed")
	o.demand(t, o.MissingRecords == 0, "%d records are missing", o.MissingRecords)
	late := o.Storms[1].WaitMS.P99 - check.Millis(1000*(f.Until().Seconds()-o.Storms[1].AtS))
	o.demand(t, late <= 15_000, "99%% were re-armed only %v after the nodes came back", late)
	t.Logf("99%% re-armed %v after the nodes came back", late)
}

// oneShard loses its majority, while every other group keeps one. The other shards take over its share.
func oneShard(t *testing.T) {
	s := shipped(t, "no-majority")
	o := play(t, s, powerLoss)
	o.demandRecovery(t)
	o.demand(t, o.Dips[0].OnFallback == 0 && o.Dips[1].OnFallback == s.Regions[0].Devices, "the dips were answered so: %+v", o.Dips)
	o.demand(t, o.MissingRecords == 0, "%d records are missing", o.MissingRecords)
	for i, r := range o.Regions {
		o.demand(t, r.BorrowedMax <= 0.25 && (i > 0 || r.BorrowedMax == 0), "%s borrowed %v of its share", r.Name, r.BorrowedMax)
		o.demand(t, i == 0 || r.DeliverableMin >= 0.97-r.DeviceRating, "%s suffered too", r.Name)
	}
	o.demandTakeover(t, s)
	outage := check.Millis(s.Faults[0].For.Milliseconds())
	late := o.Storms[1].WaitMS.P999 - check.Millis(1000*(s.Faults[0].Until().Seconds()-o.Storms[1].AtS))
	o.demand(t, late <= 15_000, "99%% of the region were re-armed only %v after the nodes came back", late)
	o.demand(t, o.Recoveries[0].ReportedMS-outage <= 60_000, "the share was back only after %v", o.Recoveries[0].ReportedMS-outage)
}

// demandTakeover demands that others borrow no more than the first region's share, and only from a lease after
// the first fault until a minute after its end; and that the fleet reports 97% from 15 s after that lease.
func (o outcome) demandTakeover(t *testing.T, s *scenario.Scenario) {
	t.Helper()
	lapsed, back := s.Faults[0].At+s.Contract.Lease, s.Faults[0].Until()+time.Minute
	for i, borrowed := range o.Series.Fleet.Borrowed {
		at := time.Duration(float64(i) * o.Series.StepS * float64(time.Second))
		if borrowed > o.Regions[0].MW || borrowed > 0 && (at < lapsed || at > back) {
			t.Fatalf("%v MW was borrowed at %v", borrowed, at)
		}
		if reported := o.Series.Fleet.Reported[i] / s.Share().MW(); reported < 0.97 && at > lapsed+15*time.Second {
			t.Fatalf("%v of the contract was reported at %v", reported, at)
		}
	}
}

func powerCut(t *testing.T) {
	o := play(t, shipped(t, "power-cut"), crash)
	o.demandRecovery(t)
	o.demand(t, o.Counts, "a lease after homes lost power, a region was still under 97%%")
	o.demand(t, o.MissingRecords == o.Devices-o.Storms[0].Devices, "%d records are missing, not just those of homes with no power", o.MissingRecords)
}

func followsTheLine(t *testing.T, s *scenario.Scenario) {
	o := play(t, s, crash)
	o.demandWhole(t)
	o.demand(t, len(o.Dips) > 0, "the trace has no dip")
	for _, dip := range o.Dips {
		o.demand(t, dip.TrackingError != nil && *dip.TrackingError <= 0.05, "delivery strayed from the line in the dip at %v s", dip.AtS)
		if dip.TrackingError != nil {
			t.Logf("at %v s, tracking error %v", dip.AtS, *dip.TrackingError)
		}
	}
	o.demand(t, o.SwitchesMax <= 3, "a load was shed %d times in one activation", o.SwitchesMax)
	t.Logf("most switches %d, restore rate %v", o.SwitchesMax, o.RestoreRateMax)
}
