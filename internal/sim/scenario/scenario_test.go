package scenario

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
)

const least = "name: x\nduration: 90s\nregions: [{name: north, devices: 4000, mw: 3}]\n"

func mustParse(t *testing.T, text, dir string) *Scenario {
	t.Helper()
	s, err := Parse([]byte(text), dir)
	if err != nil {
		t.Fatalf("%v\n%s", err, text)
	}
	return s
}

func roundTrip(t *testing.T, s *Scenario) {
	t.Helper()
	text, err := s.Marshal()
	if err != nil {
		t.Fatal(err)
	}
	if diff := cmp.Diff(s, mustParse(t, string(text), "")); diff != "" {
		t.Errorf("changed by writing and reading:\n%s\n%s", diff, text)
	}
}

func TestShippedScenariosLoadAndAreWrittenBack(t *testing.T) {
	paths, _ := filepath.Glob("../../../scenarios/*.yaml")
	small, _ := filepath.Glob("../../../scenarios/*/*.yaml")
	if len(paths) == 0 {
		t.Fatal("found no scenario")
	}
	for _, path := range append(paths, small...) {
		s, err := Load(path)
		if errors.Is(err, ErrNoRecording) {
			continue // all but the recording has been checked
		} else if err != nil {
			t.Fatal(err)
		}
		roundTrip(t, s)
		roundTrip(t, s.Scaled(0.00037))
	}
}

func TestTheDocumentedExampleShowsTheDefaults(t *testing.T) {
	doc, err := os.ReadFile("../../../docs/scenario-format.md")
	if err != nil {
		t.Fatal(err)
	}
	example := mustParse(t, regexp.MustCompile("(?s)```yaml\n(.*?)```").FindStringSubmatch(string(doc))[1], "")
	want := mustParse(t, least, "")
	want.Name, want.Regions, want.Frequency, want.Faults = example.Name, example.Regions, example.Frequency, example.Faults
	if diff := cmp.Diff(want, example); diff != "" {
		t.Error(diff)
	}
}

func TestAPartOfASectionKeepsTheOtherDefaults(t *testing.T) {
	s := mustParse(t, least+"contract: {lease: 10s}\nfleet: {mix: {battery: 1}, drift: 0, chatty: {share: 0.5}}\nnetwork: {rtt: 50ms}\ncluster:\n", "")
	want := mustParse(t, least, "")
	want.Contract.Lease = 10 * time.Second
	want.Fleet.Mix, want.Fleet.Drift, want.Fleet.Chatty.Share = Mix{Battery: 1}, 0, 0.5
	want.Network = Network{RTT: 50 * time.Millisecond, RTTP99: 50 * time.Millisecond}
	if diff := cmp.Diff(want, s); diff != "" {
		t.Error(diff)
	}
}

func TestEveryFaultIsRead(t *testing.T) {
	s := mustParse(t, least+`faults:
  - {at: 0, do: kill, node: 0, for: 0s}
  - {at: 1s, do: pause, node: [1, any, "leader:north"], for: 2s}
  - {at: 1s, do: wipe}
  - {at: 1s, do: rollback, node: any, age: 20s, for: 1s}
  - {at: 1s, do: isolate, node: [0, 1], one_way: true}
  - {at: 1s, do: clock, node: all, by: -1h}
  - at: 1s  # in block style
    do: cut_region
    region: north
  - {at: 1s, do: reboot_devices, share: 0.25, for: "5s"}
  - {at: 1s, do: rollback_devices, share: 0.25, age: 1m}
  - {at: 1s, do: meter, by: -20s, for: 5s}
  - {at: 1s, do: meter, hz: 49.7}
  - {at: 1s, do: meter}
`, "")
	roundTrip(t, s)
	if got := s.Faults[1].Node; !cmp.Equal(got, Targets{Number(1), Any, LeaderOf("north")}) {
		t.Errorf("targets are %v", got)
	}
	if a, b := s.Faults[0].Until(), s.Faults[2].Until(); a != 0 || b != Never {
		t.Errorf("undone at %v and %v, want at once and never", a, b)
	}
}

func TestAMistakeIsNamedWithItsLine(t *testing.T) {
	for tail, want := range map[string]string{
		"network: {loss: 0,05}":                                      "line 4: a comma splits",
		"cluster: {nodes: 5.5}":                                      "line 4: this should be a whole number",
		"colour: red":                                                `line 4: unknown key "colour"`,
		"fleet:\n  clock: {skw: 1s}":                                 `line 5: unknown key "skw"`,
		"faults:\n- {at: 1s, do: kill, nod: 1}":                      `line 5: unknown key "nod"`,
		"frequency: {csv: {path: a, form: 1s}}":                      `line 4: unknown key "form"`,
		"name: y":                                                    `line 4:`,
		"cluster: {nodes: 3}":                                        "line 4: cluster.nodes",
		"cluster: {nodes: many}":                                     "line 4:",
		"contract: {product: fast}":                                  `unknown product "fast"`,
		"contract: {lease: 120}":                                     `"120" is not a duration`,
		"fleet: {mix: {battery: 0.5}}":                               "line 4: fleet.mix: the parts add up to 0.5",
		"network: {loss: 5}":                                         "line 4: network.loss",
		"network: {rtt: 1s, rtt_p99: 1ms}":                           "line 4: network.rtt_p99",
		"frequency: {points: [[2s, 50], [1s, 49]]}":                  "line 4: frequency.points[1]",
		"frequency: {points: [[2s]]}":                                "want a time and hertz",
		"frequency: {csv: {path: gone.csv}}":                         "set PREARM_DATA",
		"faults:\n- {at: 1s, do: melt}":                              `line 5: faults[0].do: unknown fault "melt"`,
		"faults:\n- {at: 1s, do: kill, node: 5}":                     "there is no node 5",
		"faults:\n- {at: 1s, do: kill, node: bob}":                   `"bob" names no node`,
		"faults:\n- {at: 1s, do: kill, by: 1s}":                      "faults[0].by: kill does not take it",
		"faults:\n- {at: 1s, do: rollback}":                          "line 5: faults[0].age: rollback needs it",
		"faults:\n- {at: 1s, do: meter, by: 1s, hz: 49}":             "either by or hz",
		"fleet: {hostile: {share: 2}}":                               "line 4: fleet.hostile.share",
		"faults:\n- {at: 2m, do: kill}":                              "outside the run",
		"faults:\n- {at: 1s, do: kill, node: 0, lose: replies}":      "kill does not take it",
		"faults:\n- {at: 1s, do: cut_region, region: x, lose: acks}": `"acks" is no direction`,
		"faults:\n- {at: 1s, do: cut_region, region: x}":             `there is no region "x"`,
	} {
		_, err := Parse([]byte(least+tail), t.TempDir())
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", tail, err, want)
		}
	}
}

func TestARecordingIsCutAndSpedUp(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "a.csv"), []byte("seconds,hz\n0,50\n10,49\n20,49.5\n"), 0o644); err != nil {
		t.Fatal(err)
	}
	t.Setenv(DataEnv, dir)
	s := mustParse(t, least+"frequency: {csv: {path: ../data/a.csv, from: 5s, speed: 2}}", t.TempDir())
	for at, want := range map[time.Duration]float64{-1: 50, 0: 49.5, 2500 * time.Millisecond: 49, 5 * time.Second: 49.25, time.Hour: 49.5} {
		if got := s.Frequency.At(at); math.Abs(got-want) > 1e-9 {
			t.Errorf("at %v: %v Hz, want %v", at, got, want)
		}
	}
	roundTrip(t, s)
}

func TestDipsRunFromCrossingToRelease(t *testing.T) {
	s := mustParse(t, least+`frequency:
  points: [[10s, 50], [10s, 49.6], [18s, 49.6], [18s, 50], [18.5s, 50], [18.5s, 49.82], [20s, 49.82], [20s, 50], [80s, 50], [80s, 49]]`, "")
	want := []Dip{{10 * time.Second, 20990 * time.Millisecond}, {80 * time.Second, Never}}
	if diff := cmp.Diff(want, s.Dips()); diff != "" {
		t.Error(diff)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(least + "faults: [{at: 1s, do: kill, node: [1, any], for: 2s}]\nfrequency: {points: [[0s, 50]]}")
	f.Fuzz(func(t *testing.T, text string) {
		if s, err := Parse([]byte(text), t.TempDir()); err == nil && !plausible(s.Frequency.At(s.Duration)) {
			t.Errorf("accepted a grid at %v Hz", s.Frequency.At(s.Duration))
		}
	})
}
