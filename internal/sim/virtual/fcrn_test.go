package virtual

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"prearm/internal/sim/chaos"
	"prearm/internal/sim/host"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
)

// demandLine demands every promise, and that the continuous product was held and followed at least so well.
func (o outcome) demandLine(t *testing.T, held, strayed float64) {
	t.Helper()
	o.demandTimelyRecovery(t)
	c := o.Continuous
	t.Log(c)
	o.demand(t, c.Held >= held && c.Error <= strayed, "want it held for %.1f%% of the time, within %.0f%%: %v", 100*held, 100*strayed, c)
	o.demand(t, c.GivenJ > 0, "no record's energy was judged: %v", c)
}

// Of the sale's 30 minutes, only those between the end of the south's leases and the north's next check-ins may be short.
func TestTheScenarioOfFCRN(t *testing.T) {
	depth.SkipUnlessAudit(t)
	s, err := scenario.Load("../../../scenarios/fcr-n.yaml")
	must(t, err)
	o := play(t, s, crash)
	o.demandLine(t, 0.95, 0.03)
	o.demand(t, o.Events == 2 && o.Continuous.Missing == 0, "there were %d events, and %v", o.Events, o.Continuous)
}

func TestContinuousSchedules(t *testing.T) {
	depth.SkipUnlessLong(t)
	eachSeedUpTo(t, depth.Choose[uint64](1, 3, 100), func(t *testing.T, seed uint64) {
		playContinuous(t, keptOr(t, chaos.WithContinuous(seed)), seed)
	})
}

func playContinuous(t *testing.T, s *scenario.Scenario, seed uint64) {
	o := play(t, s, drawDeath(seed))
	o.demandTimelyRecovery(t)
	o.demandLineHeld(t)
	c := o.Continuous
	t.Log(c)
	// A liar may take a share and give nothing, and a faulty sensor may read a dip for ever.
	o.demand(t, c.HeldEnd >= 0.97 || o.Liars+o.FaultySensors > 0, "not recovered: it ends with %.1f%% of the sale held", 100*c.HeldEnd)
	// The energy of a home that lost power cannot be judged.
	allLostPower := slices.ContainsFunc(s.Faults, func(f scenario.Fault) bool { return f.Do.CutsPower() && f.Region == "" && f.Share == 1 })
	o.demand(t, c.GivenJ > 0 || allLostPower, "no record's energy was judged")
}

// demandLineHeld demands the reserve and the log of a continuous product, whenever the last fault and dip are 30 s past.
func (o outcome) demandLineHeld(t *testing.T) {
	t.Helper()
	c := o.Continuous
	o.demand(t, c.UndisturbedS >= 60, "the reserve was judged for only %d s", c.UndisturbedS)
	for _, s := range c.Unforced {
		o.lapsed(t, lapse{short, s.Region, s.FromS, s.ToS, s.MostW}, "the line was not held: %s", s.Text)
	}
	// A liar that holds a share can withhold its readings, and the log must then have a gap.
	o.demand(t, c.UnloggedS*100 <= 15*c.UndisturbedS || o.Liars > 0, "the log lacks %d of %d undisturbed seconds", c.UnloggedS, c.UndisturbedS)
}

// The batteries' stores are nearly sold out. Frequency leaves the normal band as the sale begins, so some cannot free their power, and the others are asked for more room.
func TestFCRNTakesNothingFromAShareForDips(t *testing.T) {
	depth.SkipUnlessLong(t)
	o := play(t, parsed(t, `
name: fcr-n-beside-dips
seed: 64
duration: 5m
contract: {product: nordic-fcr-d-up, lease: 120s, cover_percent: 0}
regions: [{name: north, devices: 100, mw: 0.097}]
fleet: {homes: measured, start: "16:01", mix: {battery: 1, water_heater: 0, ev_charger: 0}, managed: {spot: 0.5, self_consumption: 0.5, continuous: true, charge: 0.55}}
continuous: {product: nordic-fcr-n, sales: [{at: 2m, for: 2m, mw: {north: 0.097}}]}
frequency: {points: [[0s, 50], [110s, 50.09], [118s, 50.11], [140s, 50.11], [145s, 50.09], [250s, 50]]}`), crash)
	o.demandTimelyRecovery(t)
	o.demand(t, o.Regions[0].DeliverableMin >= 0.97 && o.Continuous.Held >= 0.999, "FCR-D fell to %.1f%%, and %v", 100*o.Regions[0].DeliverableMin, o.Continuous)
}

// Every node is lost in the sale's fourth minute, and the backup is from its first. Homes send their tallies again.
func TestFCRNOutlastsARestore(t *testing.T) {
	depth.SkipUnlessLong(t)
	s, err := scenario.Load("testdata/fcr-n.yaml")
	must(t, err)
	s.Name, s.Faults, s.Duration = "fcr-n-restored", nil, 12*time.Minute
	s.Continuous.Sales[1].For = 5 * time.Minute
	s.Frequency.Points = swaying
	o := play(t, s, crash, at(2*time.Minute), backUp, at(5*time.Minute), on(destroy, 0, 1, 2, 3, 4), restore, on(start, 0, 1, 2, 3, 4))
	o.demandRecovery(t)
	t.Log(o.Continuous)
	o.demand(t, o.Continuous.HeldEnd >= 0.97 && o.Continuous.Missing == 0, "it ends with %.1f%% held: %v", 100*o.Continuous.HeldEnd, o.Continuous)
}

// This is the week of TestManagedBatteriesKeepEveryPromiseThroughAMeasuredWeek, in pieces of four hours of which the last
// two and a half are sold. About half of the 200 homes pass the probe, and each of those sells 1.8 kW of both products.
// The stores are those of the model from which that figure comes. One of 6.4 kWh could hold no more than 1.85 kW of each.
func TestFCRNIsFollowedThroughAMeasuredWeek(t *testing.T) {
	playMeasuredWeek(t, ", kwh: [5, 15]", 0.0018)
}

// The measured homes' own stores sell 1.6 kW of each, since 1.8 kW is more than may be booked.
func TestFCRNIsFollowedThroughAMeasuredWeekBySmallStores(t *testing.T) {
	playMeasuredWeek(t, "", 0.0016)
}

func playMeasuredWeek(t *testing.T, stores string, mwEach float64) {
	depth.SkipUnlessAudit(t)
	millihertz, prices := recordedColumn(t, "nordic-2025-03-03-week.csv", 0), recordedColumn(t, "se3-2025-03-03-prices.csv", 1)
	const piece = 4
	for hour := 0; hour < len(prices); hour += piece {
		t.Run(fmt.Sprintf("day%d-%02d", hour/24+1, hour%24), func(t *testing.T) {
			t.Parallel()
			s := parsed(t, fmt.Sprintf(`
name: fcr-n-week-%d
seed: %[1]d
duration: 4h
contract: {product: nordic-fcr-d-up, lease: 120s, cover_percent: 0}
regions: [{name: north, devices: 200, mw: 0}]
fleet: {homes: measured, start: "%02d:00", mix: {battery: 1, water_heater: 0, ev_charger: 0}, managed: {spot: 0.5, self_consumption: 0.5, continuous: true%[3]s}}
amendments: [{at: 90m, for: 3h, mw: {north: 0.19}}]
continuous: {product: nordic-fcr-n, sales: [{at: 90m, for: 146m, mw: {north: 0.19}}]}`, hour, hour%24, stores))
			s.Fleet.Managed.Prices, s.Frequency.Points = prices[hour/24*24:][:24], recordedPoints(millihertz[hour*3600:][:piece*3600])
			sold := mwEach * float64(host.ManagedAmong(s, 200))
			s.Amendments[0].MW["north"], s.Continuous.Sales[0].MW["north"] = sold, sold
			o := play(t, s, crash)
			t.Logf("%.4f MW of each was sold, and FCR-D could deliver %.1f%% at the least, in %d events", sold, 100*o.Regions[0].DeliverableMin, o.Events)
			o.demandLine(t, 0.999, 0.03)
		})
	}
}

// recordedPoints plays one reading a second. The last two minutes are calm, so that every report is in.
func recordedPoints(millihertz []float64) (points []scenario.Point) {
	for second, off := range millihertz[:len(millihertz)-120] {
		if !math.IsNaN(off) {
			points = append(points, scenario.Point{At: time.Duration(second) * time.Second, Hz: 50 + off/1000})
		}
	}
	return append(points, scenario.Point{At: time.Duration(len(millihertz)-110) * time.Second, Hz: 50})
}

func TestFCRNIsFollowedLoggedAndRecorded(t *testing.T) {
	depth.SkipUnlessLong(t)
	s, err := scenario.Load("testdata/fcr-n.yaml")
	must(t, err)
	s.Name, s.Faults, s.Contract.Lease, s.Duration = "fcr-n-calm", nil, 2*time.Minute, 10*time.Minute
	s.Continuous.Sales = []scenario.ContinuousSale{{At: 90 * time.Second, For: 330 * time.Second, MW: map[string]float64{"north": 0.02, "south": 0.01}}}
	s.Frequency.Points = swaying
	o := play(t, s, crash)
	o.demandLine(t, 0.999, 0.03)
	o.demand(t, o.Continuous.Logged > 0.97 && o.Continuous.Missing == 0, "%v", o.Continuous)
}

// Bytes are counted for 100 s in which only the frequency changes. The shard is just large enough for the usual pace.
func TestFCRNTakesUnderTwoMegabytesADay(t *testing.T) {
	depth.SkipUnlessLong(t)
	s, err := scenario.Load("testdata/fcr-n.yaml")
	must(t, err)
	s.Name, s.Faults, s.Contract.Lease, s.Duration = "fcr-n-"+counted, nil, 2*time.Minute, 220*time.Second
	s.Regions, s.Frequency.Points = []scenario.Region{{Name: "north", Devices: 400, MW: 0.2}}, swaying
	s.Continuous.Sales = []scenario.ContinuousSale{{At: 80 * time.Second, For: time.Hour, MW: map[string]float64{"north": 0.3}}}
	var bytes []int
	o := play(t, s, crash, at(115*time.Second), swapCounts(&bytes), at(215*time.Second), swapCounts(&bytes))
	o.demandTimelyRecovery(t)
	c := o.Continuous
	t.Log(c)
	o.demand(t, c.Held >= 0.999 && c.Logged > 0.5, "%v", c)
	o.demandThrift(t, bytes, 100*time.Second)
}

// V3006. Bytes are counted for four minutes in which only the frequency changes.
func TestFCRNTakesUnderTwoMegabytesADayInSmallShards(t *testing.T) {
	depth.SkipUnlessLong(t)
	mark{bug: "V3006", kind: chatted, most: 12.5e6}.place(t)
	s, err := scenario.Load("testdata/fcr-n.yaml")
	must(t, err)
	s.Name, s.Faults, s.Contract.Lease, s.Duration = "fcr-n-"+counted, nil, 2*time.Minute, 10*time.Minute
	s.Continuous.Sales = []scenario.ContinuousSale{{At: 90 * time.Second, For: 330 * time.Second, MW: map[string]float64{"north": 0.02, "south": 0.01}}}
	s.Frequency.Points = swaying
	var bytes []int
	o := play(t, s, crash, at(3*time.Minute), swapCounts(&bytes), at(7*time.Minute), swapCounts(&bytes))
	o.demandLine(t, 0.999, 0.03)
	o.demandThrift(t, bytes, 4*time.Minute)
}

// swapCounts gives each home's bytes since they were last taken, in order.
func swapCounts(bytes *[]int) chore {
	return func(o *operator) error {
		o.traffic.mu.Lock()
		defer o.traffic.mu.Unlock()
		*bytes, o.traffic.byHome = slices.Sorted(maps.Values(o.traffic.byHome)), map[string]int{}
		return nil
	}
}

func (o outcome) demandThrift(t *testing.T, bytes []int, over time.Duration) {
	t.Helper()
	var daily int
	for _, n := range bytes[len(bytes)-o.Continuous.Records:] { // as many of the busiest as sold it
		daily += n * int(24*time.Hour/over) / o.Continuous.Records
	}
	t.Logf("a home that sells it uses %d bytes a day", daily)
	if daily >= 2e6 {
		o.lapsed(t, lapse{kind: chatted, size: float64(daily)}, "that is over 2 MB")
	}
}

var swaying = []scenario.Point{{Hz: 50}, {At: 2 * time.Minute, Hz: 49.94}, {At: 5 * time.Minute, Hz: 50.07}, {At: 8 * time.Minute, Hz: 49.95}}
