package warrant

import (
	"math"
	"time"

	"prearm/protocol/unit"
)

// A Signal is frequency against the time since a test began.
type Signal struct {
	// Points are joined by straight lines. The first is at time zero, and the last ends the test.
	Points []Point
	// Sine is added to those lines.
	Sine Sine
}

// A Point is the frequency at one time.
type Point struct {
	At        time.Duration
	Frequency unit.Millihertz
}

// A Sine is whole periods of a wave that starts at zero, and first rises. The zero Sine adds nothing.
type Sine struct {
	From, Period time.Duration
	Periods      int
	Amplitude    unit.Millihertz
}

// Until returns when the wave ends.
func (s Sine) Until() time.Duration { return s.From + time.Duration(s.Periods)*s.Period }

// Length returns how long the test lasts.
func (s Signal) Length() time.Duration { return s.Points[len(s.Points)-1].At }

// At returns the frequency at a time. Before the first point and after the last, their values hold.
func (s Signal) At(t time.Duration) unit.Millihertz {
	var wave float64
	if s.Sine.From <= t && t < s.Sine.Until() {
		wave = float64(s.Sine.Amplitude) * math.Sin(2*math.Pi*float64(t-s.Sine.From)/float64(s.Sine.Period))
	}
	return unit.Millihertz(math.Round(s.onLines(t) + wave))
}

func (s Signal) onLines(t time.Duration) float64 {
	before := s.Points[0]
	for _, p := range s.Points[1:] {
		if before.At < t && t < p.At {
			return float64(before.Frequency) + float64(p.Frequency-before.Frequency)*float64(t-before.At)/float64(p.At-before.At)
		}
		if p.At <= t {
			before = p
		}
	}
	return float64(before.Frequency)
}
