// Package setpoint decides whose command an inverter holds.
//
// The registers do not say, and an inverter may clip ours. So nothing else may write an enrolled inverter's
// setpoint, and one that has our timer is ours, whatever its value. See journal/seen-to-work.md.
package setpoint

import (
	"math"
	"slices"
	"time"

	"prearm/internal/agent/belief"
	"prearm/internal/agent/driver"
)

// MaxShowDelay is how long after a write the inverter's registers may still show what came before it.
const MaxShowDelay = 1500 * time.Millisecond

// Shown is what an inverter's registers say of its setpoint.
type Shown struct {
	Enabled bool
	// Timer is the seconds that its revert timer was set to.
	Timer uint32
	// RevertIn is how long until that ends it, or zero if no timer will.
	RevertIn time.Duration
	// Power is the registers that hold its power, or nil if they were not read. It matters only if RevertIn is zero.
	Power []uint16
}

// A Hold is what a driver remembers of its commands.
type Hold struct {
	// timer is the seconds that we gave the last command, and ends is when that may have run out.
	timer uint32
	ends  time.Time
	// shown says that the inverter has shown our setpoint, so one that is then disabled was cancelled by the owner.
	shown bool
	// released is when we last tried to disable it ourselves.
	released time.Time
	// timed says that the inverter has ever shown our timer running.
	timed bool
	// powers are those of our last two commands, and the last that was shown with our timer, which may have been clipped.
	powers [3][]uint16
}

// Timer returns the seconds that the last command was given.
func (h *Hold) Timer() uint32 { return h.timer }

// Running reports whether that command may be in force.
func (h *Hold) Running() bool { return time.Now().Before(h.ends) }

// Owns reports whether a setpoint is ours.
func (h *Hold) Owns(s Shown) bool { return s.Enabled && s.Timer == h.timer && h.timer != 0 }

// anothers reports whether a setpoint is surely not ours. With no timer it could be ours that has lost it, and so must never
// be left (promise 7), unless our timer is known to work and the power is one that we did not ask for.
func (h *Hold) anothers(s Shown) bool {
	asked := s.Power == nil || slices.ContainsFunc(h.powers[:], func(ours []uint16) bool { return slices.Equal(ours, s.Power) })
	return s.Enabled && !h.Owns(s) && (s.RevertIn > 0 || h.timed && !asked)
}

// Replaced reports whether another's has taken the place of ours.
func (h *Hold) Replaced(s Shown) bool { return h.Running() && h.anothers(s) }

// MayEnd reports whether a release is to disable a setpoint. Another's is left.
func (h *Hold) MayEnd(s Shown) bool { return !h.anothers(s) }

// NotePower takes a command's [Shown.Power], before it is written.
func (h *Hold) NotePower(power []uint16) {
	if !slices.Equal(power, h.powers[0]) {
		h.powers[0], h.powers[1] = power, h.powers[0]
	}
}

// Note takes each look at the registers.
func (h *Hold) Note(s Shown) {
	h.shown = h.shown || h.Owns(s) && time.Since(h.released) > MaxShowDelay
	if h.Owns(s) && s.RevertIn > 0 {
		h.timed, h.powers[2] = true, s.Power
	}
}

// Begin comes between a look and a command, and returns the seconds for its timer. It allows no command over the
// owner's cancel, or over another's setpoint. It looks again before it gives up on either.
func (h *Hold) Begin(s Shown, again func() (Shown, error), revert time.Duration, release func() error) (uint32, error) {
	switch s = belief.Confirm(s, h.takenOver, again); {
	case h.Running() && s.Enabled && s.Timer == 0 && !h.anothers(s):
		// Ours may have lost its timer. It must be neither renewed nor left for ever.
		if err := release(); err != nil {
			return 0, err
		}
		return 0, driver.ErrTakenOver
	case h.takenOver(s):
		h.ends = time.Time{}
		return 0, driver.ErrTakenOver
	case !h.Running():
		h.shown = false
	}
	h.timer, h.ends = Seconds(revert), time.Now().Add(Length(revert)) // a write whose answer is lost may be obeyed
	return h.timer, nil
}

func (h *Hold) takenOver(s Shown) bool {
	return s.Enabled && !h.Owns(s) || h.Running() && h.shown && !s.Enabled
}

// NoteRelease takes the result of each try at a release, and returns it.
func (h *Hold) NoteRelease(err error) error {
	h.shown, h.released = false, time.Now()
	if err == nil {
		h.ends = time.Time{}
	}
	return err
}

// Seconds returns the timer for a command. It is at least 1, since zero would mean for ever. Other controllers are
// likeliest to choose a round number, so ours is a second short of one.
func Seconds(revert time.Duration) uint32 {
	seconds := uint32(max(1, math.Ceil(revert.Seconds())))
	if seconds%10 == 0 {
		seconds--
	}
	return seconds
}

// Length is Seconds as a duration.
func Length(revert time.Duration) time.Duration { return time.Duration(Seconds(revert)) * time.Second }
