package chaos

import (
	"maps"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"prearm/internal/sim/scenario"
)

func TestSchedulesStayWithinThePromisesAndHeal(t *testing.T) {
	seen := map[scenario.Action]int{}
	worlds := map[string]int{}
	overlapping := 0
	const seeds = 1000
	for seed := range uint64(seeds) {
		s := Draw(Small(seed), seed)
		if err := s.Validate(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if s.Network.Loss == 0 {
			t.Errorf("seed %d: the network loses nothing", seed)
		}
		if n := mostNodes(s, scenario.Wipe, scenario.Rollback); n > 2 {
			t.Errorf("seed %d may damage %d disks", seed, n)
		}
		for name, drawn := range map[string]bool{
			"draws that vary": s.Fleet.Unsteady.Share > 0, "liars": s.Fleet.Hostile.Share > 0, "faulty sensors": s.Fleet.Stuck.Share > 0, "zones": s.Cluster.Zones > 0,
			"bursts of loss": s.Network.Burst > 0, "most clocks wrong": mostNodes(s, scenario.Clock) > 2,
			"a change of contract": len(s.Amendments) > 0,
			"a one-way cut":        slices.ContainsFunc(s.Faults, func(f scenario.Fault) bool { return f.Lose != "" }),
		} {
			if drawn {
				worlds[name]++
			}
		}
		overlaps := false
		for i, f := range s.Faults {
			seen[f.Do]++
			overlaps = overlaps || i > 0 && s.Faults[i-1].Active(f.At)
			if f.Until()+recovery > s.Duration {
				t.Errorf("seed %d: %s is undone at %v, too near the end at %v", seed, f.Do, f.Until(), s.Duration)
			}
		}
		if overlaps {
			overlapping++
		}
	}
	if len(worlds) != 8 || slices.Min(slices.Collect(maps.Values(worlds))) < seeds/10 {
		t.Errorf("of %d schedules, too few have one of these: %v", seeds, worlds)
	}
	if len(seen) != 14 || overlapping < seeds*3/4 {
		t.Errorf("drew %v, overlapping in %d of %d schedules", seen, overlapping, seeds)
	}
}

// mostNodes counts the different nodes that the actions could strike.
func mostNodes(s *scenario.Scenario, actions ...scenario.Action) int {
	numbered, others := map[int]bool{}, 0
	for _, f := range s.Faults {
		if f.Do != actions[0] && f.Do != actions[len(actions)-1] {
			continue
		}
		for _, target := range f.Node {
			if n, ok := target.Number(); ok {
				numbered[n] = true
			} else if target == scenario.All {
				others += s.Cluster.Nodes
			} else {
				others++
			}
		}
	}
	return len(numbered) + others
}

func TestAWrittenScheduleIsTheSameSchedule(t *testing.T) {
	for seed := range uint64(30) {
		text, err := Draw(Small(seed), seed).Marshal()
		if err != nil {
			t.Fatal(err)
		}
		read, err := scenario.Parse(text, "")
		if err != nil {
			t.Fatalf("%v\n%s", err, text)
		}
		if diff := cmp.Diff(Draw(Small(seed), seed), read); diff != "" {
			t.Errorf("seed %d: %s", seed, diff)
		}
	}
}

func TestAGivenScenarioKeepsItsFleetAndItsDip(t *testing.T) {
	base, err := scenario.Load("../../../scenarios/storm-home-kill.yaml")
	if err != nil {
		t.Fatal(err)
	}
	s := Draw(base, 7)
	if !cmp.Equal(s.Regions, base.Regions) || !cmp.Equal(s.Frequency, base.Frequency) || s.Network != base.Network {
		t.Errorf("drew %+v from %+v", s, base)
	}
	if len(s.Faults) < 2 || len(base.Faults) != 1 {
		t.Errorf("drew %d faults, and left the base with %d", len(s.Faults), len(base.Faults))
	}
}
