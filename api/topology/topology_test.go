package topology

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"prearm/protocol/checkin"

	"pgregory.net/rapid"
)

func site(n int) Site {
	host := fmt.Sprint("node", n)
	return Site{Name: host, Mesh: host + ":1", Gateway: host + ":2", API: host + ":3"}
}

func sites(n int) []Site {
	var all []Site
	for i := range n {
		all = append(all, site(i+1))
	}
	return all
}

func must(t Topology, err error) Topology {
	if err != nil {
		panic(err)
	}
	return t
}

func cluster(nodes, shards int) Topology {
	return must(New(sites(nodes), []Region{{Name: "north", Devices: shards * ShardSize}}))
}

// healthy is the survey of a cluster in which all but the dead have caught up.
func healthy(t Topology, dead ...NodeID) Survey {
	survey := t.perfectSurvey()
	for _, id := range dead {
		delete(survey, id)
	}
	return survey
}

// settle takes steps until there are none, and counts the seats that moved.
func settle(t Topology, dead ...NodeID) (_ Topology, moved int) {
	for range 10_000 {
		steps := t.Steps(healthy(t, dead...))
		if len(steps) == 0 {
			return t, moved
		}
		for _, s := range steps {
			if s.To != Nobody && s.Stage != Begin && s.Stage != End {
				moved++
			}
		}
		t = must(t.Take(steps...))
	}
	panic("the seats never stop moving")
}

func checkEven(t rapid.TB, top Topology) {
	t.Helper()
	var loads []int
	total := 0
	for _, id := range top.active() {
		loads = append(loads, len(top.Held(id)))
		total += len(top.Held(id))
	}
	if total != Voters*len(top.Groups) || slices.Max(loads)-slices.Min(loads) > 1 {
		t.Fatalf("the active nodes hold %v of the seats of %d groups", loads, len(top.Groups))
	}
}

func TestRegionsAreCutIntoShards(t *testing.T) {
	top := must(New(sites(5), []Region{{Name: "a", Devices: 1}, {Name: "b", Devices: ShardSize + 1}, {Name: "c", Devices: ShardSize}}))
	b, _ := top.Region("b")
	of, _ := top.RegionOf(4)
	if !slices.Equal(b.Shards, []checkin.ShardID{2, 3}) || of.Name != "c" || len(top.Groups) != 5 || len(top.Shards()) != 4 {
		t.Errorf("got %+v", top.Regions)
	}
}

func TestANewClusterIsEvenAndStill(t *testing.T) {
	for nodes := 5; nodes <= 20; nodes++ {
		for shards := 1; shards <= 60; shards++ {
			top := cluster(nodes, shards)
			checkEven(t, top)
			if !top.AtRest() {
				t.Fatalf("%d nodes and %d shards would move at once", nodes, shards)
			}
		}
	}
}

func TestMistakesAreNamed(t *testing.T) {
	north := []Region{{Name: "north", Devices: 1}}
	five, six := cluster(5, 2), cluster(6, 2)
	twice := must(must(five.Replace("node1", site(6))).Replace("node2", site(7)))
	for want, try := range map[string]func() (Topology, error){
		"too few":        func() (Topology, error) { return New(sites(4), north) },
		"no regions":     func() (Topology, error) { return New(sites(5), nil) },
		"listed twice":   func() (Topology, error) { return New(sites(5), append(north, north...)) },
		"cannot have -1": func() (Topology, error) { return New(sites(5), []Region{{Name: "north", Devices: -1}}) },
		"already a node": func() (Topology, error) { return five.Add(site(1)) },
		"an address of node": func() (Topology, error) {
			return five.Add(Site{Name: "x", Mesh: "node1:1", Gateway: "x:2", API: "x:3"})
		},
		"host:port": func() (Topology, error) { return five.Add(Site{Name: "x", Mesh: "x", Gateway: "x:2", API: "x:3"}) },
		"that others dial": func() (Topology, error) {
			return five.Add(Site{Name: "x", Mesh: "x:1", Gateway: "0.0.0.0:2", API: "x:3"})
		},
		"letters, digits":    func() (Topology, error) { return five.Add(Site{Name: "../x", Mesh: "x:1", Gateway: "x:2", API: "x:3"}) },
		"add a node first":   func() (Topology, error) { return five.Drain("node1") },
		"no node named":      func() (Topology, error) { return five.Drain("node9") },
		"drain it first":     func() (Topology, error) { return must(six.Drain("node1")).Remove("node1") },
		"without a majority": func() (Topology, error) { return twice.Replace("node3", site(8)) },
		"prearm recover":     func() (Topology, error) { return twice.Replace("node3", site(8)) },
		"cannot go":          func() (Topology, error) { return six.Take(Step{From: 1, To: 6}) },
	} {
		if _, err := try(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
	if !reflect.DeepEqual(five, cluster(5, 2)) || !reflect.DeepEqual(six, cluster(6, 2)) {
		t.Error("a topology was changed in place")
	}
}

func TestGrowthMovesNoSeatTwice(t *testing.T) {
	top := cluster(5, 53)
	for n := 6; n <= 15; n++ {
		top = must(top.Add(site(n)))
	}
	top, moved := settle(top)
	checkEven(t, top)
	if least := 54 * Voters * 10 / 15; moved != least {
		t.Errorf("%d seats moved, where %d would do", moved, least)
	}
}

func TestADeadNodeCanBeDrainedAndRemoved(t *testing.T) {
	top, _ := settle(must(cluster(6, 20).Drain("node2")), 2)
	checkEven(t, must(top.Remove("node2")))
}

// A leaver deletes its disk once the move has ended.
func TestAMoveOutlastsALeaverThatIsDownUntilTheHeirHasCaughtUp(t *testing.T) {
	top := must(must(cluster(5, 1).Add(site(6))).Drain("node5"))
	for range 2 {
		top = must(top.Take(top.Steps(healthy(top))...))
	}
	behind := healthy(top, 5)
	behind[6] = nil
	if steps := top.Steps(behind); len(steps) > 0 {
		t.Errorf("the heir has nothing, yet: %v", steps)
	}
	if len(top.Steps(healthy(top, 5))) != 2 || len(must(top.Replace("node5", site(7))).Steps(behind)) != 2 {
		t.Error("the moves do not end once the heir has caught up, or the leaver is gone for good")
	}
}

func TestAReplacementWaitsUntilEveryHolderKnowsOfTheVacancy(t *testing.T) {
	top := must(cluster(5, 2).Replace("node1", site(1)))
	if steps := top.Steps(healthy(top, 3)); len(steps) > 0 {
		t.Errorf("node 3 may still heed node 1, yet: %v", steps)
	}
	top, _ = settle(top)
	checkEven(t, top)
}

func TestEveryStepIsSafeAndTheEndIsEven(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		top := cluster(rapid.IntRange(5, 9).Draw(t, "nodes"), rapid.IntRange(1, 20).Draw(t, "shards"))
		for range rapid.IntRange(1, 40).Draw(t, "rounds") {
			name, fresh := rapid.SampledFrom(top.Members()).Draw(t, "node").Name, site(len(top.Nodes)+1)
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
			survey := healthy(top, rapid.SampledFrom(top.Nodes).Draw(t, "silent").ID*NodeID(rapid.IntRange(0, 1).Draw(t, "any")))
			if id := rapid.SampledFrom(top.Nodes).Draw(t, "behind").ID; len(survey[id]) > 0 {
				survey[id] = survey[id][1:]
			}
			for _, s := range top.Steps(survey) {
				calledOff := s.Stage == End && top.Groups[s.Group][s.Seat] == s.From
				for seat, holder := range top.Groups[s.Group] {
					caughtUp, knows := survey[holder]
					if seat != s.Seat && s.From != Nobody && s.Stage != End && !slices.Contains(caughtUp, s.Group) {
						t.Fatalf("%+v, while node %d has not caught up", s, holder)
					}
					if seat != s.Seat && s.To != Nobody && !calledOff && holder != Nobody && !knows {
						t.Fatalf("%+v, while node %d may heed the old holder", s, holder)
					}
				}
				top = must(top.Take(s))
			}
		}
		top, _ = settle(top)
		checkEven(t, top)
	})
}

func TestANodesAddressesMustBeOnesThatCanBeDialled(t *testing.T) {
	for address, valid := range map[string]bool{
		"x:65535": true, "[::1]:9": true, "[fe80::1%eth0]:9": true, "a-b.example.:9": true,
		"x:0": false, "x:65536": false, "x:-9": false, "x:+9": false, "x:09": false, "x:http": false, "x:": false, ":9": false, "a b:9": false, "x/y:9": false,
	} {
		for _, s := range []Site{
			{Name: "x", Mesh: address, Gateway: "x:2", API: "x:3"},
			{Name: "x", Mesh: "x:1", Gateway: address, API: "x:3"},
			{Name: "x", Mesh: "x:1", Gateway: "x:2", API: address},
		} {
			if _, err := cluster(5, 1).Add(s); (err == nil) != valid {
				t.Errorf("adding %+v gives %v", s, err)
			}
		}
	}
}
