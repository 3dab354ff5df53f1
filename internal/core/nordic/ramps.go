package nordic

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// shortfall is how far a steady response may be under its line, as a part of the capacity.
const shortfall = 0.05

// speedAt is when, after a ramp has started, the response is judged for speed.
const speedAt = 7500 * time.Millisecond

func scoreDynamic(ramp Log, sines []Log) ([]Verdict, error) {
	levels, err := plateaus(ramp.Signal, 30*time.Second, Step, 40*time.Second, time.Minute, time.Minute, 30*time.Second)
	if err != nil {
		return nil, fmt.Errorf("test %q: %w", ramp.Name, err)
	}
	start, atFull, atEdge, deep := levels[0], levels[3], levels[4], levels[5]
	fits, err := fitSines(DynamicProgramme(), sines)
	if err != nil {
		return nil, err
	}
	t := ramp.trace()
	rise := t.lagged(ramp.sensorLag()).above(t.settled(atEdge)).between(atEdge.until, deep.until)
	return []Verdict{
		steadyState(t.settled(atFull)-t.settled(atEdge), 0.20),
		power(rise),
		energy(rise),
		lettingGo(t.lagged(ramp.sensorLag()).above(t.settled(start)), start.until),
		stability(fits),
		performance(fits),
		sineLinearity(fits),
	}, nil
}

func scoreStatic(ramp, steps Log) ([]Verdict, error) {
	levels, err := plateaus(ramp.Signal, 30*time.Second, time.Minute, readyWithin+10*time.Second)
	if err != nil {
		return nil, fmt.Errorf("test %q: %w", ramp.Name, err)
	}
	stairs, err := plateaus(steps.Signal, slices.Repeat([]time.Duration{2 * time.Minute}, 9)...)
	if err != nil {
		return nil, fmt.Errorf("test %q: %w", steps.Name, err)
	}
	start, held, back := levels[0], levels[1], levels[2]
	// Rules 1 to 3 take the first minute at full. What follows it is a matter of endurance.
	firstMinute := plateau{held.frequency, held.from, held.from + time.Minute}
	t := ramp.trace()
	t = t.above(t.settled(start))
	rise := t.lagged(ramp.sensorLag()).between(start.until, firstMinute.until)
	return []Verdict{
		steadyState(t.settled(firstMinute), 0.10),
		power(rise),
		energy(rise),
		peak(t),
		delay(rise),
		release(t, held, back),
		stepLinearity(steps.trace(), stairs),
		endurance(t, held),
	}, nil
}

func steadyState(level, excess float64) Verdict {
	return Verdict{
		Rule: 1, Name: "steady state",
		Passed: 1-shortfall <= level && level <= 1+excess,
		Found:  percent(level) + " of the capacity",
		Limit:  percent(1-shortfall) + " to " + percent(1+excess),
	}
}

// power judges a response that starts with the ramp. The rule forbids any later sag, but no measurement
// is without ripple. So a sag counts if it is deeper than the shortfall that rule 1 allows.
func power(rise trace) Verdict {
	reached, lowest := rise.at(speedAt), slices.Min(rise[speedAt/Step:])
	floor := max(0.86, min(reached, 1)-shortfall)
	return Verdict{
		Rule: 2, Name: "power at 7.5 s",
		Passed: lowest >= floor,
		Found:  fmt.Sprintf("%s, and then at least %s", percent(reached), percent(lowest)),
		Limit:  "at least 86.0%, and then at least " + percent(floor),
	}
}

func energy(rise trace) Verdict {
	seconds := rise.between(0, speedAt).energy()
	return Verdict{
		Rule: 3, Name: "energy by 7.5 s",
		Passed: seconds >= 3.2,
		Found:  fmt.Sprintf("%.2f s at full capacity", seconds),
		Limit:  "at least 3.2 s",
	}
}

// lettingGo judges what is still delivered after a short dip, which would make the frequency overshoot.
func lettingGo(t trace, rampStart time.Duration) Verdict {
	nadir := rampStart + 4400*time.Millisecond
	var seconds float64
	for _, excess := range t.above(min(t.at(nadir), 0.5)).between(nadir, nadir+40*time.Second) {
		seconds += max(0, excess) * Step.Seconds()
	}
	return Verdict{
		Rule: 4, Name: "letting go",
		Passed: seconds <= 2.5,
		Found:  fmt.Sprintf("%.2f s at full capacity after the nadir", seconds),
		Limit:  "at most 2.5 s",
	}
}

func peak(t trace) Verdict {
	highest := slices.Max(t)
	return Verdict{Rule: 5, Name: "peak", Passed: highest <= 1.2, Found: percent(highest), Limit: "at most 120.0%"}
}

// delay judges when the response starts. It has started once it is more than a steady error could be.
func delay(rise trace) Verdict {
	v := Verdict{Rule: 6, Name: "start", Found: "never", Limit: "within 2.5 s"}
	if i := slices.IndexFunc(rise, func(part float64) bool { return part > shortfall }); i >= 0 {
		after := time.Duration(i) * Step
		v.Passed, v.Found = after <= 2500*time.Millisecond, fmt.Sprintf("after %.1f s", after.Seconds())
	}
	return v
}

// readyWithin is how soon after a dip a static unit must be back at its baseline.
const readyWithin = 15 * time.Minute

// release judges how a static unit lets go once the frequency has started back.
func release(t trace, held, back plateau) Verdict {
	after := t.between(held.until-Step, back.until)
	inTen, inOne := after.steepestFall(10*time.Second), after.steepestFall(time.Second)
	left := slices.Max(t.between(back.from+readyWithin, back.until).means(10 * time.Second))
	return Verdict{
		Rule: 7, Name: "release",
		Passed: inTen <= 0.25 && inOne <= 0.20 && left <= shortfall,
		Found:  fmt.Sprintf("falls %s in 10 s and %s in 1 s; %s is left after 15 min", percent(inTen), percent(inOne), percent(left)),
		Limit:  "at most 25.0% in 10 s and 20.0% in 1 s; at most " + percent(shortfall) + " left",
	}
}

// stepLinearity judges the last minute of every step, on the way back as well as on the way down.
func stepLinearity(t trace, stairs []plateau) Verdict {
	lowest, highest := math.Inf(1), math.Inf(-1)
	for _, p := range stairs {
		off := t.between(p.until-time.Minute, p.until).means(10 * time.Second).above(Linearity.Line(p.frequency))
		lowest, highest = min(lowest, slices.Min(off)), max(highest, slices.Max(off))
	}
	return Verdict{
		Rule: 11, Name: "linearity in steps",
		Passed: -shortfall <= lowest && highest <= 0.10,
		Found:  percent(lowest) + " to " + percent(highest) + " from the line",
		Limit:  percent(-shortfall) + " to 10.0%",
	}
}

// endurance judges whether the response stays at its steady level for as long as the frequency is low.
func endurance(t trace, held plateau) Verdict {
	lowest := slices.Min(t.between(held.from+30*time.Second, held.until).means(10 * time.Second))
	return Verdict{
		Rule: 12, Name: "endurance",
		Passed: lowest >= 1-shortfall && held.length() >= 15*time.Minute,
		Found:  fmt.Sprintf("at least %s for %.0f min", percent(lowest), held.length().Minutes()),
		Limit:  "at least " + percent(1-shortfall) + " for 15 min or more",
	}
}
