package settlement

import (
	"slices"
	"testing"
	"time"

	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

func TestWhatEachProductOwesWhileAnEventRuns(t *testing.T) {
	const start = unit.UTC(1_900_000_000_000)
	second := func(n int) unit.UTC { return start.Add(time.Duration(n) * time.Second) }
	m := Meter{Events: []Event{{ID: 1, Start: start, Crossing: start, End: second(4), Timed: true}}}
	for n, f := range append([]unit.Millihertz{49_770, 49_650, 49_770, 49_830}, slices.Repeat([]unit.Millihertz{50_000}, 60)...) {
		m.Trace = append(m.Trace, Sample{At: second(n), Frequency: f})
	}
	sold := contract.Contract{
		Shares:   map[string]unit.Watts{"static": 1000, "droop": 1000, "timed": 1000},
		Products: map[string]contract.Product{"droop": contract.Droop, "timed": contract.NordicFFR},
	}
	if since := m.Owing(sold, second(3)).Since; since["static"] != start || since["timed"] != second(1) {
		t.Errorf("they have owed since %v", since)
	}
	for at, want := range map[int][3]unit.Watts{0: {1000, 100, 0}, 1: {1000, 500, 1000}, 3: {1000, 0, 1000}, 20: {0, 0, 1000}, 40: {}} {
		o := m.Owing(sold, second(at))
		if got := [3]unit.Watts{o.Owed["static"], o.Owed["droop"], o.Owed["timed"]}; got != want || (o.Event == 0) != (at == 40) {
			t.Errorf("after %d s: got %+v, want %v", at, o, want)
		}
	}
}
