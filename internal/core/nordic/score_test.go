package nordic

import (
	"math"
	"math/cmplx"
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/protocol/unit"
	"prearm/protocol/warrant"
)

// A model is a made-up fleet. The zero model follows the line exactly.
type model struct {
	delay    time.Duration
	gain     float64 // zero is one
	riseRate float64 // parts of the capacity a second; zero is no limit
	fallRate float64
	// distort changes the part of the capacity that is delivered at a time.
	distort func(at time.Duration, part float64) float64
}

func (m model) play(programme []Test) []Log {
	var logs []Log
	for _, test := range programme {
		log := Log{Test: test, Capacity: unit.Megawatt}
		var part float64
		for at := time.Duration(0); at <= test.Signal.Length(); at += Step {
			want := min(1, max(0, (49.9-test.Signal.At(at-m.delay).Hz())/0.4))
			if m.riseRate > 0 {
				want = min(want, part+m.riseRate*Step.Seconds())
			}
			if m.fallRate > 0 {
				want = max(want, part-m.fallRate*Step.Seconds())
			}
			part = want
			if m.gain != 0 {
				want *= m.gain
			}
			if m.distort != nil {
				want = m.distort(at, want)
			}
			log.Response = append(log.Response, unit.FromMW(want))
		}
		logs = append(logs, log)
	}
	return logs
}

// during multiplies the response by a factor between two times, in seconds.
func during(from, until, factor float64) func(time.Duration, float64) float64 {
	return func(at time.Duration, part float64) float64 {
		if from <= at.Seconds() && at.Seconds() < until {
			return factor * part
		}
		return part
	}
}

type scoreCase struct {
	name  string
	fleet model
	fails []int
}

func checkVerdicts(t *testing.T, programme []Test, rules []int, cases []scoreCase) {
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			verdicts, err := Score(c.fleet.play(programme))
			if err != nil {
				t.Fatal(err)
			}
			var judged, failed []int
			for _, v := range verdicts {
				t.Logf("%+v", v)
				judged = append(judged, v.Rule)
				if !v.Passed {
					failed = append(failed, v.Rule)
				}
			}
			if !slices.Equal(judged, rules) || !slices.Equal(failed, c.fails) {
				t.Errorf("judged %v and failed %v, want %v and %v", judged, failed, rules, c.fails)
			}
		})
	}
}

func TestTheDynamicRulesFailEachFlaw(t *testing.T) {
	hunting := func(at time.Duration, part float64) float64 {
		if 0.2 < part && part < 0.8 {
			return part + 0.3*math.Sin(2*math.Pi*at.Seconds())
		}
		return part
	}
	checkVerdicts(t, DynamicProgramme(), []int{1, 2, 3, 4, 8, 9, 10}, []scoreCase{
		{"ideal", model{}, nil},
		{"half a second late", model{delay: 500 * time.Millisecond}, nil},
		{"a little weak", model{gain: 0.94}, []int{1}},
		{"weak", model{gain: 0.8}, []int{1, 2}},
		{"too strong", model{gain: 1.22}, []int{1}},
		{"slow to rise", model{riseRate: 0.1}, []int{2, 3}},
		{"a second and a half late", model{delay: 1500 * time.Millisecond}, []int{8}},
		{"three seconds late", model{delay: 3 * time.Second}, []int{3, 4, 8}},
		{"sags", model{distort: during(720, 725, 0.9)}, []int{2}},
		{"slow to let go", model{fallRate: 0.03}, []int{4}},
		{"hunts", model{distort: hunting}, []int{10}},
		{"feeds a slow swing", model{delay: 23 * time.Second, gain: 0.22}, []int{1, 2, 3, 9}},
		{"dead", model{distort: during(0, 1e6, 0)}, []int{1, 2, 3, 10}},
	})
}

func TestTheStaticRulesFailEachFlaw(t *testing.T) {
	const gentle = 0.02
	sevenLoads := func(_ time.Duration, part float64) float64 { return math.Floor(part*7+0.01) / 7 }
	checkVerdicts(t, StaticProgramme(30*time.Minute), []int{1, 2, 3, 5, 6, 7, 11, 12}, []scoreCase{
		{"ideal", model{fallRate: gentle}, nil},
		{"lets go at once", model{}, []int{7}},
		{"lets go a little too fast", model{fallRate: 0.026}, []int{7}},
		{"lets go in one step", model{fallRate: 0.002, distort: during(2020, 1e6, 0.76)}, []int{7, 11}},
		{"never lets go", model{fallRate: 1e-9}, []int{7, 11}},
		{"weak", model{fallRate: gentle, gain: 0.9}, []int{1, 11, 12}},
		{"too strong", model{fallRate: gentle, gain: 1.12}, []int{1, 11}},
		{"slow to rise", model{fallRate: gentle, riseRate: 0.1}, []int{2, 3}},
		{"late", model{fallRate: gentle, delay: 2200 * time.Millisecond}, []int{6}},
		{"overshoots", model{fallRate: gentle, distort: during(182, 182.5, 1.25)}, []int{5}},
		{"runs out", model{fallRate: gentle, distort: during(1500, 1e6, 0.7)}, []int{12}},
		{"coarse steps", model{fallRate: 0.01, distort: sevenLoads}, []int{11}},
	})
}

func TestAShortHoldDoesNotShowEndurance(t *testing.T) {
	checkVerdicts(t, StaticProgramme(time.Minute), []int{1, 2, 3, 5, 6, 7, 11, 12}, []scoreCase{
		{"ideal", model{fallRate: 0.02}, []int{12}},
	})
}

func TestASineIsFittedWithTheSensorsLag(t *testing.T) {
	f := fitSine(model{gain: 0.8, delay: time.Second}.play(DynamicProgramme())[1], 5)
	omega := 2 * math.Pi / 10
	want := cmplx.Rect(0.8/math.Hypot(1, omega), -omega-math.Atan(omega))
	if cmplx.Abs(f.gain-want) > 0.005 || f.misfit > 0.01 {
		t.Errorf("fitted %+v, want a gain of %.3f and no misfit", f, want)
	}
}

func TestACurveRoundMinusOneIsUnstableHoweverFarOff(t *testing.T) {
	var fits []fit
	for i, point := range []complex128{-1 + 2i, -3 + 2i, -3 - 2i} {
		f := fit{period: time.Duration(i+1) * 10 * time.Second, strength: 1450 / 0.4}
		f.gain = point / f.grid(23_000, 120_000)
		fits = append(fits, f)
	}
	if v := stability(fits); v.Passed {
		t.Errorf("passed: %+v", v)
	}
}

func TestLogsThatCannotBeJudgedAreRefused(t *testing.T) {
	for want, spoil := range map[string]func([]Log) []Log{
		"not one whole programme": func(logs []Log) []Log { return logs[1:] },
		"1m10s sine":              func(logs []Log) []Log { return logs[:len(logs)-1] },
		"covers 10s":              func(logs []Log) []Log { logs[2].Response = logs[2].Response[:100]; return logs },
		"above zero":              func(logs []Log) []Log { logs[0].Capacity = 0; return logs },
		"in the first test":       func(logs []Log) []Log { logs[1].Capacity++; return logs },
		"no signal":               func(logs []Log) []Log { logs[0].Signal = warrant.Signal{}; return logs },
		"not the operators'":      func(logs []Log) []Log { logs[0].Signal.Points = logs[0].Signal.Points[:4]; return logs },
	} {
		if _, err := Score(spoil(model{}.play(DynamicProgramme()))); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

// The operators' programme holds the last level for at least 300 s, from 750 s.
func TestTheFastRampTestIsAsLongAsTheOperatorsAsk(t *testing.T) {
	if length := DynamicProgramme()[0].Signal.Length(); length < 1050*time.Second {
		t.Errorf("the test lasts %v", length)
	}
}
