package regmap

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"prearm/internal/agent/driver"
	"prearm/internal/agent/driver/modbus"
	"prearm/internal/agent/driver/setpoint"
	"prearm/internal/agent/driver/sunspec"
	"prearm/protocol/unit"
)

// A server is equipment that answers Modbus.
type server struct {
	link   sunspec.Registers
	models atomic.Pointer[map[uint16]sunspec.Span]
}

// Close hangs up.
func (s *server) Close() error { return s.link.Close() }

// A Battery is an inverter and its map. It may be one goroutine's sensor and another's equipment at once.
type Battery struct {
	Config
	server
	pace driver.Pace
	hold setpoint.Hold
	// untaken says that we have switched a setpoint on, and the inverter has yet to show our timer.
	untaken bool
	// powered are the writes by which the last command gave its power.
	powered []Write

	limits limits
	fresh  sunspec.Freshness
	// filled are the signs that may be blank, and have been seen not to be. hasHoles says that it refuses to read near registers together.
	filled   []Register
	hasHoles bool
	settings setpoint.Settings
}

// New checks the address, but does not connect.
func New(a modbus.Address, c Config) (*Battery, error) {
	if c.Digest == "" {
		return nil, errors.New("its map has not been loaded")
	}
	link, err := modbus.NewLink(a)
	if err != nil {
		return nil, err
	}
	return &Battery{Config: c, server: server{link: link}}, nil
}

// Frequency waits for the next poll and returns its reading.
func (b *Battery) Frequency(ctx context.Context) (unit.Millihertz, error) {
	if err := b.pace.Wait(ctx); err != nil {
		return 0, err
	}
	return b.Poll()
}

// Poll returns the latest measurement of frequency at once.
func (b *Battery) Poll() (f unit.Millihertz, err error) {
	if b.Map.Hz == nil {
		return 0, errors.New("the battery's map has no hz: give a sensor under frequency")
	}
	err = b.look(func(v *view) error {
		f, err = driver.Frequency(v.read(*b.Map.Hz))
		return err
	})
	return f, err
}

func watts(w float64) unit.Watts { return unit.Watts(math.Round(w)) }

// shown reads the state of the setpoint. Some inverters count their timer down, so one that is under ours is taken for ours.
func (b *Battery) shown(v *view) (s setpoint.Shown) {
	if s.Enabled = v.read(*b.Map.Held) != 0; s.Enabled || b.settings.Lent() {
		s.Timer = uint32(math.Ceil(min(max(v.read(*b.Map.Timer), 0), math.MaxInt32)))
	}
	if s.Enabled {
		s.RevertIn = time.Duration(s.Timer) * time.Second
	}
	if s.Timer > 0 {
		s.Timer = max(s.Timer, b.hold.Timer())
	}
	if s.Enabled && s.Timer == 0 && !b.untaken {
		s.Power = v.words(b.powered)
	}
	if v.err == nil {
		b.hold.Note(s)
		b.untaken = b.untaken && !b.hold.Owns(s) && (s.Enabled || b.hold.Running())
	}
	if b.untaken { // it may have ignored our values, and started again on its old ones: that is ours to end (promise 7)
		s.Timer, s.RevertIn = 0, 0
	}
	return s
}

// Read returns the battery's power, its charge, its limits and the state of its setpoint.
func (b *Battery) Read(context.Context) (s driver.State, err error) {
	var l limits
	err = b.look(func(v *view) error {
		l = b.readLimits(v) // first, since its requests may bring the rest
		draw, shown := v.sum(b.Map.Draw), b.shown(v)
		charge, capacity := v.read(*b.Map.ChargePercent)/100, b.CapacityKWh*1000*float64(driver.WattHour)
		s = driver.State{
			Draw: watts(draw), Held: shown.Enabled, Replaced: b.hold.Replaced(shown), RevertIn: shown.RevertIn,
			Stored: unit.Joules(math.Round(charge * capacity)), Capacity: unit.Joules(capacity),
		}
		if s.Solar = b.Map.DrawHasSolar && l.solar > 0; s.Solar {
			l.charge -= l.solar // what it draws is added to that
		} else {
			s.SharesOutput = watts(l.solar)
		}
		s.Floor = unit.Joules(math.Round(min(l.floorPercent, 100) / 100 * capacity))
		s.MaxExport, s.MaxImport = l.beside(b.panels(v))
		if charge < 0 || charge > 1.01 {
			return fmt.Errorf("the charge reads %.0f%%: check the map against the inverter's manual", 100*charge)
		}
		b.putBack(v, shown)
		return nil
	})
	if err == nil && l.unfit {
		err = sunspec.ErrUnfit
	}
	return s, err
}

// Hold makes the battery draw the given power, until revert has passed.
func (b *Battery) Hold(ctx context.Context, draw unit.Watts, revert time.Duration) error {
	writes := b.Map.Hold
	if draw > 0 {
		writes = b.Map.HoldCharging
	}
	return b.look(func(v *view) error {
		shown := b.shown(v)
		if v.err != nil {
			return v.err
		}
		again := func() (setpoint.Shown, error) {
			second := view{server: &b.server}
			s := b.shown(&second)
			return s, second.err
		}
		seconds, err := b.hold.Begin(shown, again, revert, func() error { return b.Release(ctx) })
		if err != nil {
			return err
		}
		if err := b.settings.Borrow(seconds, func() ([]setpoint.Setting, error) { return b.readSettings(v) }); err != nil {
			return err
		}
		b.untaken = b.untaken || !shown.Enabled
		quantities := map[Quantity]float64{Draw: float64(draw), Timer: float64(seconds)}
		b.powered = slices.DeleteFunc(slices.Clone(writes), func(w Write) bool { return w.Set != Draw })
		var power []uint16
		for _, w := range b.powered {
			words, _ := v.encode(w, quantities) // the write fails in the same way
			power = append(power, words...)
		}
		b.hold.NotePower(power)
		return v.write(writes, quantities)
	})
}

// Release hands the battery back to its own controller, unless another has commanded it.
func (b *Battery) Release(context.Context) error {
	return b.hold.NoteRelease(b.disableIf(func(_ *view, s setpoint.Shown) bool { return b.hold.MayEnd(s) }))
}

// Recall is Release, and returns the draw and the timer if it found our setpoint in force.
func (b *Battery) Recall(context.Context) (found driver.State, err error) {
	err = b.disableIf(func(v *view, s setpoint.Shown) bool {
		if aside := *v; b.hold.Owns(s) { // a draw that cannot be read must not hold up the release
			if draw := aside.sum(b.Map.Draw); aside.err == nil {
				found = driver.State{Draw: watts(draw), Held: true, RevertIn: s.RevertIn}
			}
		}
		return b.hold.MayEnd(s)
	})
	return found, b.hold.NoteRelease(err)
}

// Reclaim ends a setpoint whose timer is no longer than Hold sets it.
func (b *Battery) Reclaim(_ context.Context, revert time.Duration, _ time.Time) error {
	return b.disableIf(func(_ *view, s setpoint.Shown) bool { return s.RevertIn > 0 && s.RevertIn <= setpoint.Length(revert) })
}

func (b *Battery) disableIf(ours func(*view, setpoint.Shown) bool) error {
	return b.look(func(v *view) error {
		if shown := b.shown(v); v.err != nil || !ours(v, shown) {
			return v.err
		}
		return v.write(b.Map.Release, nil)
	})
}
