package virtual

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
	"prearm/protocol/unit"
)

// twinDips has two dips of one shape, 30 s apart, so that a date which is 30 s
// out fits the wrong one perfectly.
const twinDips = `
name: twin-dips
duration: 90s
contract: {lease: 12s}
regions: [{name: north, devices: 60, mw: 0.035}, {name: south, devices: 40, mw: 0.02}]
frequency: {points: [[0s, 50], [30s, 50], [31s, 49.6], [34s, 49.6], [34.4s, 50], [60s, 50], [61s, 49.6], [64s, 49.6], [64.4s, 50]]}
`

var everyMachine = []int{0, 1, 2, 3, 4}

func setClocks(ahead time.Duration, machines ...int) chore {
	return on(func(m *machine) error { return m.SetClock(ahead) }, machines...)
}

// expectWarnings fails unless the warnings about clocks are just the given ones.
func expectWarnings(want ...string) chore {
	return func(o *operator) error {
		cluster, err := o.client.Cluster(o.ctx)
		var got []string
		for _, w := range cluster.Warnings {
			if slices.Contains([]string{"clock_wrong", "time_stepped", "meter_clock_differs"}, w.Code) {
				got = append(got, w.Code)
			}
		}
		slices.Sort(got)
		if err == nil && !slices.Equal(got, want) {
			return fmt.Errorf("at %v the warnings about clocks are %v, want %v", time.Since(o.zero), got, want)
		}
		return err
	}
}

// expectOneActivationEach fails unless every record of every event holds one activation.
func expectOneActivationEach(events int) chore {
	return func(o *operator) error {
		found, err := o.client.Events(o.ctx)
		if err == nil && len(found) != events {
			return fmt.Errorf("there are %d events, want %d", len(found), events)
		}
		for _, e := range found {
			s, err := o.client.Settle(o.ctx, e.ID)
			if err != nil {
				return err
			}
			if s.Records == 0 || s.Activations != s.Records || s.Missing+s.Unplaced > 0 {
				return fmt.Errorf("event %d is settled as %+v", e.ID, s.Totals)
			}
		}
		return err
	}
}

func TestReportsArePlacedWhateverTheClocksDo(t *testing.T) {
	depth.SkipUnlessLong(t)
	const day = 24 * time.Hour
	restartAll := []chore{on(kill, everyMachine...), on(start, everyMachine...)}
	for name, c := range map[string]struct {
		faults string
		chores [][]chore
	}{
		"three clocks are a day fast for two seconds": {chores: [][]chore{
			{at(5 * time.Second), setClocks(day, 0, 1, 2), at(7 * time.Second), setClocks(0, 0, 1, 2), at(10 * time.Second)}, restartAll,
		}},
		"two of the three that run are fast": {chores: [][]chore{
			{at(2 * time.Second), setClocks(day, 0, 1), on(kill, 3, 4), at(9 * time.Second), setClocks(0, 0, 1), on(start, 3, 4)},
		}},
		"all step back before a dip, for good": {faults: `[{at: 25s, do: clock, node: all, by: -30s}]`},
		"all start with slow clocks, which are set between the dips": {chores: [][]chore{
			{at(5 * time.Second), setClocks(-30*time.Second, everyMachine...)}, restartAll, {at(45 * time.Second), setClocks(0, everyMachine...)},
		}},
		"all start with fast clocks, which are set after both dips": {chores: [][]chore{
			{at(5 * time.Second), setClocks(30*time.Second, everyMachine...)}, restartAll, {at(75 * time.Second), setClocks(0, everyMachine...)},
		}},
		"all start a day fast, and stay so": {chores: [][]chore{{at(5 * time.Second), setClocks(day, everyMachine...)}, restartAll}},
		"all start a day slow, and are set in the middle of a dip": {chores: [][]chore{
			{at(5 * time.Second), setClocks(-day, everyMachine...)}, restartAll, {at(62 * time.Second), setClocks(0, everyMachine...)},
		}},
		"all start fast, and are set while they are down": {chores: [][]chore{
			{at(5 * time.Second), setClocks(30*time.Second, everyMachine...)},
			restartAll,
			{at(42 * time.Second), on(kill, everyMachine...), setClocks(0, everyMachine...), on(start, everyMachine...)},
		}},
		"homes that are cut off reboot before and after both dips": {faults: `[{at: 10s, do: cut_region, region: north, for: 62s},
			{at: 15s, do: reboot_devices, share: 1, region: north, for: 2s}, {at: 68s, do: reboot_devices, share: 1, region: north, for: 2s}]`},
		"homes that are cut off reboot between the dips too": {faults: `[{at: 10s, do: cut_region, region: north, for: 62s},
			{at: 15s, do: reboot_devices, share: 1, region: north, for: 2s}, {at: 45s, do: reboot_devices, share: 1, region: north, for: 2s},
			{at: 68s, do: reboot_devices, share: 1, region: north, for: 2s}]`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			text := twinDips
			if c.faults != "" {
				text += "faults: " + c.faults
			}
			o := play(t, parsed(t, text), crash, append(slices.Concat(c.chores...), at(88*time.Second), expectOneActivationEach(2))...)
			o.demand(t, o.Kept(), "broken: %v", o.Broken())
			o.demand(t, o.MissingRecords == 0, "%d records are missing", o.MissingRecords)
		})
	}
}

func TestWrongClocksRaiseAnAlarmUntilTheyAreRight(t *testing.T) {
	t.Parallel()
	play(t, parsed(t, `{name: alarm, duration: 45s, contract: {lease: 12s}, regions: [{name: north, devices: 20, mw: 0.01}]}`), crash,
		at(5*time.Second), expectWarnings(),
		setClocks(time.Minute, 3), at(7*time.Second), expectWarnings("clock_wrong"),
		setClocks(time.Minute, everyMachine...), at(10*time.Second), expectWarnings("clock_wrong"),
		setClocks(0, everyMachine...), at(12*time.Second), expectWarnings(),
		on(kill, everyMachine...), setClocks(time.Hour, everyMachine...), on(start, everyMachine...),
		at(30*time.Second), expectWarnings("meter_clock_differs"),
		setClocks(0, everyMachine...), at(33*time.Second), expectWarnings())
}

func TestBlocksAndAvailabilityForgetAWrongClock(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	t.Parallel()
	const day = 24 * time.Hour
	book := func(o *operator) error {
		c, err := o.client.Contract(o.ctx)
		if err == nil {
			c.Contract.Blocks = []api.Block{{From: time.Now().Add(10 * time.Second), To: time.Now().Add(time.Hour), Shares: map[string]unit.Watts{"north": 40_000}}}
			_, err = o.client.SetContract(o.ctx, c.Contract)
		}
		return err
	}
	play(t, parsed(t, `{name: blocks, duration: 125s, contract: {lease: 12s}, regions: [{name: north, devices: 60, mw: 0.035}]}`), crash,
		excuse("the checker is not told of the block", "overshoot"),
		at(2*time.Second), on(kill, everyMachine...), setClocks(day, everyMachine...), on(start, everyMachine...),
		at(50*time.Second), setClocks(0, everyMachine...), at(55*time.Second), book, at(120*time.Second),
		func(o *operator) error {
			capacity, err := o.client.Capacity(o.ctx)
			if err == nil && capacity.Fleet.Share != 40_000 {
				return fmt.Errorf("the block asks for 40000 W, and %d W is due", capacity.Fleet.Share)
			}
			return err
		},
		func(o *operator) error {
			periods, err := o.client.Availability(o.ctx, o.zero, o.zero.Add(2*day))
			var today, tomorrow unit.Watts
			for _, p := range periods {
				if p.From.Before(time.Now()) {
					today += p.Mean
				} else {
					tomorrow += p.Mean
				}
			}
			// 35 kW was armed for all but the restart and the last account's 15 s.
			if least := unit.Watts(35_000 * 90 / 1800); err == nil && (today < least || tomorrow > 0) {
				return fmt.Errorf("the half hours' means add up to %d W today and %d W tomorrow, want %d W and none", today, tomorrow, least)
			}
			return err
		})
}

// TestClockSchedules aims at placing alone, which the usual schedules meet too
// seldom: many dips of few shapes, clocks that are wrong by just the time between
// two of them, and restarts that leave no node knowing better.
func TestClockSchedules(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	eachSeed(t, 1, func(t *testing.T, seed uint64) {
		o := play(t, keptOr(t, parsed(t, clockSchedule(seed))), crash)
		o.demand(t, o.Kept(), "broken: %v", o.Broken())
		o.demandRearming(t)
		o.demandReserve(t)
		t.Logf("%d records, %d unplaced, %d missing", o.Records, o.UnplacedRecords, o.MissingRecords)
	})
}

// TestRebootSchedules are clock schedules that take away every monotonic clock in turn. The nodes lose power
// where they would have crashed, and the meter reboots. A tenth of the sensors fail, too.
func TestRebootSchedules(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	eachSeed(t, 1, func(t *testing.T, seed uint64) {
		o := play(t, keptOr(t, rebootSchedule(t, seed)), powerLoss)
		o.demand(t, o.Kept(), "broken: %v", o.Broken())
		o.demandRearming(t)
		o.demandReserve(t)
		t.Logf("%d records, %d unplaced, %d missing", o.Records, o.UnplacedRecords, o.MissingRecords)
	})
}

func rebootSchedule(t *testing.T, seed uint64) *scenario.Scenario {
	s := parsed(t, clockSchedule(seed))
	s.Name = fmt.Sprint("reboots-", seed)
	s.Fleet.Stuck.Share = 0.1
	random := rand.New(rand.NewPCG(seed, 6))
	upTo := func(ms int) time.Duration { return time.Duration(random.IntN(ms)) * time.Millisecond }
	for at := upTo(85_000); at < 85*time.Second; at += upTo(90_000) {
		dead := min(upTo([]int{2000, 30_000}[random.IntN(2)]), 86*time.Second-at)
		s.Faults = append(s.Faults, scenario.Fault{At: at, Do: scenario.RebootMeter, For: &dead})
		at += dead
	}
	return s
}

// An import replaces all that the meter's first boot posted, and every node reboots while the meter is off. Sensors that read
// low must be paid all the same, and so must two that stuck in the first dip.
func TestFaultySensorsArePaidThoughNoClockConnectsTheMetersBoots(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	o := play(t, rebootSchedule(t, 5200032), powerLoss)
	o.demand(t, o.Kept(), "broken: %v", o.Broken())
}

// The meter is 8 s fast for a moment, and homes with faulty sensors lose power just before a dip. An error
// that the meter once had must not move their false trips into the event.
func TestAWrongMeterPaysNoFalseTrip(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	const text = `{name: false-trips-%d, seed: %[1]d, duration: 100s, contract: {lease: 12s}, fleet: {stuck: {share: 0.3}},
		regions: [{name: north, devices: 100, mw: 0.04}], frequency: {points: [[0s, 50], [70s, 50], [70.5s, 49.6], [76s, 49.6], [76.5s, 50]]},
		faults: [{at: 3s, for: 4s, do: meter, by: 8s}, {at: 61s, for: 1s, do: reboot_devices, share: 1}, {at: 66s, for: 1s, do: reboot_devices, share: 1}]}`
	for _, seed := range []int{9200000, 9200001, 9200002, 9200003}[:depth.Choose(1, 4, 4)] {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			o := play(t, parsed(t, fmt.Sprintf(text, seed)), crash)
			o.demand(t, o.Kept(), "broken: %v", o.Broken())
		})
	}
}

// The meter is dead, and nodes and homes have power only round one of two like dips. In one world that is
// the first. In the other it is the second, and the nodes' clocks are 20 s slow. Every clock reads
// the same in both, so the only answer that is true in both is that the reports are unplaced.
func TestReportsAreUnplacedInTwoWorldsThatLookTheSame(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	const text = `{name: two-worlds-%d, seed: 1, duration: 120s, contract: {lease: 12s}, regions: [{name: north, devices: 60, mw: 0.035}],
		frequency: {points: [[0s, 50], [35s, 50], [35.5s, 49.6], [38s, 49.6], [38.5s, 50], [55s, 50], [55.5s, 49.6], [58s, 49.6], [58.5s, 50]]},
		faults: [{at: 5s, for: 85s, do: meter}, %s]}`
	dark := func(from, to int) string {
		return fmt.Sprintf(`{at: %ds, for: %ds, do: kill, node: all}, {at: %[1]ds, for: %[2]ds, do: reboot_devices, share: 1}`, from, to-from)
	}
	for world, faults := range []string{
		dark(10, 20) + ", " + dark(45, 75),
		dark(10, 40) + ", " + dark(65, 75) + ", {at: 11s, for: 60s, do: clock, node: all, by: -20s}",
	} {
		t.Run(fmt.Sprint(world), func(t *testing.T) {
			t.Parallel()
			o := play(t, parsed(t, fmt.Sprintf(text, world, faults)), powerLoss)
			o.demand(t, o.Kept(), "broken: %v", o.Broken())
			o.demand(t, o.Records == 120 && o.UnplacedRecords == 120, "%d of %d records are unplaced, want all 120", o.UnplacedRecords, o.Records)
		})
	}
}

// Like dips at 62 s and 82 s. All has power for 24 s round just one of them, and the meter has the wrong time for that whole boot.
// In the second world that is 20 s later, and every wall clock is 20 s further behind. Only unplaced is true in both.
func TestReportsAreUnplacedInTwoWorldsWithABootThatNothingConnects(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	const text = `{name: unconnected-%d, seed: 1, duration: 130s, contract: {lease: 12s}, regions: [{name: north, devices: 60, mw: 0.035}],
		frequency: {points: [[0s, 50], [62s, 50], [62.5s, 49.6], [66s, 49.6], [66.5s, 50], [82s, 50], [82.5s, 49.6], [86s, 49.6], [86.5s, 50]]},
		faults: [%s]}`
	dark := func(from, to int) string {
		return fmt.Sprintf(`{at: %ds, for: %ds, do: reboot_meter}, {at: %[1]ds, for: %[2]ds, do: kill, node: all}, {at: %[1]ds, for: %[2]ds, do: reboot_devices, share: 1}, `, from, to-from)
	}
	for world, faults := range []string{
		dark(8, 48) + dark(72, 100) + "{at: 15s, for: 80s, do: meter, by: 24h}",
		dark(8, 68) + dark(92, 100) + "{at: 15s, for: 80s, do: meter, by: 23h59m40s}, {at: 10s, for: 85s, do: clock, node: all, by: -20s}",
	} {
		t.Run(fmt.Sprint(world), func(t *testing.T) {
			t.Parallel()
			o := play(t, parsed(t, fmt.Sprintf(text, world, faults)), powerLoss)
			o.demand(t, o.Records == 120 && o.UnplacedRecords == 120, "%d of %d records are unplaced, want all 120", o.UnplacedRecords, o.Records)
			o.demand(t, o.Kept(), "broken: %v", o.Broken())
		})
	}
}

// The meter is a day fast for the whole of the boot that sees the first of two like dips. The nodes lose power in that
// boot, so only it reads the clocks that date the reports. But it also read the clocks that the boot before had read.
func TestAMeterThatNeverHadTheRightTimeStillPlacesReports(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	t.Parallel()
	o := play(t, parsed(t, `{name: bridged, seed: 1, duration: 130s, contract: {lease: 12s}, regions: [{name: north, devices: 60, mw: 0.035}],
		frequency: {points: [[0s, 50], [62s, 50], [62.5s, 49.6], [66s, 49.6], [66.5s, 50], [82s, 50], [82.5s, 49.6], [86s, 49.6], [86.5s, 50]]},
		faults: [{at: 8s, for: 32s, do: reboot_meter}, {at: 15s, for: 65s, do: meter, by: 24h}, {at: 50s, for: 1s, do: kill, node: all},
			{at: 72s, for: 28s, do: reboot_meter}, {at: 72s, for: 28s, do: kill, node: all}, {at: 72s, for: 28s, do: reboot_devices, share: 1}]}`), powerLoss)
	o.demand(t, o.Kept(), "broken: %v", o.Broken())
	o.demand(t, o.UnplacedRecords == 0, "%d of %d records are unplaced", o.UnplacedRecords, o.Records)
}

func clockSchedule(seed uint64) string {
	random := rand.New(rand.NewPCG(seed, 5))
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	by := func() string { return pick("-", "") + pick("3s", "8s", "20s", "20s", "40s", "24h") }

	points := []string{"[0s, 50]"}
	for at := 10; at <= 70; at += 20 {
		end, hz := at+2+4*random.IntN(2), pick("49.6", "49.6", "49.75")
		points = append(points, fmt.Sprintf("[%ds, 50], [%d.5s, %s], [%ds, %[3]s], [%[4]d.5s, 50]", at, at, hz, end))
	}
	var faults []string
	// Faults of one kind follow each other, and those of different kinds overlap.
	series := func(longestCalm, longest int, draw func() string) {
		for at := random.IntN(longestCalm); at < 85; at += 1 + random.IntN(longestCalm) {
			length := min(1+random.IntN(longest), 86-at)
			faults = append(faults, fmt.Sprintf("{at: %dms, for: %ds, %s}", at*1000+random.IntN(900), length, draw()))
			at += length
		}
	}
	nodes := func() string { return pick("all", "all", "[0, 1, 2]", "[3, 4]") }
	series(25, 50, func() string { return "do: clock, node: " + nodes() + ", by: " + by() })
	series(50, 3, func() string { return "do: kill, node: " + nodes() })
	series(120, 40, func() string { return pick("do: meter", "do: meter, by: "+by()) })
	series(60, 70, func() string { return "do: cut_region, region: north" })
	series(25, 8, func() string { return "do: reboot_devices, share: 0.5" })
	return fmt.Sprintf(`{name: clocks-%d, seed: %[1]d, duration: 110s, contract: {lease: 12s}, fleet: {clock: {drift_ppm: 400}},
		regions: [{name: north, devices: 60, mw: 0.035}, {name: south, devices: 40, mw: 0.02}], frequency: {points: [%s]}, faults: [%s]}`,
		seed, strings.Join(points, ", "), strings.Join(faults, ", "))
}

// After the backup the nodes lose power, so their next era is lost with the cluster. Homes that know
// only that era answer the second of two like dips in the outage, and must date it again after the restore.
func TestReportsOfAnEraThatARestoreLostArePlaced(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	t.Parallel()
	o := play(t, parsed(t, twinDips+"faults: [{at: 47s, do: reboot_devices, share: 1, for: 1s}]"), powerLoss,
		at(40*time.Second), backUp, on(kill, everyMachine...), setClocks(30*time.Second, everyMachine...), on(start, everyMachine...),
		at(57*time.Second), on(destroy, everyMachine...), setClocks(0, everyMachine...),
		at(67*time.Second), restore, on(start, everyMachine...),
		at(88*time.Second), expectOneActivationEach(2))
	o.demand(t, o.Kept(), "broken: %v", o.Broken())
}
