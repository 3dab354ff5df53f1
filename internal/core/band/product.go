package band

import (
	"time"

	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Accuracy is the least difference of frequency that the Nordic operators ask a sensor to tell. Nearer than that to a
// trigger or a release, a sound home may be on either side of it.
const Accuracy unit.Millihertz = 10

// These margins are how far a working device's readings of a dip can differ from the reference meter's.
const (
	LevelMargin unit.Millihertz = 25
	TimeMargin                  = 400 * time.Millisecond
)

// sensors are the errors of the sound sensors that cross a level last, with the meter, and first. A step begins 1 mHz beyond its trigger.
var sensors = [...]unit.Millihertz{1 - Accuracy, 0, Accuracy}

// A product is all that scoring knows of what is owed at which frequency.
type product struct {
	// What is owed rises in a line from nothing at Trigger to the whole share at Full, which may lie on either side. A step is 1 mHz wide.
	Trigger, Full unit.Millihertz
	// An activation begins at Trigger, and ends once frequency has been back beyond Release for Dwell.
	Release unit.Millihertz
	Dwell   time.Duration
	// Rest, unless zero, ends it sooner: every home's response is over once frequency has been short of Trigger for so long.
	Rest time.Duration
	// Held says that what was once owed stays so until then.
	Held bool
	// Timed is the least time for which an activation lasts.
	Timed time.Duration
	// Endurance is the longest for which an activation is owed, or zero if that is not known.
	Endurance time.Duration
	// Follows says that power must fall with what is owed, until the release. Otherwise it has [plan.ReturnWindow] to do so.
	Follows bool
	// Slower is how much longer than usual a response may take.
	Slower time.Duration
	// Under and Over widen the usual tolerance, in percent of the share.
	Under, Over int
	// Sensor is how much deeper than the meter the homes read frequency.
	Sensor unit.Millihertz
}

// productOf returns a product as it is scored.
func productOf(sold contract.Product) product {
	rules := sold.Rules
	manner := plan.Curve{Shape: sold.Shape, Rules: rules}.Manner()
	under, over := sold.Tolerance()
	p := product{
		Trigger: rules.Trigger(), Full: sold.Full(), Release: rules.Release(), Dwell: plan.ReleaseDwell,
		Held: manner >= plan.Latch, Follows: manner == plan.Follow, Endurance: sold.Endurance,
		Slower: sold.FullWithin() - contract.Static.FullWithin(), Under: under - contract.TolerancePercent, Over: over - contract.TolerancePercent,
	}
	switch manner {
	case plan.Follow:
		p.Rest = plan.RestDwell + plan.RestSpread + TimeMargin
	case plan.Ease:
		p.Rest = plan.RestDwell + plan.RestSpread + TimeMargin + plan.ReturnWindow
	case plan.Latch:
	case plan.Timed:
		p.Timed = sold.Endurance
	}
	return p
}

// runningMost returns, for each tick, the greatest of its watts and those of so many ticks before. With a sign of -1, it is the least.
func runningMost(watts []unit.Watts, ticks int, sign unit.Watts) []unit.Watts {
	most, w := make([]unit.Watts, len(watts)), window{ticks: ticks, sign: sign}
	for i := range watts {
		most[i] = w.add(i, watts[i])
	}
	return most
}

// A window is [runningMost], a tick at a time.
type window struct {
	ticks   int
	sign    unit.Watts
	leaders []leader // the ticks that no later one has passed
}

type leader struct {
	tick  int
	watts unit.Watts
}

func (w *window) add(tick int, watts unit.Watts) unit.Watts {
	for n := len(w.leaders); n > 0 && w.sign*w.leaders[n-1].watts <= w.sign*watts; n-- {
		w.leaders = w.leaders[:n-1]
	}
	if w.leaders = append(w.leaders, leader{tick, watts}); w.leaders[0].tick < tick-w.ticks {
		w.leaders = w.leaders[1:]
	}
	return w.leaders[0].watts
}

// isStep reports whether the whole share is owed from the trigger on.
func (p product) isStep() bool { return p.depth(p.Full) == 1 }

// depth returns how far a frequency is beyond the trigger.
func (p product) depth(f unit.Millihertz) unit.Millihertz {
	if p.Full > p.Trigger {
		return f - p.Trigger
	}
	return p.Trigger - f
}

// depths returns the least, the likeliest and the greatest depth that the homes read at each tick.
func (p product) depths(frequency Doubt) Doubt {
	n := len(frequency.Likely)
	d := Doubt{make([]unit.Millihertz, n), make([]unit.Millihertz, n), make([]unit.Millihertz, n)}
	for i, f := range frequency.Likely {
		a, b := p.depth(frequency.Least[i])+p.Sensor, p.depth(frequency.Most[i])+p.Sensor
		d.Least[i], d.Likely[i], d.Most[i] = min(a, b), p.depth(f)+p.Sensor, max(a, b)
	}
	return d
}

// asks returns what a share owes at a depth that the homes read. Along a line their sensors' errors cancel, unless each holds its deepest reading.
func (p product) asks(depth unit.Millihertz, share unit.Watts) unit.Watts {
	full := p.depth(p.Full)
	if !p.isStep() && (!p.Held || p.Sensor < 0) {
		depth -= p.Sensor
	}
	return share * unit.Watts(min(max(depth, 0), full)) / unit.Watts(full)
}

// owed returns what a share owes at each tick.
func (p product) owed(depths []unit.Millihertz, share unit.Watts) []unit.Watts {
	owed := make([]unit.Watts, len(depths))
	ages := p.ages(depths, 0)
	var calm time.Duration
	for i, depth := range depths {
		owed[i] = p.asks(depth, share)
		if calm = p.calmAfter(calm, depth); p.Held && i > 0 && (calm < p.Dwell || ages[i] > 0 && ages[i] <= p.Timed) {
			owed[i] = max(owed[i], owed[i-1])
		}
	}
	return owed
}

// ages returns for how long an activation has run at each tick, if it had run for so long before the first.
func (p product) ages(depths []unit.Millihertz, age time.Duration) []time.Duration {
	ages := make([]time.Duration, len(depths))
	var calm, rest time.Duration
	for i, depth := range depths {
		if rest += Tick; depth >= 0 {
			rest = 0
		}
		if calm = p.calmAfter(calm, depth); calm > p.Dwell && (age == 0 || age >= p.Timed) || p.Rest > 0 && rest > p.Rest {
			age = 0
		} else if age > 0 || depth >= 0 {
			age += Tick
		}
		ages[i] = age
	}
	return ages
}

// calmAfter returns for how long frequency has been beyond the release, after one more tick.
func (p product) calmAfter(calm time.Duration, depth unit.Millihertz) time.Duration {
	if depth >= p.depth(p.Release) {
		return 0
	}
	return calm + Tick
}

// Owed returns what a share of a product owes at each tick of some frequencies, whatever its endurance.
func Owed(sold contract.Product, share unit.Watts, frequency []unit.Millihertz) []unit.Watts {
	p := productOf(sold)
	return p.owed(p.depths(Doubt{frequency, frequency, frequency}).Likely, share)
}
