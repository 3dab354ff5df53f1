package reserve

import (
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/core/fleet"
	"prearm/internal/core/health"
	"prearm/internal/core/metering"
	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

func TestTheTelemetryOfACutOffRegionIsNotWhole(t *testing.T) {
	for _, silent := range []bool{false, true} {
		readings := []Reading{{Region: "north", Heard: true, Summary: shard.Summary{Enrolled: 100, Silent: silent}}}
		if got := Telemetry("north", contract.Contract{}, settlement.Owing{}, readings, 1); got.Whole == silent {
			t.Errorf("that it is silent is %v, and it shows %+v", silent, got)
		}
	}
}

func TestTelemetryInADipIsAnEstimateBeforeAnyHomeIsHeard(t *testing.T) {
	owing := settlement.Owing{Event: 1, Crossing: onTheHour, At: onTheHour, Owed: map[string]unit.Watts{"north": 1000}}
	if got := Telemetry("north", contract.Contract{}, owing, []Reading{{Region: "north", Heard: true}}, onTheHour); !got.Estimated {
		t.Errorf("it shows %+v", got)
	}
}

// Of 1,000 W, 300 W has turned to the new product.
func TestAChangeOfProductIsAnAlarmOnlyIfItIsShortOrSlow(t *testing.T) {
	sold := contract.Contract{Terms: contract.Terms{Product: contract.NordicFFR, Lease: 2 * time.Minute}, Shares: map[string]unit.Watts{"north": 1000}}
	config := &fleet.Config{
		Topology: topology.Topology{Regions: []topology.Region{{Name: "north", Shards: []shard.ID{1}}}},
		Rollout:  fleet.Rollout{Due: sold, Ordered: sold, Shrinking: true, Since: 1},
	}
	for _, c := range []struct {
		earlier  unit.Watts
		after    time.Duration
		severity string
	}{{700, 10 * time.Second, api.Notice}, {600, 10 * time.Second, api.Critical}, {700, time.Minute, api.Critical}} {
		got := capacityOf(config, []Reading{{Region: "north", Heard: true, Summary: shard.Summary{
			Shard: 1, Enrolled: 10, Leased: 10, Offered: 2000, Assignment: config.Assignment(1),
			Floor: shard.Profile{0: 300, plan.Deepest: 300}, EarlierFloor: c.earlier,
		}}}, unit.UTC(1).Add(c.after))
		if w := got.Warnings[0]; got.Fleet.Armed != 300 || got.Fleet.ArmedEarlier != c.earlier || w.Code != "contract_short" || w.Severity != c.severity {
			t.Errorf("%+v: %d W is armed, and %d W for the earlier product, with %+v", c, got.Fleet.Armed, got.Fleet.ArmedEarlier, got.Warnings)
		}
	}
}

func TestAForecastGoesByWhatCouldBeSold(t *testing.T) {
	var m Minutes
	c := api.Capacity{Time: time.Unix(1_800_000_000, 0), Regions: []api.Region{{Name: "north", Reserve: api.Reserve{Offered: 5000, Unsellable: 2000}}}}
	m.Add(&c)
	c.Time = c.Time.Add(time.Minute)
	if got := m.Add(&c).Reserve[fleet.OffersOf("north", "static")].Lowest; got != 3000 {
		t.Errorf("%d W could be sold", got)
	}
}

// withTheNorthStoodDown reads a fleet whose coast holds 103% of its share.
func withTheNorthStoodDown(north, coast unit.Watts) api.Capacity {
	schedule := contract.Schedule{Standing: contract.Contract{Shares: map[string]unit.Watts{"north": north, "coast": coast}}, StoodDown: []string{"north"}}
	due := schedule.At(onTheHour)
	config := &fleet.Config{
		Topology: topology.Topology{Regions: []topology.Region{{Name: "north", Shards: []shard.ID{1}}, {Name: "coast", Shards: []shard.ID{2}}}},
		Schedule: schedule, Rollout: fleet.Rollout{Due: due, Ordered: due},
	}
	floor := coast.Percent(103)
	return capacityOf(config, []Reading{
		{Region: "north", Heard: true, Summary: shard.Summary{Shard: 1, Enrolled: 10, Leased: 10, Assignment: config.Assignment(1)}},
		{Region: "coast", Heard: true, Summary: shard.Summary{Shard: 2, Enrolled: 10, Leased: 10, Assignment: config.Assignment(2), Floor: shard.Profile{0: floor, plan.Deepest: floor}}},
	}, onTheHour)
}

func TestWhatAStoodDownRegionHasSoldIsStillOwed(t *testing.T) {
	for north, want := range map[unit.Watts][]string{
		220_000: {"critical contract_short", "warning stood_down"},
		1000:    {"warning stood_down"},
		0:       {"notice stood_down"},
	} {
		c := withTheNorthStoodDown(north, 400_000)
		var got []string
		for _, w := range c.Warnings {
			got = append(got, w.Severity+" "+w.Code)
		}
		if f := c.Fleet; !slices.Equal(got, want) || f.Sold() != 400_000+north || f.Shortfall != max(north-12_000, 0) || !c.Regions[0].StoodDown || c.Regions[0].Shortfall != north {
			t.Errorf("with %d W stood down, the warnings are %q, and the reserve %+v", north, got, f)
		}
	}
}

// K58. Nothing can know what a load draws while its home is not heard, and the floor goes by plans.
func TestTheAlarmOfACutOffRegionSaysThatItsLoadsMayDrawLess(t *testing.T) {
	var w health.Warnings
	warnOfRegion(&w, api.Region{Name: "north", Reserve: api.Reserve{Share: 1000, Ordered: 1000, Armed: 1020, Silent: 1, Devices: api.Headcount{Enrolled: 10, Leased: 10}}})
	const words = "What they have armed is counted until their leases end, though their heaters and chargers may have come to draw less."
	if len(w) != 1 || w[0].Code != "region_silent" || w[0].Severity != api.Critical || !strings.Contains(w[0].Message, words) {
		t.Errorf("the warnings are %+v", w)
	}
}

func TestTheHistoryKeepsWhatAStoodDownRegionHasSold(t *testing.T) {
	var m Minutes
	c := withTheNorthStoodDown(4000, 300)
	m.Add(&c)
	c.Time = c.Time.Add(time.Minute)
	minute := m.Add(&c)
	for region, want := range map[string]int64{"": 4300, "north": 4000, "coast": 300} {
		if got := minute.Reserve[region].Mean(1); got != want {
			t.Errorf("%q sold %d W, want %d", region, got, want)
		}
	}
}

// A sample of 2 s ago stands for 1,000 W. The rest outlasts its plans, and was measured 10 s ago.
func TestAnEstimateIsAsOldAsThePowerInIt(t *testing.T) {
	const now = unit.UTC(1_800_000_000_000)
	shares, floor := map[string]unit.Watts{"north": 1000}, shard.Profile{plan.Deepest: 1000}
	owing := settlement.Owing{Event: 1, Crossing: now.Add(-time.Minute), At: now, Owed: shares}
	for unplanned, age := range map[unit.Watts]api.Seconds{0: 2, 1000: 6, 3000: 8} {
		readings := []Reading{{Region: "north", Heard: true, Summary: shard.Summary{
			Floor: floor, Metered: metering.Metered{Homes: 10, Unplanned: unplanned, Age: 10 * time.Second},
			Sample: metering.Sample{From: now.Add(-2 * time.Second), Devices: 10, Delivered: 1000, Floor: floor},
		}}}
		if e := Response(owing, contract.Contract{Shares: shares}, readings, now).Estimate; e.Delivered != 1000+unplanned || e.Age != age {
			t.Errorf("with %d W that outlasts its plans, the estimate is %+v, want an age of %v s", unplanned, e, age)
		}
	}
}

// The coast's surplus brings the fleet to 99% of what is sold.
func TestARegionThatIsShortIsWarnedOfThoughTheFleetIsNot(t *testing.T) {
	sold := contract.Contract{Shares: map[string]unit.Watts{"north": 400, "coast": 1800}}
	config := &fleet.Config{
		Topology: topology.Topology{Regions: []topology.Region{{Name: "north", Shards: []shard.ID{1}}, {Name: "coast", Shards: []shard.ID{2}}}},
		Rollout:  fleet.Rollout{Due: sold, Ordered: sold},
	}
	reading := func(region string, id shard.ID, floor, earlier, ceiling unit.Watts) Reading {
		return Reading{Region: region, Heard: true, Summary: shard.Summary{
			Shard: id, Enrolled: 10, Leased: 10, Offered: 4000, Assignment: config.Assignment(id), Planned: floor + earlier, EarlierFloor: earlier,
			Floor: shard.Profile{0: floor, plan.Deepest: floor}, Ceiling: shard.Profile{0: ceiling, plan.Deepest: ceiling},
		}}
	}
	for _, c := range []struct {
		armed, earlier, ceiling unit.Watts
		short, full             bool
	}{
		{366, 0, 422, true, true},
		{387, 0, 387, true, false},
		{366, 22, 422, false, false},
	} {
		got := capacityOf(config, []Reading{reading("north", 1, c.armed, c.earlier, c.ceiling), reading("coast", 2, 1818, 0, 1818)}, 1).Warnings
		if w := got[0]; (w.Code == "contract_short" && w.Region == "north" && w.Severity == api.Degraded) != c.short || strings.Contains(w.Message, "no room") != c.full {
			t.Errorf("%+v: the warnings are %+v", c, got)
		}
		if alarms := Alarming(got); len(alarms) != 1 || alarms[0].Code != "region_arming" {
			t.Errorf("%+v: the alarms are %+v", c, alarms)
		}
	}
}
