package sunspec

import (
	"context"
	"errors"
	"math"
	"time"

	"prearm/internal/agent/driver"
	"prearm/internal/agent/driver/modbus"
	"prearm/protocol/unit"
)

// The registers do not say whose setpoint they hold, and an inverter may clip ours. So nothing else may write an
// enrolled inverter's setpoint, and one that has our timer is ours, whatever its value. See journal/seen-to-work.md.

// maxShowDelay is how long after a write the inverter's registers may still show what came before it.
const maxShowDelay = 1500 * time.Millisecond

// A hold is what the driver remembers of its commands.
type hold struct {
	// timer is the seconds that we gave the last command, and ends is when that may have run out.
	timer uint32
	ends  time.Time
	// shown says that the inverter has shown our setpoint, so one that is then disabled was cancelled by the owner.
	shown bool
	// released is when we last tried to disable it ourselves.
	released time.Time
}

func (h *hold) running() bool { return time.Now().Before(h.ends) }

func (h *hold) owns(c control) bool { return c.enabled() && c.timer() == h.timer && h.timer != 0 }

// control is model 704, from its limit to its scale factors.
type control struct{ points }

func (c control) enabled() bool { return c.points[ctlWSetEna] == enabled }

// timer returns the seconds that the revert timer was set to.
func (c control) timer() uint32 { return modbus.Uint32(c.points[ctlWSetRvrtTms:]) }

// revertIn returns how long until a timer ends the setpoint in force, or zero if none will.
func (c control) revertIn() time.Duration {
	remaining := modbus.Uint32(c.points[ctlWSetRvrtRem:])
	if !c.enabled() || remaining == noUint32 || c.points[ctlWSetEnaRvrt] != disabled {
		return 0
	}
	return time.Duration(remaining) * time.Second
}

func (v *Inverter) readControl(l *layout) (control, error) {
	p, err := readPoints(v.link, l.control, ctlWMaxLimPctEna, ctlWSetSF)
	if err == nil && v.hold.owns(control{p}) && time.Since(v.hold.released) > maxShowDelay {
		v.hold.shown = true
	}
	return control{p}, err
}

// Hold makes the inverter draw the given power, until revert has passed. It looks first, and writes over neither
// the owner's cancel nor a setpoint with another timer.
func (v *Inverter) Hold(ctx context.Context, draw unit.Watts, revert time.Duration) error {
	return v.with(func(l *layout) error {
		c, err := v.readControl(l)
		switch {
		case err != nil:
			return err
		case v.hold.running() && c.enabled() && c.timer() == 0:
			// This is another's command, or ours has lost its timer. It must be neither renewed nor left for ever.
			if err := v.Release(ctx); err != nil {
				return err
			}
			return driver.ErrTakenOver
		case c.enabled() && !v.hold.owns(c), v.hold.running() && v.hold.shown && !c.enabled():
			v.hold.ends = time.Time{}
			return driver.ErrTakenOver
		case c.scale(ctlWSetSF) == 0:
			return errors.New("the inverter does not implement WSet_SF")
		case !v.hold.running():
			v.hold.shown = false
		}
		seconds := timerSeconds(revert)
		v.hold.timer, v.hold.ends = seconds, time.Now().Add(timerLength(revert)) // a write whose answer is lost may be obeyed
		// Write the timer first, so that a crash between the two writes cannot leave a setpoint with
		// no timer.
		if err := v.link.Write(l.control+ctlWSetEnaRvrt, disabled, uint16(seconds>>16), uint16(seconds)); err != nil {
			return err
		}
		set := int32(min(max(math.Round(float64(-draw)/c.scale(ctlWSetSF)), -math.MaxInt32), math.MaxInt32))
		return v.link.Write(l.control+ctlWSetEna, enabled, modeWatts, uint16(set>>16), uint16(set))
	})
}

// Release hands the inverter back to its own controller, unless another has commanded it with a timer of its own.
func (v *Inverter) Release(context.Context) error { return v.release(func(*layout, control) {}) }

// Recall is Release, and returns the draw and the timer if it found our setpoint in force. That takes a read more.
func (v *Inverter) Recall(context.Context) (found driver.State, err error) {
	err = v.release(func(l *layout, c control) {
		if ac, err := readPoints(v.link, l.ac, acW, acWSF); err == nil {
			if w, known := draw(ac); known {
				found = driver.State{Draw: w, Held: true, RevertIn: c.revertIn()}
			}
		}
	})
	return found, err
}

// release calls stillHeld first, if our setpoint is in force.
func (v *Inverter) release(stillHeld func(*layout, control)) error {
	err := v.disableIf(func(l *layout, c control) bool {
		timed, ours := c.revertIn() > 0, v.hold.owns(c)
		if timed && ours {
			stillHeld(l, c)
		}
		return !timed || ours
	})
	v.hold.shown, v.hold.released = false, time.Now()
	if err == nil {
		v.hold.ends = time.Time{}
	}
	return err
}

// Reclaim ends a setpoint whose timer is as Hold sets it, unless that was started too late for revert to pass by the given time.
func (v *Inverter) Reclaim(_ context.Context, revert time.Duration, by time.Time) error {
	left := time.Until(by) - revert + timerLength(revert)
	return v.disableIf(func(_ *layout, c control) bool {
		return c.revertIn() > 0 && c.revertIn() <= left && c.timer() == timerSeconds(revert)
	})
}

// disableIf looks at the control registers, and ends their setpoint if it is ours.
func (v *Inverter) disableIf(ours func(*layout, control) bool) error {
	return v.with(func(l *layout) error {
		c, err := v.readControl(l)
		if err != nil || !ours(l, c) {
			return err
		}
		return v.link.Write(l.control+ctlWSetEna, disabled)
	})
}

// timerSeconds is at least 1, since zero would mean for ever. Other controllers are likeliest to choose a round
// number, so ours is a second short of one: nothing else in the registers says whose command they hold.
func timerSeconds(revert time.Duration) uint32 {
	seconds := uint32(max(1, math.Ceil(revert.Seconds())))
	if seconds%10 == 0 {
		seconds--
	}
	return seconds
}

func timerLength(revert time.Duration) time.Duration {
	return time.Duration(timerSeconds(revert)) * time.Second
}
