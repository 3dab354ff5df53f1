package sunspec

import (
	"errors"
	"slices"
)

// ErrUnfit comes with a reading that is sound, of an inverter that could follow no command.
var ErrUnfit = errors.New("the inverter says that it is not running on the grid: it is off, in standby or disconnected, or has a fault")

// A Status is a point by which an inverter says what it is doing. Only the values that are known to be good pass (promise 2).
// Some inverters leave a point at zero, which so counts only once that has shown something else.
type Status struct{ Filled bool }

// Is takes the point's value, and reports whether that is one of the good ones, or says nothing.
func (s *Status) Is(value uint16, good ...uint16) bool {
	if value == noUint16 {
		return true
	}
	s.Filled = s.Filled || value != 0
	return !s.Filled || slices.Contains(good, value)
}

// running judges a reading.
func (v *Inverter) running(ac, store points) bool {
	on, running := v.operating.Is(ac[acSt], operating), v.state.Is(ac[acInvSt], inverterRunning, inverterThrottled)
	v.blankStatus = v.blankStatus && ac[acInvSt] == 0 && ac[acConnSt] == 0
	connection, battery := Status{Filled: !v.blankStatus}, Status{}
	return on && running && connection.Is(ac[acConnSt], connected) && battery.Is(store[storeSta], storeWarning)
}

// ShowsStatus reports whether the inverter is known to say when it is off the grid.
func (v *Inverter) ShowsStatus() bool { return !v.blankStatus }

// ShowsState reports whether it is known to say when it is off.
func (v *Inverter) ShowsState() bool { return v.state.Filled }

// Expect says which of those it has been seen to.
func (v *Inverter) Expect(status, state bool) { v.blankStatus, v.state.Filled = !status, state }
