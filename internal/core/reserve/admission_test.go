package reserve

import (
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/core/fleet"
	"prearm/internal/core/metering"
	"prearm/internal/core/shard"
	"prearm/protocol/admission"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// selling returns the capacity of one region with one shard.
func selling(p contract.Product, share unit.Watts, s shard.Summary) api.Capacity {
	sold := contract.Contract{Terms: contract.Terms{Product: p}, Shares: map[string]unit.Watts{"north": share}}
	config := &fleet.Config{Topology: topology.Topology{Regions: []topology.Region{{Name: "north", Shards: []shard.ID{1}}}}}
	config.Rollout.Due, config.Rollout.Ordered = sold, sold
	s.Shard, s.Assignment.Terms, s.Time, s.Enrolled, s.Leased, s.Present = 1, sold.Terms, 1000, 10, 10, 10
	s.OfferedSwitched = s.Pool.Loads(p)
	s.Offered = s.OfferedSwitched + s.Pool.Of(checkin.Battery).Offered
	return capacityOf(config, []Reading{{Summary: s, Region: "north", Heard: true, Known: true}}, 1000)
}

func says(t *testing.T, warnings []api.Warning, code, words string) {
	t.Helper()
	i := slices.IndexFunc(warnings, func(w api.Warning) bool { return w.Code == code })
	if i < 0 != (words == "") || i >= 0 && !strings.Contains(warnings[i].Message, words) {
		t.Errorf("%s should say %q, in %+v", code, words, warnings)
	}
}

func TestAShareThatItsEquipmentCannotKeepIsWarnedOf(t *testing.T) {
	cars := shard.Summary{Pool: admission.Pool{{Kind: checkin.EVCharger, Homes: 20, Offered: 140_000}}}
	says(t, selling(contract.Static, 94_200, cars).Warnings, "share_misfit", "The next share down that it can sell is 0.091 MW")
	says(t, selling(contract.Droop, 91_000, cars).Warnings, "region_exhausted", "cars offer 0.140 MW more, and cannot serve droop")

	c := selling(contract.Static, 91_000, cars)
	says(t, c.Warnings, "share_misfit", "")
	sold := func(share unit.Watts) contract.Schedule {
		return contract.Schedule{Standing: contract.Contract{Shares: map[string]unit.Watts{"north": share}}}
	}
	says(t, Preview(sold(91_000), sold(94_200), 0, &c, time.UTC).Warnings, "share_misfit", "may not add up to that")
	says(t, Preview(sold(91_000), sold(98_000), 0, &c, time.UTC).Warnings, "share_misfit", "")
}

func TestAForecastCountsOnlyWhatItsProductAdmits(t *testing.T) {
	c := selling(contract.Droop, 0, shard.Summary{Pool: admission.Pool{
		{Kind: checkin.Battery, Homes: 200, Offered: 400_000}, {Kind: checkin.WaterHeater, Homes: 100, Offered: 300_000}, {Kind: checkin.EVCharger, Homes: 20, Offered: 140_000},
	}})
	var m Minutes
	c.Time = time.Unix(1_800_000_000, 0)
	m.Add(&c)
	c.Time = c.Time.Add(time.Minute)
	if got := m.Add(&c).Reserve[fleet.OffersOf("north", "droop")].Lowest; got != 470_588 {
		t.Errorf("%d W could be sold", got)
	}
}

func TestHomesThatAreLeftOutForTheirAgentsAreNamed(t *testing.T) {
	old := shard.Summary{NamedOldAgents: []string{"elm-1", "elm-2"}, Metered: metering.Metered{Homes: 10, OldAgents: 3}}
	says(t, selling(contract.Static, 1000, old).Warnings, "old_agents", "")
	says(t, selling(contract.Droop, 1000, old).Warnings, "old_agents", "no part in its share of droop: elm-1, elm-2, and 1 more.")
	says(t, selling(contract.Droop, 1000, old).Warnings, "agents_unknown", "")
	old.Metered.EarlierAgents = 2
	says(t, selling(contract.Droop, 1000, old).Warnings, "earlier_agents", "")
	old.Assignment.Test.End, old.UnknownAgents = 2000, 4
	says(t, selling(contract.Static, 1000, old).Warnings, "earlier_agents", "2 homes in north run an agent of release 0.2.0")
	says(t, selling(contract.Static, 1000, old).Warnings, "old_agents", "no part in its prequalification test: elm-1")
	says(t, selling(contract.Droop, 1000, old).Warnings, "agents_unknown", "4 homes in north name no program. Nobody can tell")
}

func TestSlowBatteriesCountOnlyForProductsThatTakeThem(t *testing.T) {
	hour := func(w unit.Watts) checkin.Reach { return checkin.Reach{w, w, w} }
	for _, present := range []contract.Product{contract.Static, contract.FCRDUp} {
		s := shard.Summary{Pool: admission.Pool{{Kind: checkin.Battery, Homes: 10, Offered: 10_000}}}
		s.Metered.Stated, s.Metered.Lasting = 10_000, hour(10_000)
		s.Metered.Slow = metering.Stamina{Stated: 20_000, Lasting: hour(15_000)}
		s.Metered.SlowManaged = metering.Managed{Homes: 5, Empty: 5, Reach: hour(7000)}
		config := &fleet.Config{Topology: topology.Topology{Regions: []topology.Region{{Name: "north", Shards: []shard.ID{1}}}}}
		s.Pool = append(s.Pool, admission.Group{Kind: checkin.Battery, Slow: true, Homes: 20, Offered: 20_000})
		if s.Assignment.Terms, s.Offered = (contract.Terms{Product: present, Sustain: 15 * time.Minute}), 10_000; present == contract.FCRDUp {
			s.Offered, s.OfferedSlow = 30_000, 20_000
		}
		s.Shard = 1
		north := capacityOf(config, []Reading{{Summary: s, Region: "north", Heard: true, Known: true}}, 1000).Regions[0]
		ready := north.GivenNotice()
		got := []unit.Watts{north.OfferFor(contract.NordicFFR), north.OfferFor(contract.FCRDUp), ready.OfferFor(contract.NordicFFR), ready.OfferFor(contract.FCRDUp)}
		if want := []unit.Watts{10_000, 25_000, 10_000, 32_000}; !slices.Equal(got, want) {
			t.Errorf("under %v it offers %v to FFR and FCR-D, now and with notice; want %v", present, got, want)
		}
	}
}
