package plan

import (
	"fmt"

	"prearm/protocol/unit"
)

// A Side is the way that frequency moves in the events which a fleet answers. A fleet has one, for good.
//
// Plans, reports and books know only dips, and drawing less. A High fleet sees the world in a mirror, where a rise is
// a dip, and charging harder is drawing less. Frequency and Draw are that mirror, and each is its own inverse. They are
// applied where readings come in and where figures are shown, and nowhere between. See journal/over-frequency.md.
type Side uint8

// The sides.
const (
	Low  Side = iota // frequency falls, and homes draw less
	High             // frequency rises, and batteries draw more
)

// SideOf returns the side of nominal on which a true frequency lies.
func SideOf(f unit.Millihertz) Side {
	if f > NominalNear(f) {
		return High
	}
	return Low
}

// Frequency turns a true frequency into the fleet's, or back. Zero, which stands for none, stays so.
func (s Side) Frequency(f unit.Millihertz) unit.Millihertz {
	if s == Low || f == 0 {
		return f
	}
	return 2*NominalNear(f) - f
}

// Hz returns the true frequency, in hertz, that one of the fleet's stands for.
func (s Side) Hz(f unit.Millihertz) float64 { return s.Frequency(f).Hz() }

// Draw turns a true draw into the fleet's, or back.
func (s Side) Draw(w unit.Watts) unit.Watts {
	if s == Low {
		return w
	}
	return -w
}

// Event returns the word for what frequency does in the side's events.
func (s Side) Event() string { return [...]string{Low: "fall", High: "rise"}[s] }

// String returns "low" or "high".
func (s Side) String() string { return [...]string{Low: "low", High: "high"}[s] }

// MarshalText writes the side's name.
func (s Side) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText reads a side's name. None is Low.
func (s *Side) UnmarshalText(text []byte) error {
	switch string(text) {
	case "", "low":
		*s = Low
	case "high":
		*s = High
	default:
		return fmt.Errorf("unknown side %q: use low, for a fall in frequency, or high", text)
	}
	return nil
}
