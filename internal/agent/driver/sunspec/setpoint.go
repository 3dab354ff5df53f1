package sunspec

import (
	"context"
	"errors"
	"math"
	"time"

	"prearm/internal/agent/driver"
	"prearm/internal/agent/driver/modbus"
	"prearm/internal/agent/driver/setpoint"
	"prearm/protocol/unit"
)

// control is model 704, as far as its scale factors.
type control struct{ points }

func (c control) shown() setpoint.Shown {
	s := setpoint.Shown{Enabled: c.points[ctlWSetEna] == enabled, Timer: modbus.Uint32(c.points[ctlWSetRvrtTms:]), Power: c.points[ctlWSetEna+1 : ctlWSet+2]}
	if remaining := modbus.Uint32(c.points[ctlWSetRvrtRem:]); s.Enabled && remaining != noUint32 && c.points[ctlWSetEnaRvrt] == disabled {
		s.RevertIn = time.Duration(remaining) * time.Second
	}
	return s
}

// settings returns what a command writes over, but for the point that enables it.
func (c control) settings() ([]setpoint.Setting, error) {
	return []setpoint.Setting{
		{At: ctlWSetEna + 1, Words: c.points[ctlWSetEna+1 : ctlWSet+2]},
		{At: ctlWSetEnaRvrt, Words: c.points[ctlWSetEnaRvrt : ctlWSetRvrtTms+2]},
	}, nil
}

// KeepSettingsIn is [setpoint.Settings.KeepIn].
func (v *Inverter) KeepSettingsIn(file string) { v.settings.KeepIn(file) }

func (v *Inverter) putBack(l *layout, s setpoint.Shown) {
	v.settings.PutBack(&v.hold, s, func(s setpoint.Setting) error { return v.link.Write(l.control+s.At, s.Words...) })
}

func (v *Inverter) readControl(l *layout) (control, error) {
	p, err := readPoints(v.link, l.control, ctlWSetSF)
	if err == nil {
		v.hold.Note(control{p}.shown())
	}
	return control{p}, err
}

// Hold makes the inverter draw the given power, until revert has passed. It looks first, and writes over neither
// the owner's cancel nor another's setpoint.
func (v *Inverter) Hold(ctx context.Context, draw unit.Watts, revert time.Duration) error {
	return v.with(func(l *layout) error {
		c, err := v.readControl(l)
		switch {
		case err != nil:
			return err
		case c.scale(ctlWSetSF) == 0:
			return errors.New("the inverter does not implement WSet_SF")
		}
		again := func() (setpoint.Shown, error) {
			c, err := v.readControl(l)
			return c.shown(), err
		}
		seconds, err := v.hold.Begin(c.shown(), again, revert, func() error { return v.Release(ctx) })
		if err != nil {
			return err
		}
		if err := v.settings.Borrow(seconds, c.settings); err != nil {
			return err
		}
		// Write the timer first, so that a crash between the two writes cannot leave a setpoint with
		// no timer.
		if err := v.link.Write(l.control+ctlWSetEnaRvrt, disabled, uint16(seconds>>16), uint16(seconds)); err != nil {
			return err
		}
		set := int32(min(max(math.Round(float64(-draw)/c.scale(ctlWSetSF)), -math.MaxInt32), math.MaxInt32))
		v.hold.NotePower([]uint16{modeWatts, uint16(set >> 16), uint16(set)})
		return v.link.Write(l.control+ctlWSetEna, enabled, modeWatts, uint16(set>>16), uint16(set))
	})
}

// Release hands the inverter back to its own controller, unless another has commanded it.
func (v *Inverter) Release(context.Context) error { return v.release(func(*layout, setpoint.Shown) {}) }

// Recall is Release, and returns the draw and the timer if it found our setpoint in force. That takes a read more.
func (v *Inverter) Recall(context.Context) (found driver.State, err error) {
	err = v.release(func(l *layout, s setpoint.Shown) {
		if ac, err := readPoints(v.link, l.ac, acWSF); err == nil {
			if w, known := draw(ac); known {
				found = driver.State{Draw: w, Held: true, RevertIn: s.RevertIn}
			}
		}
	})
	return found, err
}

// release calls stillHeld first, if our setpoint is in force.
func (v *Inverter) release(stillHeld func(*layout, setpoint.Shown)) error {
	return v.hold.NoteRelease(v.disableIf(func(l *layout, s setpoint.Shown) bool {
		if s.RevertIn > 0 && v.hold.Owns(s) {
			stillHeld(l, s)
		}
		return v.hold.MayEnd(s)
	}))
}

// Reclaim ends a setpoint whose timer is as Hold sets it, unless that was started too late for revert to pass by the given time.
func (v *Inverter) Reclaim(_ context.Context, revert time.Duration, by time.Time) error {
	left := time.Until(by) - revert + setpoint.Length(revert)
	return v.disableIf(func(_ *layout, s setpoint.Shown) bool {
		return s.RevertIn > 0 && s.RevertIn <= left && s.Timer == setpoint.Seconds(revert)
	})
}

// disableIf looks at the control registers, and ends their setpoint if it is ours.
func (v *Inverter) disableIf(ours func(*layout, setpoint.Shown) bool) error {
	return v.with(func(l *layout) error {
		c, err := v.readControl(l)
		if err != nil || !ours(l, c.shown()) {
			return err
		}
		return v.link.Write(l.control+ctlWSetEna, disabled)
	})
}
