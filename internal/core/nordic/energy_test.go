package nordic

import (
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/protocol/unit"
)

// A store is a made-up unit that follows the operators' formulas, second by second. Its energy is in minutes at full power.
type store struct {
	minutes, fadesBelow float64
	restores            float64
	// The rolling means are over so many seconds.
	restoringMean, fadingMean int
	restoresInDips            bool
}

var soundStore = store{minutes: 25, fadesBelow: 5, restores: 0.2, restoringMean: 300, fadingMean: 300}

func (s store) play() []Log {
	l := Log{Test: EnergyProgramme()[0], Capacity: unit.Megawatt}
	var allowed, reference []float64
	mean := func(values []float64, n int) (sum float64) {
		for _, v := range values[max(len(values)-n, 0):] {
			sum += v
		}
		return sum / float64(n)
	}
	left, fading := s.minutes, false
	for at := time.Duration(0); at <= l.Signal.Length(); at += time.Second {
		asked := min(1, max(0, (49.9-l.Signal.At(at).Hz())/0.4))
		allowed, reference = append(allowed, 0), append(reference, 0)
		if left < s.minutes && (asked == 0 || s.restoresInDips) {
			allowed[len(allowed)-1] = 1
		}
		if fading = fading || left < s.fadesBelow; fading {
			reference[len(reference)-1] = asked
		}
		gives, restores := max(asked-mean(reference, s.fadingMean), 0), s.restores*mean(allowed, s.restoringMean)
		left -= (gives - restores) / 60
		l.Response = append(l.Response, slices.Repeat([]unit.Watts{unit.FromMW(gives)}, 10)...)
		l.Restoring = append(l.Restoring, slices.Repeat([]unit.Watts{unit.FromMW(restores)}, 10)...)
	}
	return []Log{l}
}

func TestEachRuleForALimitedStoreFailsAFleetThatBreaksIt(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*store)
		fails  string
	}{
		"a sound store":               {func(*store) {}, ""},
		"the operators' least":        {func(s *store) { s.minutes = 20 }, ""},
		"it restores by 34%":          {func(s *store) { s.minutes, s.restores = 24, 0.34 }, ""},
		"it is too small":             {func(s *store) { s.minutes = 18 }, "endurance"},
		"it never restores":           {func(s *store) { s.restores = 0 }, "restoring"},
		"it restores by 15%":          {func(s *store) { s.restores = 0.15 }, "restoring"},
		"it restores in a step":       {func(s *store) { s.restoringMean = 1 }, "restoring"},
		"it restores in dips":         {func(s *store) { s.minutes, s.restoresInDips = 20, true }, "restoring"},
		"it never fades":              {func(s *store) { s.fadesBelow = -99 }, "fading"},
		"it stops in a step":          {func(s *store) { s.fadingMean = 1 }, "fading"},
		"it fades in three minutes":   {func(s *store) { s.fadingMean = 180 }, "fading"},
		"it fades over eight minutes": {func(s *store) { s.minutes, s.fadingMean = 21, 480 }, "endurance fading"},
	} {
		s := soundStore
		c.change(&s)
		verdicts, err := Score(s.play())
		var failed []string
		for _, v := range verdicts {
			if !v.Passed {
				failed = append(failed, v.Name)
			}
		}
		if err != nil || len(verdicts) != 3 || strings.Join(failed, " ") != c.fails {
			t.Errorf("%s: %+v, %v", name, verdicts, err)
		}
	}
}

func TestAFleetThatGivesNothingFailsEveryRuleForALimitedStore(t *testing.T) {
	logs := soundStore.play()
	clear(logs[0].Response)
	clear(logs[0].Restoring)
	if verdicts, err := Score(logs); err != nil || slices.ContainsFunc(verdicts, func(v Verdict) bool { return v.Passed }) {
		t.Errorf("%+v, %v", verdicts, err)
	}
	logs[0].Restoring = nil
	if _, err := Score(logs); err == nil {
		t.Error("a log with no restoring was scored")
	}
}
