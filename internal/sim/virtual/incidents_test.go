package virtual

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"prearm/internal/sim/scenario"
)

// TestIncidents plays the scenarios in testdata. Each is aimed at some of the
// safeguards, which TestPlantedBugs takes out.
func TestIncidents(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.yaml")
	must(t, err)
	if os.Getenv("PREARM_LONG") == "" {
		paths = []string{"testdata/amnesia.yaml", "testdata/blackout.yaml"}
	}
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".yaml"), func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Load(path)
			must(t, err)
			// Links this bad lose some three leases a run, at any time. They are a
			// fault like the others, so they end before recovery is judged.
			var chores []chore
			if s.Network.RTTP99 >= s.Contract.Lease/2 {
				chores = []chore{at(s.Duration), func(o *operator) error { o.devices.Mend(); return nil }}
				s.Duration += s.Contract.Lease / 2
			}
			play(t, s, powerLoss, chores...).demandRecovery(t)
		})
	}
}
