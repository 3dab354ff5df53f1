package topology

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func siteIn(zone rune, n int) Site {
	s := site(n)
	s.Zone = string(zone)
	return s
}

// zoned founds a cluster with a node for each letter, which names its zone.
func zoned(zones string, shards int) Topology {
	var all []Site
	for i, zone := range zones {
		all = append(all, siteIn(zone, i+1))
	}
	return must(New(all, []Region{{Name: "north", Devices: shards * ShardSize}}))
}

func grown(t Topology, zones string) Topology {
	for _, zone := range zones {
		t = must(t.Add(siteIn(zone, len(t.Nodes)+1)))
	}
	return t
}

// heldBeside counts the seats held in a node's zone. It shares no code with the placement that it judges.
func heldBeside(t Topology, id NodeID, seats Seats) int {
	held := 0
	for _, n := range t.Nodes {
		if seats.Has(n.ID) && n.Zone == t.Nodes[id-1].Zone {
			held++
		}
	}
	return held
}

// mostInAZone returns the most seats that one zone holds of a group.
func mostInAZone(t Topology, seats Seats) int {
	most := 0
	for _, n := range t.Nodes {
		most = max(most, heldBeside(t, n.ID, seats))
	}
	return most
}

// bestPossible finds, by trial, the fewest seats that some zone must hold of a group.
func bestPossible(t Topology) int {
	var seats Seats
	for i := range seats {
		best, fewest := Nobody, Voters
		for _, id := range t.active() {
			if held := heldBeside(t, id, seats); !seats.Has(id) && held < fewest {
				best, fewest = id, held
			}
		}
		seats[i] = best
	}
	return mostInAZone(t, seats)
}

// loadGap returns the difference in seats between the most and the least loaded of some active nodes.
func loadGap(t Topology, among func(NodeID) bool) int {
	loads := []int{}
	for _, id := range t.active() {
		if among(id) {
			loads = append(loads, len(t.Held(id)))
		}
	}
	if len(loads) == 0 {
		return 0
	}
	return slices.Max(loads) - slices.Min(loads)
}

func checkPlaced(t rapid.TB, top Topology) {
	t.Helper()
	limit := max(2, bestPossible(top))
	for g, seats := range top.Groups {
		seated := slices.DeleteFunc(top.active(), func(id NodeID) bool { return !seats.Has(id) })
		if len(seated) != Voters || mostInAZone(top, seats) > limit {
			t.Fatalf("group %d has the seats %v among %+v, where a zone need hold only %d", g, seats, top.Nodes, limit)
		}
	}
	for _, zone := range top.Zones() {
		if gap := loadGap(top, func(id NodeID) bool { return top.Nodes[id-1].Zone == zone }); gap > 1 {
			t.Fatalf("the nodes of zone %s are %d seats apart", zone, gap)
		}
	}
}

func TestFifteenNodesBearTheLossOfAnyOfThreeZones(t *testing.T) {
	const siteBySite, inTurn = "aaaaabbbbbccccc", "abcabcabcabcabc"
	for name, start := range map[string]Topology{
		"listed site by site":         zoned(siteBySite, 48),
		"listed in turn":              zoned(inTurn, 48),
		"grown one site at a time":    grown(zoned("abcab", 48), "aaabbbcccc"),
		"grown in turn":               grown(zoned("abcab", 48), "cabcabcabc"),
		"grown from a single site":    grown(zoned("aaaaa", 48), "bbbbbccccc"),
		"grown from nodes in no zone": grown(cluster(5, 48), "bbbbbccccc"),
		"with one drained":            must(zoned(inTurn, 48).Drain("node1")),
		"with one replaced":           must(zoned(siteBySite, 48).Replace("node7", siteIn('b', 16))),
	} {
		t.Run(name, func(t *testing.T) {
			top, moved := settle(start)
			t.Logf("%d seats moved", moved)
			checkPlaced(t, top)
			checkEven(t, top)
		})
	}
}

func TestANewClusterIsPlacedAndStillInAnyZones(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		top := zoned(rapid.StringMatching(`[a-e]{5,20}`).Draw(t, "zones"), rapid.IntRange(1, 60).Draw(t, "shards"))
		checkPlaced(t, top)
		if !top.AtRest() {
			t.Fatal("it would move at once")
		}
	})
}

func TestZonesOfOneSizeAreEvenlyLoadedInAnyOrderOfGrowth(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		zones := strings.Repeat("abcde"[:rapid.IntRange(3, 5).Draw(t, "zones")], rapid.IntRange(2, 5).Draw(t, "size"))
		order := string(rapid.Permutation([]rune(zones)).Draw(t, "order"))
		first := rapid.IntRange(Voters, len(order)).Draw(t, "first")
		top := zoned(order[:first], rapid.IntRange(1, 60).Draw(t, "shards"))
		for _, zone := range order[first:] {
			top, _ = settle(grown(top, string(zone)))
		}
		checkPlaced(t, top)
		// Evening the last seat can take a chain of moves, which the mover does not look for.
		if gap := loadGap(top, func(NodeID) bool { return true }); gap > 2 {
			t.Fatalf("two nodes are %d seats apart", gap)
		}
	})
}

func TestNoStepCrowdsAZone(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		top := zoned(rapid.StringMatching(`[a-d]{5,15}`).Draw(t, "zones"), rapid.IntRange(1, 20).Draw(t, "shards"))
		for range rapid.IntRange(1, 60).Draw(t, "rounds") {
			name := rapid.SampledFrom(top.Members()).Draw(t, "node").Name
			fresh := siteIn(rapid.RuneFrom([]rune("abcd")).Draw(t, "zone"), len(top.Nodes)+1)
			switch rapid.IntRange(0, 9).Draw(t, "command") { // a refused one changes nothing
			case 0:
				top, _ = top.Add(fresh)
			case 1:
				top, _ = top.Drain(name)
			case 2:
				top, _ = top.Remove(name)
			case 3:
				top, _ = top.Replace(name, fresh)
			}
			silent := rapid.SliceOfN(rapid.SampledFrom(top.active()), 0, 3).Draw(t, "silent")
			for _, s := range top.Steps(healthy(top, silent...)) {
				top = must(top.Take(s))
				if s.To == Nobody || s.Stage == Begin || s.Stage == End {
					continue
				}
				if held := heldBeside(top, s.To, top.Groups[s.Group]); held > max(2, bestPossible(top)) {
					t.Fatalf("%+v gives one zone %d seats", s, held)
				}
			}
		}
		top, _ = settle(top)
		checkPlaced(t, top)
	})
}

func TestASeatStaysVacantRatherThanGiveAZoneTheMajority(t *testing.T) {
	replaced := must(zoned("aaabbbc", 6).Replace("node7", siteIn('c', 8)))
	if steps := replaced.Steps(healthy(replaced, 8)); len(steps) > 0 {
		t.Errorf("the only node of zone c has not started, yet: %v", steps)
	}
	top, _ := settle(replaced)
	checkPlaced(t, top)
}

func TestNoZoneHasMoreOfAShardsGatewaysThanOfItsSeats(t *testing.T) {
	for _, zones := range []string{"aaaaabbbbbccccc", "aaaaaaaaaaaabbcc", "aaaab", "abcabca"} {
		top, used := zoned(zones, len(zones)), map[NodeID]bool{}
		for _, id := range top.Shards() {
			gateways := top.Gateways(id)
			for _, gateway := range gateways {
				used[gateway] = true
			}
			if distinct := slices.Compact(slices.Sorted(slices.Values(gateways[:]))); len(distinct) < Voters || mostInAZone(top, gateways) > top.ZoneLimit() {
				t.Errorf("in %s, shard %d has the gateways %v", zones, id, gateways)
			}
		}
		if len(used) != len(zones) {
			t.Errorf("in %s, only %d nodes are gateways", zones, len(used))
		}
	}
}

func TestAForgottenZoneIsRefused(t *testing.T) {
	_, founding := New(append(sites(4), siteIn('a', 5)), []Region{{Name: "north", Devices: 1}})
	_, adding := zoned("abcab", 1).Add(site(6))
	_, naming := cluster(5, 1).Add(siteIn('/', 6))
	for i, err := range []error{founding, adding, naming} {
		if want := []string{"has no zone", "has no zone", "zone name"}[i]; !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

// While a cluster is being given zones, its old nodes have none.
func TestANodeWithNoZoneCanBeSucceededAmongOthersThatHaveOne(t *testing.T) {
	mixed := grown(cluster(5, 1), "ab")
	if _, err := mixed.Replace("node1", site(1)); err != nil {
		t.Errorf("replacing: %v", err)
	}
	if _, err := mixed.Refound(mixed.Sites()); err != nil {
		t.Errorf("restoring: %v", err)
	}
	_, replacing := mixed.Replace("node6", site(6))
	_, restoring := mixed.Refound(append(mixed.Sites(), site(8)))
	for _, err := range []error{replacing, restoring} {
		if !strings.Contains(fmt.Sprint(err), "has no zone") {
			t.Errorf("a forgotten zone gives %v", err)
		}
	}
}
