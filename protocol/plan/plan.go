// Package plan says what a device has been asked to do, and fixes the frequencies and times that
// devices and nodes must agree on.
package plan

import (
	"fmt"
	"time"

	"prearm/protocol/unit"
)

// A Version orders one device's plans. Every grant has a new one, and zero
// means no plan.
type Version uint64

// A Plan is a curve that a device may start to follow while its lease lasts.
type Plan struct {
	Version Version
	Curve   Curve
	// Lease runs from when the device first sent the request that the plan answers.
	Lease time.Duration
	// Sustain is how long a response must last, if the dip does. The device ends it within ReturnWindow after that.
	Sustain time.Duration
	// Restore says when, after the release, the device hands its equipment back. It is one of the
	// device's own slots, or zero in a plan of no watts.
	Restore Slot
}

// Shape is how a curve rises as frequency falls.
type Shape uint8

const (
	// Step is nothing above its threshold, and everything from there down.
	Step Shape = iota
	// Line is the droop line, from nothing at Trigger to everything at Full.
	Line
)

// A Level is a depth below Trigger: 0 is just under it, and Deepest is Full.
type Level uint8

// Deepest is the last level. Under the usual rules, levels are 10 mHz apart.
const Deepest Level = 30

// Frequency returns the highest frequency that lies at the level's depth, under the usual rules.
func (l Level) Frequency() unit.Millihertz {
	return Rules{}.Frequency(l)
}

// A Curve gives the power owed at each frequency. The zero Curve owes nothing,
// and is the only form in which a curve of no watts is written.
type Curve struct {
	Watts unit.Watts // the share: what is owed at Full
	Shape Shape
	Level Level // where a Step rises; zero for a Line
	Rules Rules `json:",omitzero"`
}

// Sums returns the shape of the product that such curves add up to. Steps below level 0 make a line.
func (c Curve) Sums() Shape {
	if c.Level > 0 {
		return Line
	}
	return c.Shape
}

// Manner returns what a response by the curve does as frequency recovers.
func (c Curve) Manner() Manner {
	if c.Sums() == Step {
		return max(c.Rules.Manner, Latch)
	}
	return c.Rules.Manner
}

// Rests reports whether a response by the curve falls to nothing above its threshold, so that it can end by [RestDwell].
func (c Curve) Rests() bool { return c.Manner() <= Ease }

// WithWatts returns a curve of the same form with another share.
func (c Curve) WithWatts(w unit.Watts) Curve {
	if w <= 0 {
		return Curve{}
	}
	c.Watts = w
	return c
}

// Lasting returns the curve with its rules marked by [Rules.Lasting].
func (c Curve) Lasting(endurance time.Duration) Curve {
	c.Rules = c.Rules.Lasting(endurance)
	return c.WithWatts(c.Watts)
}

// Threshold returns the highest frequency at which the curve owes anything.
func (c Curve) Threshold() unit.Millihertz { return c.Rules.Frequency(c.Level) }

// At returns the power owed at frequency f.
func (c Curve) At(f unit.Millihertz) unit.Watts {
	switch {
	case f > c.Threshold():
		return 0
	case c.Shape == Line && f > c.Rules.Full():
		return c.Watts * unit.Watts(c.Rules.Trigger()-f) / unit.Watts(c.Rules.Trigger()-c.Rules.Full())
	default:
		return c.Watts
	}
}

// Covers reports whether c owes at least as much as another curve at every frequency, under the same rules, and is either of
// the same shape or the static step.
func (c Curve) Covers(other Curve) bool {
	static := c.Shape == Step && c.Level == 0
	return other.Watts == 0 || c.Watts >= other.Watts && c.Rules == other.Rules && (static || c.Shape == other.Shape && c.Level <= other.Level)
}

// Meets reports whether a running response under c gives all that another curve asks for. A timed step gives
// all of its watts whatever frequency does, so it meets a curve of any rules.
func (c Curve) Meets(other Curve) bool {
	return c.Covers(other) || c.Sums() == Step && c.Manner() == Timed && c.Watts >= other.Watts
}

func (c Curve) String() string {
	switch {
	case c.Watts == 0:
		return "no share"
	case c.Shape == Line && c.Rules != Rules{}:
		return fmt.Sprintf("%d W on a line from %v to %v", c.Watts, c.Rules.Trigger(), c.Rules.Full())
	case c.Shape == Line:
		return fmt.Sprintf("%d W on the droop line", c.Watts)
	default:
		return fmt.Sprintf("%d W from %v", c.Watts, c.Threshold())
	}
}
