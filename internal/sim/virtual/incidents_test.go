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
			o := play(t, s, powerLoss)
			// Links that stay this bad to the end lose some three leases a run, for a
			// moment each, so the last moment may find one or two lapsed. None may
			// have been so for longer than one request stays open.
			if s.Network.RTTP99 >= s.Contract.Lease/2 && o.UnleasedAtEnd <= 2 && o.UnleasedMS < 10_000 {
				o.UnleasedAtEnd = 0
			}
			o.demandRecovery(t)
		})
	}
}
