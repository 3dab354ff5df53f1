package nordic

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"prearm/protocol/unit"
	"prearm/protocol/warrant"
)

// The line that FCR-D upwards follows: nothing at the edge of the normal band, and everything at full.
const (
	nominal  unit.Millihertz = 50_000
	bandEdge unit.Millihertz = 49_900
	full     unit.Millihertz = 49_500
)

// DefaultSensorLag is the time constant that the operators assume of a frequency sensor that was left out of a test, unless
// its own is known. The lag is added for the rules that a lag makes harder. It is not added for those that smoothing would make easier.
const DefaultSensorLag = time.Second

func (l Log) sensorLag() time.Duration { return cmp.Or(l.SensorLag, DefaultSensorLag) }

// Score judges the logs of one whole programme, and returns the verdicts in order of rule: 1 to 4 and 8 to 10
// for DynamicProgramme; 1 to 3, 5 to 7, 11 and 12 for StaticProgramme; three parts of 12 for EnergyProgramme;
// 1 and 8 to 10 for NormalProgramme; and those parts of 12, each way, for NormalEnergyProgramme.
func Score(logs []Log) ([]Verdict, error) {
	byKind := map[Kind][]Log{}
	for _, log := range logs {
		if err := log.validate(logs[0].Capacity); err != nil {
			return nil, fmt.Errorf("test %q: %w", log.Name, err)
		}
		byKind[log.Kind] = append(byKind[log.Kind], log)
	}
	switch {
	case len(byKind) == 2 && len(byKind[DynamicRamp]) == 1 && len(byKind[Sine]) > 0:
		return scoreDynamic(byKind[DynamicRamp][0], byKind[Sine])
	case len(logs) == 2 && len(byKind[StaticRamp]) == 1 && len(byKind[Linearity]) == 1:
		return scoreStatic(byKind[StaticRamp][0], byKind[Linearity][0])
	case len(logs) == 1 && logs[0].Kind == Energy:
		return scoreEnergy(logs[0])
	case len(byKind) == 2 && len(byKind[NormalSteps]) == 1 && len(byKind[NormalSine]) > 0:
		return scoreNormal(byKind[NormalSteps][0], byKind[NormalSine])
	case len(logs) == 2 && len(byKind[NormalEnergy]) == 2:
		return scoreNormalEnergy(logs)
	}
	return nil, errors.New("the logs are not one whole programme: give the dynamic ramp and the sines, or the static ramp and the linearity test, or the test of energy, or all of either of FCR-N's programmes")
}

func (l Log) validate(capacity unit.Watts) error {
	switch {
	case l.Capacity <= 0:
		return errors.New("the capacity applied for must be above zero")
	case l.Capacity != capacity:
		return fmt.Errorf("the capacity is %d W, but %d W in the first test", l.Capacity, capacity)
	case l.SensorLag < 0:
		return errors.New("a sensor's lag cannot be negative")
	case len(l.Signal.Points) < 2:
		return errors.New("there is no signal")
	case len(l.Response) < int(l.Signal.Length()/Step):
		return fmt.Errorf("the log covers %v of the signal's %v", time.Duration(len(l.Response))*Step, l.Signal.Length())
	}
	return nil
}

// A trace is a response at each Step, as a part of the capacity.
type trace []float64

func (l Log) trace() trace { return l.parts(l.Response) }

func (l Log) parts(powers []unit.Watts) trace {
	t := make(trace, len(powers))
	for i, w := range powers {
		t[i] = float64(w) / float64(l.Capacity)
	}
	return t
}

// lagged returns the response as it would have been behind a sensor with a first-order lag.
func (t trace) lagged(lag time.Duration) trace {
	weight := 1 - math.Exp(-float64(Step)/float64(lag))
	out := slices.Clone(t)
	for i := 1; i < len(t); i++ {
		out[i] = out[i-1] + weight*((t[i-1]+t[i])/2-out[i-1])
	}
	return out
}

// above returns the response less a level.
func (t trace) above(level float64) trace {
	out := make(trace, len(t))
	for i, v := range t {
		out[i] = v - level
	}
	return out
}

func (t trace) at(when time.Duration) float64 { return t[when/Step] }

// between returns the samples from one time up to, and not including, another.
func (t trace) between(from, until time.Duration) trace {
	return t[from/Step : min(int(until/Step), len(t))]
}

// energy returns the integral, in seconds at full capacity.
func (t trace) energy() float64 {
	var sum float64
	for _, v := range t {
		sum += v
	}
	return sum * Step.Seconds()
}

func (t trace) mean() float64 { return t.energy() / (float64(len(t)) * Step.Seconds()) }

// means returns the mean over every window of the given length.
func (t trace) means(window time.Duration) trace {
	var out trace
	for i, n := 0, int(window/Step); i+n <= len(t); i++ {
		out = append(out, t[i:i+n].mean())
	}
	return out
}

// steepestFall returns the most that the response fell within any window of the given length.
func (t trace) steepestFall(window time.Duration) float64 {
	var steepest float64
	for i := range t {
		steepest = max(steepest, slices.Max(t[max(0, i-int(window/Step)):i+1])-t[i])
	}
	return steepest
}

// A plateau is a time for which a signal stays at one frequency.
type plateau struct {
	frequency   unit.Millihertz
	from, until time.Duration
}

func (p plateau) length() time.Duration { return p.until - p.from }

// plateaus lists a signal's plateaus. It is an error if there are fewer than the shortest lengths given,
// or if one of them is shorter.
func plateaus(s warrant.Signal, shortest ...time.Duration) ([]plateau, error) {
	var list []plateau
	for i, p := range s.Points[1:] {
		if before := s.Points[i]; before.Frequency == p.Frequency && before.At < p.At {
			list = append(list, plateau{p.Frequency, before.At, p.At})
		}
	}
	for i, length := range shortest {
		if i >= len(list) || list[i].length() < length {
			return nil, fmt.Errorf("the signal is not the operators': its level number %d must last at least %v", i+1, length)
		}
	}
	return list, nil
}

// settled returns the steady response on a plateau: the mean of its last 30 s.
func (t trace) settled(p plateau) float64 { return t.between(p.until-30*time.Second, p.until).mean() }

// percent writes a part of the capacity.
func percent(part float64) string { return fmt.Sprintf("%.1f%%", 100*part) }
