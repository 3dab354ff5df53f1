// Package nordic is the Nordic grid operators' prequalification of FCR-D upwards and of FCR-N: the test signals, and
// the rules by which a logged response passes. It knows nothing of plans, devices or the cluster.
package nordic

import (
	"fmt"
	"time"

	"prearm/protocol/unit"
	"prearm/protocol/warrant"
)

// A Kind is one of the operators' sequences.
type Kind string

// The kinds of test.
const (
	// DynamicRamp is for rules 1 to 4.
	DynamicRamp Kind = "dynamic-ramp"
	// Sine is for rules 8 to 10, which take one test at each period.
	Sine Kind = "sine"
	// StaticRamp is for rules 1 to 3, 5 to 7 and 12.
	StaticRamp Kind = "static-ramp"
	// Linearity is for rule 11.
	Linearity Kind = "linearity"
	// Energy is for rule 12 as a limited store must keep it. Homes must play it from their least store.
	Energy Kind = "energy"
	// NormalSteps, NormalSine and NormalEnergy are FCR-N's: for rule 1, rules 8 to 10, and rule 12.
	NormalSteps  Kind = "fcr-n-steps"
	NormalSine   Kind = "fcr-n-sine"
	NormalEnergy Kind = "fcr-n-energy"
)

// Normal reports whether the test is one of FCR-N. Its response is negative above 50 Hz.
func (k Kind) Normal() bool { return k == NormalSteps || k == NormalSine || k == NormalEnergy }

// FromLeastStore reports whether homes must play the test from their least store.
func (k Kind) FromLeastStore() bool { return k == Energy || k == NormalEnergy }

// Line returns the part of the capacity that the test's product asks for at a frequency.
func (k Kind) Line(f unit.Millihertz) float64 {
	if k.Normal() {
		return min(max(float64(nominal-f)/float64(nominal-bandEdge), -1), 1)
	}
	return min(max(float64(bandEdge-f)/float64(bandEdge-full), 0), 1)
}

// A Test is one signal to be played.
type Test struct {
	// Name is unique within a programme, and fit for a file's name.
	Name   string
	Kind   Kind
	Signal warrant.Signal
}

// Step is the time between the samples of a Log: 10 Hz.
const Step = 100 * time.Millisecond

// A Log is what a group of homes did in one test.
type Log struct {
	Test
	// Capacity is what is applied for. It is the same in every log of a programme.
	Capacity unit.Watts
	// Response is the power against the baseline at each Step, from time zero to the signal's end.
	// The signal was made in software, so Response does not include any lag of a frequency sensor.
	Response []unit.Watts
	// SensorLag is the time constant of the sensors that were left out. Zero is [DefaultSensorLag].
	SensorLag time.Duration `json:",omitempty"`
	// Restoring is the power by which charge was brought back, at each Step. Only a test of Energy has it.
	Restoring []unit.Watts `json:",omitempty"`
}

// A Verdict says whether one rule was kept.
type Verdict struct {
	Rule   int
	Name   string // such as "steady state"
	Passed bool
	// Found is what was measured, and Limit what the rule allows, both for people to read.
	Found, Limit string
}

// DynamicProgramme returns the tests of dynamic FCR-D upwards.
func DynamicProgramme() []Test {
	ramp := hold(49_900, 30*time.Second).
		ramp(49_450, 140).until(34900*time.Millisecond).
		ramp(49_900, 90).until(90*time.Second).
		ramp(49_500, fastRamp).until(390*time.Second).
		ramp(49_900, fastRamp).until(690*time.Second).
		ramp(49_000, fastRamp).until(750*time.Second).
		ramp(50_000, fastRamp).until(1050 * time.Second)
	tests := []Test{{Name: "ramp", Kind: DynamicRamp, Signal: warrant.Signal{Points: ramp}}}
	for _, seconds := range []int{10, 15, 25, 40, 50, 60, 70} {
		// The first period lets the response settle, and five steady ones follow.
		sine := warrant.Sine{From: 20 * time.Second, Period: time.Duration(seconds) * time.Second, Periods: 6, Amplitude: 100}
		points := hold(49_900, 5*time.Second).ramp(49_700, fastRamp).until(sine.Until()).ramp(50_000, fastRamp).until(sine.Until() + 10*time.Second)
		tests = append(tests, Test{Name: fmt.Sprintf("sine%d", seconds), Kind: Sine, Signal: warrant.Signal{Points: points, Sine: sine}})
	}
	return tests
}

// StaticProgramme returns the tests of static FCR-D upwards. The ramp test holds 49.5 Hz for the given
// endurance: 15 minutes, or 30 for a limited store.
func StaticProgramme(endurance time.Duration) []Test {
	ramp := hold(49_900, 180*time.Second).ramp(49_500, fastRamp).stay(endurance).ramp(49_900, fastRamp).stay(1200 * time.Second)
	steps := hold(49_900, 120*time.Second)
	for _, f := range []unit.Millihertz{49_800, 49_700, 49_600, 49_500, 49_600, 49_700, 49_800, 49_910} {
		steps = steps.step(f).stay(120 * time.Second)
	}
	return []Test{
		{Name: "linearity", Kind: Linearity, Signal: warrant.Signal{Points: steps}},
		{Name: "ramp", Kind: StaticRamp, Signal: warrant.Signal{Points: ramp}},
	}
}

// EnergyProgramme returns the test of energy management in FCR-D. The operators' durations are the least: the second dip is
// 19 minutes and not 15, since it must go on for five after fading has begun.
func EnergyProgramme() []Test {
	const normal = bandEdge + 10
	steps := hold(normal, 30*time.Second).step(full).stay(10 * time.Minute).step(normal).stay(150 * time.Second).
		step(full).stay(19 * time.Minute).step(normal).stay(15 * time.Minute)
	return []Test{{Name: "energy", Kind: Energy, Signal: warrant.Signal{Points: steps}}}
}

// fastRamp is the usual rate of a test's ramps, in millihertz a second.
const fastRamp = 240

// A sequence is a signal's points, while they are being listed.
type sequence []warrant.Point

func hold(f unit.Millihertz, length time.Duration) sequence {
	return sequence{{Frequency: f}}.stay(length)
}

func (s sequence) last() warrant.Point { return s[len(s)-1] }

func (s sequence) until(t time.Duration) sequence {
	return append(s, warrant.Point{At: t, Frequency: s.last().Frequency})
}

func (s sequence) stay(length time.Duration) sequence { return s.until(s.last().At + length) }

func (s sequence) step(to unit.Millihertz) sequence {
	return append(s, warrant.Point{At: s.last().At, Frequency: to})
}

// ramp goes to a frequency at a rate in millihertz a second.
func (s sequence) ramp(to unit.Millihertz, rate int) sequence {
	length := (time.Duration(to-s.last().Frequency) * time.Second / time.Duration(rate)).Abs()
	return append(s, warrant.Point{At: s.last().At + length.Round(time.Millisecond), Frequency: to})
}
