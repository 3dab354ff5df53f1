// Package belief decides how far the readings of any driver are believed. It does no I/O. See journal/believing-readings.md.
//
// A quantity that cannot leap, such as a charge, is held to what it can have become. Anything else may change at
// any moment, so a change that matters is read twice.
package belief

import (
	"fmt"
	"math"
	"time"

	"prearm/internal/agent/driver"
	"prearm/protocol/unit"
)

// powerOnCelsius is what a DS18B20 gives when it has not measured.
const powerOnCelsius = 85

// A tank cools quickly when hot water is drawn.
var tankPace = pace{step: 2, rise: 0.1, fall: 0.5}

// A Screen takes every reading of one piece of equipment.
type Screen struct {
	Rating unit.Watts
	// level is a battery's charge, as a part of its capacity, or a tank's temperature.
	level gauge
	// These say what has been given before, so that its lack is a failure.
	hasCapacity, hasThermometer bool
}

// Take returns what is believed of a reading, which says in Doubt what is not. It fails if nothing is.
func (c *Screen) Take(now time.Time, s driver.State) (driver.State, error) {
	if err := c.check(s); err != nil {
		return driver.State{}, err
	}
	switch {
	case s.Capacity > 0:
		c.takeCharge(now, &s)
	case s.Celsius != nil || c.hasThermometer:
		c.takeCelsius(now, &s)
	}
	return s, nil
}

// check refuses a reading that no such equipment could give. A rating may be set too low, and panels may share an
// inverter, so the bound on power is wide. It is under 32,767 W for most homes.
func (c *Screen) check(s driver.State) error {
	switch most := max(3*c.Rating, 25_000); {
	case s.Draw > most || s.Draw < -most:
		return fmt.Errorf("its power reads %d W, which equipment of %d W cannot reach", s.Side.Draw(s.Draw), c.Rating)
	case s.Capacity <= 0 && c.hasCapacity:
		return fmt.Errorf("its capacity reads %d Wh", s.Capacity/driver.WattHour)
	}
	return nil
}

// charge returns a battery's as a part of its capacity, and how fast that can change: at twice its rating, or in an hour.
func (c *Screen) charge(now time.Time, s driver.State) (point, pace) {
	capacity := float64(s.Capacity)
	perSecond := max(2*float64(c.Rating)/capacity, 1/time.Hour.Seconds())
	return point{float64(s.Stored) / capacity, now}, pace{step: 0.03, rise: perSecond, fall: perSecond}
}

// takeCharge takes a leap to either end of the scale for no reading, as long as the last one bounds the charge.
func (c *Screen) takeCharge(now time.Time, s *driver.State) {
	c.hasCapacity = true
	r, p := c.charge(now, *s)
	last := c.level.believed
	if r.value <= 0 && !last.exists() {
		return // a battery that is starting says so, and that is no reason to doubt its next reading
	}
	charge, known := c.level.blank(now, p)
	if atEnd := r.value <= 0 || r.value >= 1; !atEnd || !known || !c.level.leaps(r, p) {
		var sure bool
		if charge, sure = c.level.take(r, p); sure {
			return
		}
	}
	s.Doubt = fmt.Sprintf("the charge reads %.0f%%, which is in doubt so soon after %.0f%%", 100*r.value, 100*last.value)
	s.Stored = unit.Joules(max(charge.low, 0) * float64(s.Capacity))
	s.Unsure = unit.Joules(min(charge.high, 1)*float64(s.Capacity)) - s.Stored
}

// takeCelsius takes what liquid water cannot be for no reading, and so the power-on value, unless the tank crept up to it.
func (c *Screen) takeCelsius(now time.Time, s *driver.State) {
	c.hasThermometer = true
	r, doubt := point{math.NaN(), now}, "the thermometer gives no temperature"
	if s.Celsius != nil {
		r.value, doubt = *s.Celsius, fmt.Sprintf("the thermometer reads %g °C, which is in doubt: check its wiring", *s.Celsius)
	}
	water, known := c.level.blank(now, tankPace)
	crept := c.level.believed.reaches(r, pace{step: tankPace.step})
	if r.value > 0 && r.value < 100 && (r.value != powerOnCelsius || crept) {
		var sure bool
		if water, sure = c.level.take(r, tankPace); sure {
			return
		}
		known = true
	}
	if s.Celsius, s.Doubt = nil, doubt; known {
		s.Celsius = &water.low
	}
}

// Startles reports whether a reading differs from the last in a way that could end a response, or move a baseline far.
// The caller then reads again. commanded says that the draw and the command are expected to change.
func (c *Screen) Startles(now time.Time, last, s driver.State, commanded bool) bool {
	switch {
	case s.Replaced && s.RevertIn > 0: // only another's command has a timer of its own
		return false
	case s.Capacity > 0 && s.Stored != last.Stored && c.level.leaps(c.charge(now, s)),
		s.Celsius != nil && last.Celsius != nil && *s.Celsius != *last.Celsius && c.level.leaps(point{*s.Celsius, now}, tankPace):
		return true
	case commanded:
	case max(s.Draw-last.Draw, last.Draw-s.Draw) > c.Rating/4, s.Held != last.Held, s.RevertIn == 0 && last.RevertIn > 0:
		return true
	}
	return s.Capacity != last.Capacity || s.Floor > last.Floor || c.fell(last.MaxExport, s.MaxExport)
}

// fell reports whether a limit is lower by over a tenth of the rating.
func (c *Screen) fell(from, to *unit.Watts) bool {
	return to != nil && (from == nil || *to < *from-c.Rating/10)
}

// Confirm returns the first of two readings, unless the second shows that it stood alone.
func Confirm[T any](first T, startles func(T) bool, again func() (T, error)) T {
	if startles(first) {
		if second, err := again(); err == nil && !startles(second) {
			return second
		}
	}
	return first
}
