package home

import (
	"prearm/device"
	"prearm/internal/sim/history"
	"prearm/protocol/unit"
)

const (
	minute       = 60.0
	hour         = 60 * minute
	day          = 24 * hour
	kilowattHour = 1000 * hour // joules
)

// A battery covers the household's load until it is down to the owner's
// reserve, waits for sun or a cheap hour, and charges until it is full.
type battery struct {
	inverter                  unit.Watts
	capacity, reserve, charge float64    // joules
	load                      unit.Watts // negative if solar panels make more than the household uses
	charging                  bool
}

func newBattery(d *dice, inverter unit.Watts) *battery {
	b := &battery{inverter: inverter, capacity: d.between(4, 10) * kilowattHour, load: 600}
	b.reserve = b.capacity * d.between(0.1, 0.3)
	b.charge = b.reserve
	if d.chance(0.85) {
		b.charge, b.charging = d.between(b.reserve, b.capacity), d.chance(0.4)
	}
	return b
}

func (b *battery) room() float64 { return b.capacity - b.charge }

func (b *battery) wants() unit.Watts {
	switch {
	case b.charging:
		return b.inverter / 2
	case b.load < 0 && b.charge >= b.capacity:
		return 0
	case b.load < 0:
		return min(-b.load, b.inverter)
	case b.charge > b.reserve:
		return -min(b.load, b.inverter)
	default:
		return 0
	}
}

func (b *battery) run(draw unit.Watts, seconds float64) {
	b.charge = min(max(b.charge+float64(draw)*seconds, 0), b.capacity)
	b.charging = b.charging && b.charge < b.capacity
}

func (b *battery) surprise(d *dice) float64 {
	if b.charge <= b.reserve && d.chance(0.07) {
		b.charging = true
	}
	if d.chance(0.2) { // a kettle, an oven, a dryer
		b.load = unit.Watts(d.between(1800, 3500))
		return d.wait(8 * minute)
	}
	b.load = unit.Watts(d.between(300, 1300))
	return d.wait(12 * minute)
}

func (b *battery) least(wait, hold float64) unit.Watts {
	spare := b.charge - b.reserve + float64(min(b.wants(), 0))*wait
	if spare <= 0 {
		return device.OffLimits
	}
	return -unit.Watts(min(spare/hold, float64(b.inverter)))
}

func (b *battery) limits() history.Limits {
	if b.charge <= b.reserve {
		return history.ReserveCharge
	}
	return 0
}

// A heater's thermostat keeps a tank hot, while hot water is drawn from it.
type heater struct {
	element      unit.Watts
	joulesPerK   float64
	temperature  float64 // °C, the mean of the tank
	thermostatOn bool
}

const (
	minTemperature = 42.0
	onBelow        = 54.0
	offAt          = 64.0
	standingLoss   = 70.0 // watts
)

func newHeater(d *dice, element unit.Watts) *heater {
	const joulesPerLitreK = 4186
	return &heater{
		element:      element,
		joulesPerK:   d.between(120, 250) * joulesPerLitreK,
		temperature:  d.between(onBelow, offAt),
		thermostatOn: d.chance(0.25),
	}
}

func (h *heater) wants() unit.Watts {
	if h.thermostatOn {
		return h.element
	}
	return 0
}

func (h *heater) after(draw unit.Watts, seconds float64) float64 {
	return h.temperature + (float64(draw)-standingLoss)*seconds/h.joulesPerK
}

func (h *heater) run(draw unit.Watts, seconds float64) {
	h.temperature = h.after(draw, seconds)
	h.thermostatOn = h.temperature < onBelow || h.thermostatOn && h.temperature < offAt
}

func (h *heater) surprise(d *dice) float64 {
	drawn := d.between(0.05, 0.3) * kilowattHour
	if d.chance(0.2) { // a shower or a bath
		drawn = d.between(1, 2.4) * kilowattHour
	}
	h.drawOff(drawn)
	return d.wait(45 * minute)
}

// drawOff replaces hot water that holds some joules by cold.
func (h *heater) drawOff(joules float64) {
	const mains = 12.0 // °C
	h.temperature = max(h.temperature-joules/h.joulesPerK, mains)
}

func (h *heater) least(wait, hold float64) unit.Watts {
	if !h.thermostatOn || h.after(h.element, wait) >= offAt || h.after(0, wait+hold) <= minTemperature {
		return device.OffLimits
	}
	return 0
}

func (h *heater) limits() history.Limits {
	if h.temperature <= minTemperature {
		return history.MinTemperature
	}
	return 0
}

// A charger fills whatever car is plugged in, which must be full by the time
// that its owner has set. Some owners leave before then.
type charger struct {
	power   unit.Watts
	plugged bool
	// need is the seconds of charging still to do, and deadline the seconds left to do it in.
	need, deadline float64
}

func (c *charger) wants() unit.Watts {
	if c.plugged && c.need > 0 {
		return c.power
	}
	return 0
}

func (c *charger) run(draw unit.Watts, seconds float64) {
	c.deadline -= seconds
	if draw > 0 {
		c.need -= seconds
	}
}

func (c *charger) surprise(d *dice) float64 {
	c.plugged = !c.plugged
	if !c.plugged {
		return d.wait(0.6 * hour)
	}
	c.need = d.between(3, 15) * kilowattHour / float64(c.power)
	c.deadline = c.need + max(d.between(-0.2, 3.5), 0)*hour // a few are in a hurry
	if d.chance(0.2) {
		return d.between(0, c.deadline)
	}
	return c.deadline
}

func (c *charger) least(wait, hold float64) unit.Watts {
	if !c.plugged || c.need <= wait || c.deadline-c.need <= hold {
		return device.OffLimits
	}
	return 0
}

func (c *charger) limits() history.Limits {
	// A second's grace keeps rounding from flipping a car that has no slack.
	if c.wants() > 0 && c.deadline-c.need < 1 {
		return history.Departure
	}
	return 0
}
