package nordic

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/protocol/unit"
)

func failures(t *testing.T, logs []Log, verdicts int) string {
	got, err := Score(logs)
	if err != nil || len(got) != verdicts {
		t.Fatalf("got %v and %+v", err, got)
	}
	var failed []string
	for _, v := range got {
		if !v.Passed {
			failed = append(failed, v.Name)
		}
	}
	return strings.Join(failed, ", ")
}

func TestEachRuleOfFCRNFailsAFleetThatBreaksIt(t *testing.T) {
	for name, c := range map[string]struct {
		up, down float64
		delay    time.Duration
		fails    string
	}{
		"a sound fleet":         {1, 1, time.Second, ""},
		"it charges too little": {1, 0.9, time.Second, "steady state at 50.1 Hz"},
		"it gives too much":     {1.25, 1, 0, "steady state at 49.9 Hz"},
		"it is 2.5 s late":      {1, 1, 2500 * time.Millisecond, "stability"},
		"it gives nothing":      {0, 0, 0, "steady state at 49.9 Hz, steady state at 50.1 Hz, performance, linearity in sines"},
	} {
		var logs []Log
		for _, test := range NormalProgramme() {
			l := Log{Test: test, Capacity: unit.Megawatt, SensorLag: 100 * time.Millisecond}
			for at := time.Duration(0); at <= test.Signal.Length(); at += Step {
				part := (50 - test.Signal.At(at-c.delay).Hz()) / 0.1
				l.Response = append(l.Response, unit.FromMW(c.up*max(part, 0)+c.down*min(part, 0)))
			}
			logs = append(logs, l)
		}
		if got := failures(t, logs, 5); got != c.fails {
			t.Errorf("%s: it fails %q, want %q", name, got, c.fails)
		}
	}
}

// playNormal has a store play FCR-N's test of energy, from the threshold of restoring.
func (s store) playNormal() (logs []Log) {
	mean := func(values []float64, n int) (sum float64) {
		for _, v := range values[max(len(values)-n, 0):] {
			sum += v
		}
		return sum / float64(n)
	}
	for _, test := range NormalEnergyProgramme() {
		l, left := Log{Test: test, Capacity: unit.Megawatt}, s.minutes
		var allowed, reference []float64
		for at := time.Duration(0); at <= l.Signal.Length(); at += time.Second {
			part := (50 - l.Signal.At(at).Hz()) / 0.1
			asked := min(math.Abs(part), 1)
			allowed, reference = append(allowed, 0), append(reference, 0)
			if left < s.minutes && (asked < 1 || s.restoresInDips) {
				allowed[len(allowed)-1] = 1
			}
			if left < s.fadesBelow || slices.Max(reference[max(len(reference)-2, 0):]) > 0 {
				reference[len(reference)-1] = asked
			}
			gives := asked - mean(reference, s.fadingMean) - s.restores*mean(allowed, s.restoringMean)
			left -= gives / 60
			l.Response = append(l.Response, slices.Repeat([]unit.Watts{unit.FromMW(math.Copysign(1, part) * gives)}, 10)...)
		}
		logs = append(logs, l)
	}
	return logs
}

func TestEachRuleForALimitedStoreOfFCRNFailsAFleetThatBreaksIt(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*store)
		fails  string
	}{
		"a sound store":                {func(*store) {}, ""},
		"it is too small":              {func(s *store) { s.minutes = 25 }, "endurance"},
		"it restores by 20%":           {func(s *store) { s.minutes, s.restores = 35, 0.2 }, "restoring"},
		"it restores outside the band": {func(s *store) { s.restoresInDips = true }, "restoring"},
		"it fades in a step":           {func(s *store) { s.fadingMean = 1 }, "fading"},
		"it never fades":               {func(s *store) { s.fadesBelow = -60 }, "fading"},
	} {
		s := store{minutes: 30, fadesBelow: 5, restores: 0.34, restoringMean: 300, fadingMean: 300}
		c.change(&s)
		got := failures(t, s.playNormal(), 6)
		if c.fails == "" && got != "" || c.fails != "" && (!strings.Contains(got, c.fails+" at 50.11 Hz") || !strings.Contains(got, c.fails+" at 49.89 Hz")) {
			t.Errorf("%s: it fails %q, want %q each way", name, got, c.fails)
		}
	}
}

func TestOneHalfTwiceIsNoTestOfEnergy(t *testing.T) {
	logs := store{minutes: 30, restoringMean: 1, fadingMean: 1}.playNormal()
	if _, err := Score([]Log{logs[0], logs[0]}); err == nil || !strings.Contains(err.Error(), "opposite ways") {
		t.Errorf("got %v", err)
	}
}
