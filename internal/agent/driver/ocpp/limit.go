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
// A current that names no phase, and looks like one, may be the sum of three.
func (m sample) wattsPerAmp() float64 {
	ratio := float64(*m.power) / m.amps
	if *m.power > chargingAbove && leastWattsPerAmp <= ratio && ratio <= mostWattsPerAmp && (!m.ampsOverall || phases(ratio) > 1) {
		return ratio
	}
	return 0
}

// phases returns how many a car uses, by the power of an ampere.
func phases(wattsPerAmp float64) int {
	const volts = 230
	return min(max(int(math.Round(wattsPerAmp/volts)), 1), 3)
}
