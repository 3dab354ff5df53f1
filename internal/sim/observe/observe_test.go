package observe

import (
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"prearm/internal/sim/fault"
	"prearm/internal/sim/history"
	"prearm/internal/sim/scenario"
)

// The observer meets whole clusters in the tests of package virtual.

func TestTheHistoryHasFaultsAsTheyStruckAndTheGridAsItWasPlayed(t *testing.T) {
	s, err := scenario.Parse([]byte(`
name: x
duration: 20s
regions: [{name: north, devices: 10}]
frequency: {points: [[5s, 49.9]]}
faults:
  - {at: 2s, do: kill, node: [any, any], for: 1s}
  - {at: 1s, do: cut_region, region: north, for: 1h}`), "")
	if err != nil {
		t.Fatal(err)
	}
	o := New(s, nil, new(strings.Builder))
	zero := time.Now()
	o.Begin(zero)
	for _, b := range []fault.Blow{
		{Node: 4, At: zero.Add(2010 * time.Millisecond)},
		{Node: 1, At: zero.Add(2020 * time.Millisecond)},
		{Node: 1, At: zero.Add(3500 * time.Millisecond), Undone: true},
		{Node: 4, At: zero.Add(3000 * time.Millisecond), Undone: true},
	} {
		b.Fault = s.Faults[0]
		o.Note(b)
	}
	var folder history.Memory
	if err := o.Write(&folder, nil); err != nil {
		t.Fatal(err)
	}
	run, err := history.ReadRun(&folder)
	if err != nil {
		t.Fatal(err)
	}

	faults := []history.Fault{
		{Do: "cut_region", From: run.Zero.Add(time.Second), Region: "north"},
		{Do: "kill", From: run.Zero.Add(2010 * time.Millisecond), Until: run.Zero.Add(3500 * time.Millisecond), Nodes: []int{1, 4}},
	}
	grid := []history.Point{{At: -1, Hz: 50}, {At: 0, Hz: 49.9}, {At: 5 * time.Second, Hz: 49.9}}
	if diff := cmp.Diff(faults, run.Faults) + cmp.Diff(grid, run.Frequency); diff != "" {
		t.Error(diff)
	}
}

func TestRecordsAreReadByColumnNameAndDoublesAreKept(t *testing.T) {
	const header = "energy_j,name,status,device,activations\n"
	rows, err := readRecords(strings.NewReader(header + "900.025,a,delivered,00010000000000ff,2\n,a,missing,00010000000000ff,0\n"))
	want := []history.Row{
		{Device: 1<<48 | 0xff, Outcome: history.Delivered, Activations: 2, Energy: 900_025},
		{Device: 1<<48 | 0xff, Outcome: history.Missing},
	}
	if diff := cmp.Diff(want, rows); err != nil || diff != "" {
		t.Error(err, diff)
	}
	for _, damaged := range []string{"device,status\n", header + "1,a,paid,01,1\n", header + "1,a,deliv"} {
		if _, err := readRecords(strings.NewReader(damaged)); err == nil {
			t.Errorf("read %q", damaged)
		}
	}
}
