package run

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"prearm/internal/sim/proc"
	"prearm/internal/sim/scenario"
)

// Whole runs are in .ci/run: they take real time.

func storm(t *testing.T) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Load("../../../scenarios/storm.yaml")
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestARunClearsAnEarlierRunAndNothingElse(t *testing.T) {
	out := Folder(t.TempDir())
	touch := func(name string) {
		if err := os.WriteFile(out.path(name), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	touch("notes.txt")
	if err := out.Begin(storm(t)); err != nil {
		t.Fatal(err)
	}
	touch(summaryFile)
	if err := out.Begin(storm(t)); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(out.path(summaryFile)); err == nil {
		t.Error("the last run's verdict could be taken for this one's")
	}
	if _, err := os.Stat(out.path("notes.txt")); err != nil {
		t.Error(err)
	}

	out = Folder(t.TempDir())
	touch(clusterDir)
	if err := out.Begin(storm(t)); err == nil || !strings.Contains(err.Error(), "choose another --out") {
		t.Errorf("somebody's own cluster folder was in the way: %v", err)
	}
	if left, _ := os.ReadDir(string(out)); len(left) != 1 {
		t.Errorf("a refusal left %v", left)
	}
}

func TestCalmAndStormAreCostedApart(t *testing.T) {
	// Three nodes idle at a tenth of a core. At 20 s they spend 2, 2 and 4.3 s more.
	var u usage
	for at := time.Duration(0); at <= 50*time.Second; at += sampleInterval {
		s := sample{at: at}
		for _, burst := range []time.Duration{2000, 2000, 4300} {
			used := proc.Usage{CPU: at / 10, PeakRSS: 100e6, Written: at.Milliseconds() * 1000}
			if at > 20*time.Second {
				used.CPU, used.PeakRSS = used.CPU+burst*time.Millisecond, 300e6
			}
			s.nodes = append(s.nodes, used)
		}
		u.samples = append(u.samples, s)
	}
	want := Cost{
		CalmSeconds: 10.8, CalmCores: 0.3, CalmWrittenMB: 3, PeakRSSMB: 300,
		StormNetMicros: 8.3 / 0.24, StormMicros: (8.3 + 5.3*0.3) / 0.24, StormWrittenMB: 15.9, Busiest: 4.83 / 2.53,
		CalmNodeCores: 0.1, EndCores: 0.3, ReportMicros: 8.3 / 0.24, Storms: []StormCost{{Micros: (8.3 + 5.3*0.3) / 0.24, PeakRSSMB: 300}},
	}
	if diff := cmp.Diff(want, u.cost(storm(t)), cmpopts.EquateApprox(0.001, 0)); diff != "" {
		t.Error(diff)
	}
}

func TestMoreCoresThanTheMachineHasAreRefused(t *testing.T) {
	if _, _, err := shareCores(5, 1000); err == nil {
		t.Error("gave five nodes a thousand cores each")
	}
}

func TestARunDeletesOnlyAClusterThatARunMade(t *testing.T) {
	out := Folder(t.TempDir())
	if err := errors.Join(out.Begin(storm(t)), out.markCluster(), out.Begin(storm(t)), os.Mkdir(out.path(clusterDir), 0o700)); err != nil {
		t.Fatal(err)
	}
	refusal := out.Begin(storm(t))
	if _, err := os.Stat(out.path(clusterDir)); err != nil || refusal == nil {
		t.Errorf("with a real cluster beside an earlier run: %v, %v", refusal, err)
	}
}
