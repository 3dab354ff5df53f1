package prequalify

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/protocol/unit"
)

func TestOnlyAWholeUndisturbedLogIsATestOfFCRN(t *testing.T) {
	start := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	played := api.Test{Start: start, End: start.Add(2 * time.Second)}
	log := func(spoil func(*api.LogSecond)) (seconds []api.LogSecond) {
		for i := range 3 {
			seconds = append(seconds, api.LogSecond{At: start.Add(time.Duration(i) * time.Second), Armed: 1000, Draw: new(unit.Watts(100 * i)), Baseline: new(unit.Watts(0)), Frequency: new(50.0)})
		}
		spoil(&seconds[1])
		return seconds
	}
	sound := log(func(*api.LogSecond) {})
	if steps := atSteps(sound, func(s api.LogSecond) unit.Watts { return *s.Draw }); checkWhole(sound, played, 1000) != nil || len(steps) != 20 || !slices.Equal(steps[9:12], []unit.Watts{90, 100, 110}) {
		t.Errorf("a sound log is refused, or gives %v", steps)
	}
	if err := checkWhole(log(func(s *api.LogSecond) { s.Frequency = new(50.11) }), played, 1000); !errors.Is(err, ErrYielded) {
		t.Errorf("a real rise gives %v", err)
	}
	if err := checkWhole(log(func(s *api.LogSecond) { s.Draw = nil }), played, 1000); !errors.Is(err, errCutShort) {
		t.Errorf("a gap gives %v", err)
	}
	if checkWhole(log(func(s *api.LogSecond) { s.Armed = 1100 }), played, 1000) == nil || checkWhole(sound[:2], played, 1000) == nil {
		t.Error("a region that covers for others, or a short log, passes")
	}
}

func TestClocksThatWouldShiftTheLogAreRefused(t *testing.T) {
	c := api.Cluster{Clock: api.Clock{MeterAhead: new(api.Seconds(0.3))}, Nodes: []api.Node{{}}}
	if err := checkClocks(c); err != nil {
		t.Error(err)
	}
	c.Nodes = append(c.Nodes, api.Node{ClockAhead: -0.3})
	if err := checkClocks(c); err == nil || !strings.Contains(err.Error(), "600ms apart") {
		t.Errorf("got %v", err)
	}
}
