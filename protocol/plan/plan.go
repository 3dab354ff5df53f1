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

// Deepest is the last level. Levels are 10 mHz apart.
const Deepest Level = 30

// Frequency returns the highest frequency that lies at the level's depth.
func (l Level) Frequency() unit.Millihertz {
	if l == 0 {
		return Trigger - 1
	}
	return Trigger - (Trigger-Full)*unit.Millihertz(l)/unit.Millihertz(Deepest)
}

// A Curve gives the power owed at each frequency. The zero Curve owes nothing,
// and is the only form in which a curve of no watts is written.
type Curve struct {
	Watts unit.Watts // the share: what is owed at Full
	Shape Shape
	Level Level // where a Step rises; zero for a Line
}

// WithWatts returns a curve of the same form with another share.
func (c Curve) WithWatts(w unit.Watts) Curve {
	if w <= 0 {
		return Curve{}
	}
	c.Watts = w
	return c
}

// Threshold returns the highest frequency at which the curve owes anything.
func (c Curve) Threshold() unit.Millihertz { return c.Level.Frequency() }

// At returns the power owed at frequency f.
func (c Curve) At(f unit.Millihertz) unit.Watts {
	switch {
	case f > c.Threshold():
		return 0
	case c.Shape == Line && f > Full:
		return c.Watts * unit.Watts(Trigger-f) / unit.Watts(Trigger-Full)
	default:
		return c.Watts
	}
}

// Covers reports whether c owes at least as much as another curve at every frequency, and is either of
// the same shape or the static step.
func (c Curve) Covers(other Curve) bool {
	static := c.Shape == Step && c.Level == 0
	return other.Watts == 0 || c.Watts >= other.Watts && (static || c.Shape == other.Shape && c.Level <= other.Level)
}

func (c Curve) String() string {
	switch {
	case c.Watts == 0:
		return "no share"
	case c.Shape == Line:
		return fmt.Sprintf("%d W on the droop line", c.Watts)
	default:
		return fmt.Sprintf("%d W from %v", c.Watts, c.Threshold())
	}
}
