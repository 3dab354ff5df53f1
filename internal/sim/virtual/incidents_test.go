package virtual

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"prearm/internal/sim/scenario"
)

// TestIncidents plays the scenarios in testdata. Each is aimed at some of the
// safeguards, and TestPlantedBugs shows that it fails without them.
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
			play(t, s, powerLoss).demandRecovery(t)
		})
	}
}
