package cli

import (
	"strings"
	"testing"
	"text/tabwriter"

	"prearm/api"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

func TestASaleThatNeedsOtherEquipmentIsRefusedWithWhatCanBeSold(t *testing.T) {
	batteries := api.EquipmentGroup{Kind: checkin.Battery, Homes: 200, Offered: 500_000}
	few := api.EquipmentGroup{Kind: checkin.Battery, Homes: 20, Offered: 50_000}
	heaters := api.EquipmentGroup{Kind: checkin.WaterHeater, Homes: 100, Offered: 300_000}
	cars := api.EquipmentGroup{Kind: checkin.EVCharger, Homes: 50, Offered: 350_000}
	sale := func(p contract.Product, share unit.Watts) api.Contract {
		return api.Contract{Product: p, Lease: 60, Sustain: 1800, Shares: map[string]unit.Watts{"north": share}}
	}
	for _, c := range []struct {
		equipment    []api.EquipmentGroup
		oldAgents    int
		before, next api.Contract
		says         []string
	}{
		{[]api.EquipmentGroup{batteries, heaters, cars}, 0, sale(contract.Static, 580_000), sale(contract.Droop, 580_000), nil},
		{[]api.EquipmentGroup{batteries, heaters, cars}, 0, sale(contract.Droop, 600_000), sale(contract.Static, 1_100_000), nil},
		{
			[]api.EquipmentGroup{batteries, heaters, cars},
			0, sale(contract.Static, 900_000), sale(contract.Droop, 900_000),
			[]string{"north would owe 0.900 MW", "The next share down that it can sell is 0.588235 MW", "cars offer 0.350 MW more, and cannot serve droop"},
		},
		{
			[]api.EquipmentGroup{batteries, heaters},
			0, sale(contract.Droop, 600_000), sale(contract.Droop, 700_000),
			[]string{"batteries must carry 85% of it. The next share down that it can sell is 0.588235 MW"},
		},
		{
			[]api.EquipmentGroup{few, heaters},
			0, sale(contract.Droop, 0), sale(contract.Droop, 58_000),
			[]string{"a load of over 0.870 kW would be too large a step on that line. The next share down that it can sell is 0.05 MW"},
		},
		{
			[]api.EquipmentGroup{batteries, heaters},
			0, sale(contract.Static, 600_000), sale(contract.GBStaticFFR, 600_000),
			[]string{"is known to offer 0.500 MW", "heaters offer 0.300 MW more, and cannot serve gb-static-ffr: too many would stop"},
		},
		{[]api.EquipmentGroup{few}, 0, sale(contract.Static, 0), sale(contract.GBStaticFFR, 20_000), []string{"it takes 200 batteries, and 20 offer power"}},
		{[]api.EquipmentGroup{few}, 0, sale(contract.GBStaticFFR, 30_000), sale(contract.GBStaticFFR, 20_000), nil},
		{
			[]api.EquipmentGroup{cars},
			0, sale(contract.Static, 98_000), sale(contract.Static, 94_200),
			[]string{"its loads switch only whole, and may not add up to that. The next share down that it can sell is 0.091 MW"},
		},
		{
			[]api.EquipmentGroup{batteries},
			100, sale(contract.Static, 400_000), sale(contract.Droop, 400_000),
			[]string{"is known to offer 0.250 MW", "100 of its homes cannot serve droop until their agents of release 0.1.0 are upgraded"},
		},
	} {
		north := api.Region{Name: "north", Product: c.before.Product, Sustain: 1800, Equipment: c.equipment, Unstated: 2500 * unit.Watts(c.oldAgents)}
		north.Devices.OldAgents, north.OfferedByLoads = c.oldAgents, north.Pool().Loads(north.Product)
		north.Offered = north.OfferedByLoads + north.Pool().Of(checkin.Battery).Offered
		said := raises(c.before, c.next, 0).Refusal(&api.Capacity{Regions: []api.Region{north}})
		if said == "" != (c.says == nil) {
			t.Errorf("%d W of %v from %v: %q", c.next.Shares["north"], c.next.Product, c.equipment, said)
		}
		for _, words := range c.says {
			if !strings.Contains(said, words) {
				t.Errorf("%q lacks %q", said, words)
			}
		}
	}
}

func TestStatusSaysWhichBatteriesAreTooSlow(t *testing.T) {
	slow := []api.EquipmentGroup{{Kind: checkin.Battery, Homes: 40, Offered: 120_000, Slow: true}}
	var status clusterStatus
	status.Capacity.Regions = []api.Region{{Name: "north", Equipment: slow}, {Name: "south", Product: contract.FCRDUp, Equipment: slow}}
	var out strings.Builder
	w := tabwriter.NewWriter(&out, 0, 0, 2, ' ', 0)
	status.print(table{w})
	const want = "In north, 40 batteries that offer 0.120 MW are too slow for static, and get no share of it."
	if err := w.Flush(); err != nil || !strings.Contains(out.String(), want) || strings.Contains(out.String(), "In south") {
		t.Errorf("%v:\n%s", err, &out)
	}
}
