package nordic

import (
	"fmt"
	"math"
	"slices"
	"time"

	"prearm/protocol/unit"
	"prearm/protocol/warrant"
)

// This file scores the rules for a limited store, from section 3.5 of the requirements. It is written from their
// formulas, and shares nothing with package battery, which keeps them. They give no tolerances, so those are ours.

const (
	// meanWindow is that of the rolling means by which restoring and fading ramp.
	meanWindow = 5 * time.Minute
	// restoringPart of the capacity brings FCR-D's charge back.
	restoringPart = 0.20
	// leastBeforeFading is FCR-D's store of 20 minutes, less the 5 at which it begins to fade.
	leastBeforeFading = 15 * time.Minute

	// fadingError is how far a fading response may be from its ramp, and restoringError restoring under its own.
	fadingError, restoringError = 0.10, 0.03
	// mostRestoring allows for restoring at up to 34% of the capacity, as the operators do.
	mostRestoring = 0.34 / restoringPart
	// settling is the time after a step that is left to the rules of speed.
	settling = 30 * time.Second
	// smoothing is the window of the means that are judged.
	smoothing = 10 * time.Second
)

func scoreEnergy(l Log) ([]Verdict, error) {
	levels, err := plateaus(l.Signal, 30*time.Second, 10*time.Minute, 150*time.Second, 15*time.Minute, 15*time.Minute)
	if err != nil {
		return nil, fmt.Errorf("test %q: %w", l.Name, err)
	}
	if len(l.Restoring) < int(l.Signal.Length()/Step) {
		return nil, fmt.Errorf("test %q: the log of restoring covers %v of the signal's %v", l.Name, time.Duration(len(l.Restoring))*Step, l.Signal.Length())
	}
	first, second, t := levels[1], levels[3], l.trace()
	fades := fadingBegins(t, second)
	return []Verdict{
		staying(t, first, plateau{second.frequency, second.from, fades}),
		restoring(l.parts(l.Restoring), l.Signal, first.from),
		fading(t, second, fades),
	}, nil
}

// fadingBegins returns when the ramp would have begun that passes half of the response when the response does.
// That is the dip's end, if it never falls so far.
func fadingBegins(t trace, dip plateau) time.Duration {
	held := t.between(dip.from+settling, dip.until).means(smoothing)
	half := slices.IndexFunc(held, func(part float64) bool { return part < held[0]/2 })
	if half < 0 {
		return dip.until
	}
	return max(dip.from+settling+time.Duration(half)*Step+smoothing/2-meanWindow/2, dip.from+settling+smoothing)
}

// staying judges whether the response stays up in both dips, until it may fade.
func staying(t trace, dips ...plateau) Verdict {
	lowest, lasted := math.Inf(1), time.Duration(0)
	for _, p := range dips {
		lowest, lasted = min(lowest, slices.Min(t.between(p.from+settling, p.until).means(smoothing))), lasted+p.length()
	}
	return Verdict{
		Rule: 12, Name: "endurance",
		Passed: lowest >= 1-shortfall && lasted >= leastBeforeFading,
		Found:  fmt.Sprintf("at least %s for %.1f min", percent(lowest), lasted.Minutes()),
		Limit:  fmt.Sprintf("at least %s for %.0f min or more", percent(1-shortfall), leastBeforeFading.Minutes()),
	}
}

// restoring judges Normal State Energy Management in a store that is short from some time on. Its power must follow the
// part of the last five minutes in which frequency was normal, and so must also ramp to nothing in a dip.
func restoring(t trace, signal warrant.Signal, short time.Duration) Verdict {
	allowed := func(i int) float64 {
		if at := time.Duration(i) * Step; at >= short && isNormal(signal.At(at)) {
			return 1
		}
		return 0
	}
	var sum, under, over float64
	window := int(meanWindow / Step)
	for i, part := range t[:signal.Length()/Step] {
		sum += allowed(i) - allowed(i-window)
		due := restoringPart * sum / float64(window)
		under, over = max(under, due-part), max(over, part-due*mostRestoring)
	}
	return Verdict{
		Rule: 12, Name: "restoring",
		Passed: max(under, over) <= restoringError,
		Found:  fmt.Sprintf("reaches %s; up to %s under its ramps, and %s over", percent(slices.Max(t)), percent(under), percent(over)),
		Limit:  fmt.Sprintf("ramps over 5 min to %s in the normal band, and to nothing outside it, within %s", percent(restoringPart), percent(restoringError)),
	}
}

func isNormal(f unit.Millihertz) bool { return max(f-nominal, nominal-f) < nominal-bandEdge }

// fading judges Alert State Energy Management: the response must fall to nothing in a straight line, over five minutes.
func fading(t trace, dip plateau, begins time.Duration) Verdict {
	v := Verdict{Rule: 12, Name: "fading", Limit: "a ramp to nothing over 5 min, within " + percent(fadingError)}
	if begins+meanWindow > dip.until+smoothing {
		v.Found = fmt.Sprintf("%s is still given at the end of the second dip", percent(t.between(dip.until-smoothing, dip.until).mean()))
		return v
	}
	level, off := t.between(dip.from+settling, dip.from+settling+smoothing).mean(), 0.0
	for i, part := range t.between(begins, dip.until).means(smoothing) {
		left := 1 - (time.Duration(i)*Step+smoothing/2).Seconds()/meanWindow.Seconds()
		off = max(off, math.Abs(part-level*max(left, 0)))
	}
	v.Passed = off <= fadingError && level > fadingError
	v.Found = fmt.Sprintf("from %s, %.1f min into the second dip; up to %s from the ramp", percent(level), (begins - dip.from).Minutes(), percent(off))
	return v
}
