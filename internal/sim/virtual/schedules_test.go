package virtual

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"prearm/internal/sim/chaos"
	"prearm/internal/sim/scenario"
)

// onceFailed are the seeds that have ever failed; journal/bugs.md says why. A
// seed fixes the faults but not the goroutines' turns, so it may not fail twice.
var onceFailed = []uint64{20, 151, 784}

// seeds returns those that PREARM_SEEDS names, as FIRST-LAST, or else the usual ones.
func seeds(t *testing.T) (seeds []uint64) {
	first, last := uint64(1), uint64(3)
	switch named := os.Getenv("PREARM_SEEDS"); {
	case named != "":
		if _, err := fmt.Sscanf(named, "%d-%d", &first, &last); err != nil {
			t.Fatalf("PREARM_SEEDS=%s: write it as 100-199", named)
		}
	case os.Getenv("PREARM_LONG") != "":
		last, seeds = 200, onceFailed
	default:
		seeds = onceFailed
	}
	for seed := first; seed <= last; seed++ {
		seeds = append(seeds, seed)
	}
	return seeds
}

// schedule draws faults as prearm sim run --chaos does, for a smaller fleet.
func schedule(seed uint64) (*scenario.Scenario, death) {
	s := chaos.Small(seed)
	// Calm costs as much to play as trouble does. One seed in four waits out all
	// of it, as does any that has failed.
	s.Name = brief
	if seed%4 == 0 || slices.Contains(onceFailed, seed) {
		s.Name = "whole"
	}
	s.Regions = []scenario.Region{{Name: "north", Devices: 200, MW: 0.14}, {Name: "south", Devices: 120, MW: 0.07}}
	return chaos.Draw(s, seed), []death{crash, powerLoss, powerLoss, tornWrite}[seed/8%4]
}

func TestFaultSchedules(t *testing.T) {
	for _, seed := range seeds(t) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, how := schedule(seed)
			o := play(t, s, how)
			o.demandRecovery(t)
			o.demand(t, o.snapshots > 0, "no snapshot was taken")
			t.Logf("%v, %d faults, %d reports saved, %d snapshots, %d deaths in a write", s.Duration, len(s.Faults), o.Promises.Saved.Checked, o.snapshots, o.torn)
		})
	}
}
