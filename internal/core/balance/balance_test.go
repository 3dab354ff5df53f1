package balance

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"prearm/api/topology"
	"prearm/protocol/checkin"
)

func cluster(t *testing.T, nodes, zones int, regions ...int) topology.Topology {
	var sites []topology.Site
	for i := range nodes {
		host := fmt.Sprint("n", i)
		sites = append(sites, topology.Site{Name: host, Mesh: host + ":1", Gateway: host + ":2", API: host + ":3", Zone: fmt.Sprint("z", i%zones)})
	}
	var listed []topology.Region
	for i, devices := range regions {
		listed = append(listed, topology.Region{Name: fmt.Sprint("r", i), Devices: devices})
	}
	layout, err := topology.New(sites, listed)
	if err != nil {
		t.Fatal(err)
	}
	return layout
}

func allUp(topology.NodeID) bool { return true }

// sample calls visit for one in twenty of the expected devices.
func sample(layout topology.Topology, visit func(checkin.DeviceID)) {
	for _, region := range layout.Regions {
		for i := range region.Devices / 20 {
			visit(checkin.Place(fmt.Sprint(region.Name, "-", i), region.Shards))
		}
	}
}

func TestUnlikeMachinesAreDoneTogether(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, nodes := range []int{5, 9, 15, 30} {
		layout, costs := cluster(t, nodes, 3, 900_000, 700_000, 500_000, 230_000, 20_000), Costs{}
		for _, n := range layout.Nodes {
			costs[n.ID] = time.Duration(15_000 + random.IntN(20_000))
		}
		plan, homes := New(layout, Basis{Costs: costs}), map[topology.NodeID]float64{}
		sample(layout, func(id checkin.DeviceID) { homes[topology.NodeID(plan.Gateways(id, allUp)[0])] += 20 })
		for n, cost := range costs {
			if got := homes[n] / plan.Homes[n]; math.Abs(got-1) > 0.06 {
				t.Errorf("of %d nodes, node %d is preferred by %.2f of its homes", nodes, n, got)
			}
			alone := Plan{Homes: map[topology.NodeID]float64{n: plan.Homes[n]}, Mean: plan.Mean}
			if got := float64(alone.Storm(Costs{n: cost})) / float64(plan.Storm(costs)); got < 0.97 {
				t.Errorf("of %d nodes, node %d is done after %.2f of the storm", nodes, n, got)
			}
		}
	}
}

func TestNoClaimTakesANodeBeyondAThirdOrThreeTimesTheEqualPart(t *testing.T) {
	layout := cluster(t, 15, 3, 2_400_000)
	for _, claim := range []time.Duration{math.MinInt64, 0, 1, time.Second, math.MaxInt64} {
		costs := Costs{1: claim, 2: 20_000, 3: 20_000, 4: 25_000}
		plan := New(layout, Basis{Costs: costs})
		for n, homes := range plan.Homes {
			if ratio := homes / plan.Mean; !(ratio > 0.99/MaxRatio && ratio < 1.01*MaxRatio) {
				t.Errorf("with a claim of %v, node %d has %.2f of the equal part", claim, n, ratio)
			}
		}
	}
}

func TestAHomesGatewaysSpanZonesAndADeadNodesHomesSpread(t *testing.T) {
	layout := cluster(t, 15, 3, 2_400_000)
	plan, heirs, orphans := New(layout, Basis{}), map[uint16]int{}, 0
	sample(layout, func(id checkin.DeviceID) {
		gateways, zones := plan.Gateways(id, allUp), map[string]bool{}
		for _, gateway := range gateways {
			zones[layout.Nodes[gateway-1].Zone] = true
		}
		if len(zones) < 3 || len(slices.Compact(slices.Sorted(slices.Values(gateways[:])))) < len(gateways) {
			t.Fatalf("device %v has the gateways %v", id, gateways)
		}
		without := plan.Gateways(id, func(n topology.NodeID) bool { return n != 1 })
		if gateways[0] == 1 {
			heirs[without[0]]++
			orphans++
		} else if without[0] != gateways[0] {
			t.Fatalf("device %v moves from node %d, which is up", id, gateways[0])
		}
	})
	for heir, homes := range heirs {
		if heir == 1 || homes > orphans/3 {
			t.Errorf("node %d takes %d of the dead node's %d homes", heir, homes, orphans)
		}
	}
}

func TestALostSitesHomesAreDividedEvenlyAndToldToAvoidIt(t *testing.T) {
	layout, lost := cluster(t, 7, 3, 230_000, 110_000, 70_000, 9000, 8000, 7000, 6000, 5000, 4000, 3000, 2000), []topology.NodeID{1, 4, 7}
	before, after := New(layout, Basis{}), New(layout, Basis{}, lost...)
	for n := range after.Homes {
		if part := after.Part(n); slices.Contains(lost, n) != (part == 0) || part > 0.255 {
			t.Errorf("node %d has %.3f of the homes", n, part)
		}
	}
	sample(layout, func(id checkin.DeviceID) {
		for _, plan := range []*Plan{before, after} {
			gateways := plan.Gateways(id, allUp)
			home := topology.NodeID(gateways[0])
			if plan == before && !slices.Contains(lost, home) {
				continue
			}
			avoid := plan.Avoid(id, home)
			for _, other := range gateways[1:] {
				if slices.Contains(lost, topology.NodeID(other)) && !slices.Contains(avoid[:], other) {
					t.Fatalf("a home with the gateways %v is to avoid %v", gateways, avoid)
				}
			}
		}
	})
}

func TestHomesAvoidNodesThatAreAstrayBeforeOneThatOnlySharesASite(t *testing.T) {
	layout := cluster(t, 5, 3, 1000)
	plan := New(layout, Basis{})
	sample(layout, func(id checkin.DeviceID) {
		for _, c := range []struct {
			astray []topology.NodeID
			want   checkin.Avoid
		}{
			{nil, checkin.Avoid{1}},
			{[]topology.NodeID{2}, checkin.Avoid{2, 1}},
			{[]topology.NodeID{2, 3}, checkin.Avoid{3, 2}},
			{[]topology.NodeID{1}, checkin.Avoid{1}},
			{[]topology.NodeID{4, 9}, checkin.Avoid{1}}, // its home gateway, and none of its gateways
		} {
			if got := plan.Avoid(id, 4, c.astray...); got != c.want {
				t.Fatalf("with %v astray, a home of node 4 is to avoid %v, not %v", c.astray, got, c.want)
			}
		}
	})
}

func TestHomesMoveOnlyForAGain(t *testing.T) {
	large, small := cluster(t, 5, 1, 240_000), cluster(t, 5, 1, 1000)
	noisy := Basis{Costs: Costs{1: 21_000, 2: 20_000, 3: 20_000, 4: 19_000, 5: 20_000}}
	uneven := Basis{Costs: Costs{1: 30_000, 2: 20_000, 3: 20_000, 4: 20_000, 5: 20_000}}
	for why, holds := range map[string]bool{
		"noise moves nobody":                      !New(large, Basis{}).WorthMoving(large, noisy),
		"a slow machine loses homes":              New(large, Basis{}).WorthMoving(large, uneven),
		"they then stay":                          !New(large, uneven).WorthMoving(large, uneven),
		"it gets them back once it is well":       New(large, uneven).WorthMoving(large, noisy),
		"a fleet too small for a storm stays put": !New(small, Basis{}).WorthMoving(small, uneven),
	} {
		if !holds {
			t.Errorf("it is no longer so that %s", why)
		}
	}
}

func TestTheLiveHomesAreDividedAndNotThoseThatWereExpected(t *testing.T) {
	layout := cluster(t, 9, 3, 1, 1, 1, 1, 1, 1, 1, 1, 1)
	live := Basis{Sizes: Sizes{1: 50_000, 2: 50_000, 3: 40_000, 4: 0, 6: 50_000, 7: 30_000}}
	if founded := New(layout, Basis{}); !founded.WorthMoving(layout, live) {
		t.Errorf("homes stay at %v", founded.With(live.Sizes).Homes)
	}
	plan := New(layout, live)
	for n := range plan.Homes {
		if part := plan.With(live.Sizes).Part(n); math.Abs(part*9-1) > 0.03 {
			t.Errorf("node %d has %.3f of the homes", n, part)
		}
	}
	if plan.WorthMoving(layout, live) {
		t.Error("they are moved again")
	}
}

func TestNoiseMakesNoMachineUnlikeTheRest(t *testing.T) {
	got := Credible(map[topology.NodeID]Finding{
		1: {Least: 30, Likeliest: 32, Most: 60},
		2: {Least: 35, Likeliest: 43, Most: 50},
		3: {Least: 40, Likeliest: 69, Most: 90},
		4: {Least: 85, Likeliest: 86, Most: 88},
		5: {Least: 19, Likeliest: 20, Most: 21},
	})
	if want := (Costs{1: 43, 2: 43, 3: 43, 4: 85, 5: 21}); !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
