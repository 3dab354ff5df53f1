package home

import (
	"math"
	"time"

	"prearm/internal/sim/history"
	"prearm/internal/sim/scenario"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// warmUp is how long a measured home has lived before a run. It makes the run's first day a Monday.
const warmUp = 2 * day

// NewMeasured draws a home whose household lives by the fitted figures. Homes with the same
// weather seed have the same days.
func NewMeasured(fleet scenario.Fleet, weather, seed uint64, now history.Time) Home {
	h := Home{at: now, pace: 1}
	d := &h.dice
	d.Seed(seed, 0x686f6d65)
	born := calendar(fleet.StartOfDay().Seconds())
	// No measurements of speed were to be had, so these delays are assumed. docs/simulator.md has the reasons.
	switch h.Kind = drawKind(d, fleet.Mix); h.Kind {
	case checkin.Battery:
		h.Rating = 5000
		h.appliance = newSolarBattery(d, h.Rating, weather, born)
		h.actuator.lag = time.Duration(400*math.Exp(0.6*d.normal())) * time.Millisecond
		h.actuator.resume = h.actuator.lag
	case checkin.WaterHeater:
		h.Rating = d.pick(2000, 3000, 3000)
		h.appliance = &measuredHeater{heater: *newHeater(d, h.Rating), now: born, due: [2]calendar{born, born}}
		h.actuator.lag = d.duration(100, 400)
		h.actuator.resume = h.actuator.lag
	default:
		h.Rating = d.pick(3680, 7360, 7360)
		h.appliance = &measuredCharger{charger: charger{power: h.Rating, plugged: true}, now: born}
		h.actuator.lag = d.duration(300, 5000)
		h.actuator.resume = d.duration(1000, 3000)
	}
	h.probe(drawSensor(d))
	h.drawOptOut()
	const step = 5 * minute
	for range int(warmUp / step) {
		h.live(step, step)
	}
	h.manage(fleet, seed)
	return h
}

// A Sensor is how a home's readings of the frequency differ from the truth, apart from noise.
type Sensor struct {
	// Lag is the time that it takes over one measurement, and so how old a reading is.
	Lag  time.Duration
	Bias unit.Millihertz
}

func drawSensor(d *dice) Sensor {
	// The slowest is a common meter, which measures once a second.
	lags := [...]time.Duration{60, 60, 60, 60, 60, 100, 100, 100, 200, 1000}
	return Sensor{Lag: lags[d.Uint64()%uint64(len(lags))] * time.Millisecond, Bias: unit.Millihertz(math.Round(d.between(-5, 5)))}
}

// probe judges the home as the agent's probe does: with three new readings, power must start within a second. A battery
// that may take longer to follow a line is slow. A home that fails offers nothing, so its sensor is of no account.
func (h *Home) probe(sensor Sensor) {
	const read, allowance = 50 * time.Millisecond, 200 * time.Millisecond
	h.actuation = read + allowance + h.actuator.lag
	if h.Unfit = 3*sensor.Lag+h.actuation > checkin.Prompt; !h.Unfit {
		h.Sensor = sensor
	}
	if !h.Kind.Switched() {
		h.actuation += h.actuator.lag // it may finish obeying one command before it looks at the next
	}
	if full := 3*sensor.Lag + h.actuation; !h.Unfit && full > checkin.Prompt {
		h.FullWithin = full
	}
}

// A solarBattery stores what its house's panels make beyond the load, and covers the load from that.
type solarBattery struct {
	battery
	panelsKW, house float64
	now             calendar
	moment          float64 // the load's score

	weather             dice
	today               int
	sunScore, loadScore float64
}

func newSolarBattery(d *dice, inverter unit.Watts, weather uint64, now calendar) *solarBattery {
	const capacity = 6.4 * kilowattHour
	b := &solarBattery{
		battery:  battery{inverter: inverter, capacity: capacity, reserve: 0.2 * capacity, charge: 0.2 * capacity},
		panelsKW: float64(d.pick(4000, 5000)) / 1000, house: fitted().Load.House.draw(d), now: now, moment: d.normal(),
	}
	b.weather.Seed(weather, 0x73756e)
	b.sunScore, b.loadScore = b.weather.normal(), b.weather.normal()
	return b
}

func (b *solarBattery) surprise(d *dice) float64 {
	f := fitted()
	for ; b.today < b.now.day(); b.today++ {
		f.Sun.Day.step(&b.weather, &b.sunScore, 1)
		f.Load.Day.step(&b.weather, &b.loadScore, 1)
	}
	wait := d.between(5, 15) * minute
	f.Load.Moment.step(d, &b.moment, wait/hour)
	load := f.Load.Watts[b.now.hour()] * b.house * f.Load.Day.value(b.loadScore) * f.Load.Moment.value(b.moment)
	sun := f.Sun.WattsPerKW[b.now.hour()] * b.panelsKW * f.Sun.Day.value(b.sunScore)
	b.load = unit.Watts(load - sun)
	b.now += calendar(wait)
	return wait
}

// A measuredHeater's household draws hot water at the measured rates.
type measuredHeater struct {
	heater
	now calendar
	due [2]calendar // the next draw of each kind
}

func (h *measuredHeater) surprise(d *dice) float64 {
	for kind := range h.due {
		if water := &fitted().Water[kind]; h.due[kind] <= h.now {
			h.drawOff(water.KWh.draw(d) * kilowattHour)
			h.due[kind] = h.now + calendar(water.Draws.wait(d, h.now))
		}
	}
	was := h.now
	h.now = min(h.due[0], h.due[1])
	return float64(h.now - was)
}

// A measuredCharger's car comes and goes at the measured rates, and leaves when its owner said that it would.
type measuredCharger struct {
	charger
	now calendar
}

func (c *measuredCharger) surprise(d *dice) (wait float64) {
	cars := &fitted().Cars
	if c.plugged = !c.plugged; c.plugged {
		quarter := c.now.hour() / 6
		wait = cars.StayHours[quarter].draw(d) * hour
		c.need, c.deadline = cars.KWh[quarter].draw(d)*kilowattHour/float64(c.power), wait
	} else {
		wait = cars.Arrivals.wait(d, c.now)
	}
	c.now += calendar(wait)
	return wait
}
