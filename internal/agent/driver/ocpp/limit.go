package ocpp

import (
	"math"

	"prearm/protocol/unit"
)

const (
	// leastAmps is the least current at which a car charges (IEC 61851).
	leastAmps = 6
	// An ampere on the busiest phase is between these powers: one phase at a low voltage, and three at a high one.
	leastWattsPerAmp, mostWattsPerAmp = 90, 800
)

// A limit is what a profile lets the car draw, in both of the units that a charger may take. The zero limit is a pause.
type limit struct {
	watts unit.Watts
	amps  float64
}

// limitFor returns the limit that leaves a car with draw, so that one whose draw has outgrown its plan sheds only the
// plan's watts (promise 5). Where no limit is known to do that it pauses the car, which sheds no less (promise 1).
func limitFor(draw unit.Watts, wattsPerAmp float64) limit {
	if wattsPerAmp == 0 || float64(draw) < leastAmps*wattsPerAmp {
		return limit{}
	}
	return limit{draw, math.Floor(10*float64(draw)/wattsPerAmp) / 10} // OCPP allows one decimal
}

// wattsPerAmp returns the power of one ampere of limit, whatever the car's phases; or zero if the sample does not show it.
func (m sample) wattsPerAmp() float64 {
	if ratio := float64(*m.power) / m.amps; *m.power > chargingAbove && leastWattsPerAmp <= ratio && ratio <= mostWattsPerAmp {
		return ratio
	}
	return 0
}

// phases returns how many a car uses, by the power of an ampere. The sum of several currents looks like one phase.
func phases(wattsPerAmp float64, overall bool) (n int, known bool) {
	const volts = 230
	n = min(max(int(math.Round(wattsPerAmp/volts)), 1), 3)
	return n, n > 1 || !overall
}
