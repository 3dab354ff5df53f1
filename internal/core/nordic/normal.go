package nordic

import (
	"fmt"
	"math"
	"slices"
	"time"

	"prearm/protocol/unit"
	"prearm/protocol/warrant"
)

// This file has the tests of FCR-N. Like energy.go, it is written from the operators' formulas, and shares nothing with package battery.

const (
	// normalRestoringPart of the capacity brings FCR-N's charge back.
	normalRestoringPart = 0.34
	// leastNormalGiven is what a store must give between the thresholds of restoring and of fading, less a shortfall.
	leastNormalGiven = time.Duration((1 - shortfall) * float64(25*time.Minute))
	// normalError is how far the line and its restoring may together be from their formulas. The operators give no tolerance.
	normalError = 0.06
)

// NormalProgramme returns the steps and sines of FCR-N.
func NormalProgramme() []Test {
	steps := hold(nominal, 30*time.Second).step(49_950).stay(30 * time.Second)
	for _, f := range []unit.Millihertz{nominal, 49_900, 50_100, nominal} {
		steps = steps.step(f).stay(5 * time.Minute)
	}
	tests := []Test{{Name: "steps", Kind: NormalSteps, Signal: warrant.Signal{Points: steps}}}
	for _, s := range []struct{ seconds, steady int }{{10, 5}, {15, 5}, {25, 5}, {40, 5}, {50, 5}, {60, 5}, {70, 5}, {90, 5}, {150, 3}, {300, 2}} {
		sine := warrant.Sine{From: 10 * time.Second, Period: time.Duration(s.seconds) * time.Second, Periods: s.steady + 1, Amplitude: 100}
		signal := warrant.Signal{Points: hold(nominal, sine.Until()+10*time.Second), Sine: sine}
		tests = append(tests, Test{Name: fmt.Sprintf("sine%d", s.seconds), Kind: NormalSine, Signal: signal})
	}
	return tests
}

// NormalEnergyProgramme returns the test of energy management in FCR-N. The operators' is one signal of three hours, whose second
// half mirrors its first. Here each half is a test, from the threshold of restoring, since a home plays no signal of over an hour.
func NormalEnergyProgramme() (tests []Test) {
	for _, half := range []struct {
		name            string
		inside, outside unit.Millihertz
	}{{"energy-high", 50_090, 50_110}, {"energy-low", 49_910, 49_890}} {
		steps := hold(nominal, 2*time.Minute).step(half.inside).stay(28 * time.Minute).step(half.outside).stay(6 * time.Minute).
			step(half.inside).stay(150 * time.Second).step(half.outside).stay(450 * time.Second).step(half.inside).stay(10 * time.Minute)
		tests = append(tests, Test{Name: half.name, Kind: NormalEnergy, Signal: warrant.Signal{Points: steps}})
	}
	return tests
}

func scoreNormal(steps Log, sines []Log) ([]Verdict, error) {
	const held = 5 * time.Minute
	levels, err := plateaus(steps.Signal, Step, Step, held, held, held, held)
	if err != nil {
		return nil, fmt.Errorf("test %q: %w", steps.Name, err)
	}
	fits, err := fitSines(NormalProgramme(), sines)
	if err != nil {
		return nil, err
	}
	t := steps.trace()
	rest := (t.settled(levels[2]) + t.settled(levels[5])) / 2
	up, down := steadyState(t.settled(levels[3])-rest, 0.20), steadyState(rest-t.settled(levels[4]), 0.20)
	up.Name, down.Name = up.Name+" at 49.9 Hz", down.Name+" at 50.1 Hz"
	return []Verdict{up, down, stability(fits), performance(fits), sineLinearity(fits)}, nil
}

func scoreNormalEnergy(logs []Log) (verdicts []Verdict, _ error) {
	var ways float64
	for _, l := range logs {
		levels, err := plateaus(l.Signal, 2*time.Minute, 28*time.Minute, 5*time.Minute, 150*time.Second, 450*time.Second, 10*time.Minute)
		if err != nil {
			return nil, fmt.Errorf("test %q: %w", l.Name, err)
		}
		half := newEnergyHalf(l, levels)
		ways, verdicts = ways+half.way, append(verdicts, half.verdicts()...)
	}
	if ways != 0 {
		return nil, fmt.Errorf("tests %q and %q must go opposite ways", logs[0].Name, logs[1].Name)
	}
	return verdicts, nil
}

// An energyHalf is one half of the test of energy, by the second. Its powers are positive in the way that the signal asks for.
type energyHalf struct {
	levels []plateau
	// way is 1 below nominal, and -1 above.
	way float64
	// given is the response with its restoring, asked the line, and restoring what the formula takes off that.
	given, asked, restoring []float64
}

func newEnergyHalf(l Log, levels []plateau) *energyHalf {
	h, t := &energyHalf{levels: levels, way: math.Copysign(1, l.Kind.Line(levels[1].frequency))}, l.trace()
	var allowed []float64
	for at := time.Duration(0); at+time.Second <= l.Signal.Length(); at += time.Second {
		h.given, h.asked = append(h.given, h.way*t.between(at, at+time.Second).mean()), append(h.asked, h.way*l.Kind.Line(l.Signal.At(at)))
		if allowed = append(allowed, 0); at >= levels[1].from && isNormal(l.Signal.At(at)) {
			allowed[len(allowed)-1] = normalRestoringPart
		}
	}
	h.restoring = rollingMeans(allowed)
	return h
}

// rollingMeans returns, for each second, the mean of the meanWindow before it.
func rollingMeans(seconds []float64) (means []float64) {
	var sum float64
	for i, window := 0, int(meanWindow/time.Second); i < len(seconds); i++ {
		means, sum = append(means, sum/float64(window)), sum+seconds[i]
		if i >= window {
			sum -= seconds[i-window]
		}
	}
	return means
}

// off returns the furthest that the response is from the formulas between two times, if fading begins at a third.
// It judges means over the smoothing time, and leaves out those just after a step.
func (h *energyHalf) off(from, until, fades time.Duration) (furthest float64) {
	fading := slices.Clone(h.asked)
	clear(fading[:fades/time.Second])
	faded := rollingMeans(fading)
	for _, p := range h.levels {
		for at := max(p.from+settling, from); at+smoothing <= min(p.until, until); at += smoothing {
			var sum float64
			for i := at / time.Second; i < (at+smoothing)/time.Second; i++ {
				sum += h.given[i] - (h.asked[i] - faded[i] - h.restoring[i])
			}
			furthest = max(furthest, math.Abs(sum)/smoothing.Seconds())
		}
	}
	return furthest
}

func (h *energyHalf) verdicts() []Verdict {
	// Fading must begin by the middle of the second excursion, so that the test shows all of it.
	end, latest := h.levels[5].until, h.levels[4].from+h.levels[4].length()/2
	fades, off := latest, math.Inf(1)
	for at := h.levels[1].from; at <= latest; at += smoothing / 2 {
		if o := h.off(at, end, at); o < off {
			fades, off = at, o
		}
	}
	var seconds float64
	for _, part := range h.given[:fades/time.Second] {
		seconds += part
	}
	way, before := fmt.Sprintf(" at %g Hz", h.levels[2].frequency.Hz()), h.off(0, fades, fades)
	return []Verdict{{
		Rule: 12, Name: "endurance" + way, Passed: seconds >= leastNormalGiven.Seconds(),
		Found: fmt.Sprintf("%.1f min at full capacity before fading", seconds/60),
		Limit: fmt.Sprintf("at least %.1f min, from the threshold of restoring", leastNormalGiven.Minutes()),
	}, {
		Rule: 12, Name: "restoring" + way, Passed: before <= normalError,
		Found: fmt.Sprintf("up to %s from the line less its restoring", percent(before)),
		Limit: fmt.Sprintf("ramps over 5 min to %s in the normal band, and to nothing outside it, within %s", percent(normalRestoringPart), percent(normalError)),
	}, {
		Rule: 12, Name: "fading" + way, Passed: off <= fadingError,
		Found: fmt.Sprintf("up to %s from the nearest ramp, which begins after %.1f min", percent(off), fades.Minutes()),
		Limit: "a ramp to nothing over 5 min, within " + percent(fadingError),
	}}
}
