// Package grid is the swing equation of one synchronous area: what frequency
// does when a generator trips, with the fleet and without it.
package grid

import (
	"time"

	"prearm/internal/sim/scenario"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A Grid is an area's spinning mass, and its defences other than the fleet.
type Grid struct {
	// Inertia is the energy stored in everything that spins.
	Inertia unit.Joules
	// Damping is how much demand falls for each hertz that frequency does.
	Damping unit.Watts
	// Primary is the governors' response, all of it at 49.5 Hz. It follows the
	// frequency with the time constant PrimaryLag.
	Primary    unit.Watts
	PrimaryLag time.Duration
	// Replacement power starts ReplaceAfter the loss, and ramps up to replace all of it over ReplaceOver.
	ReplaceAfter, ReplaceOver time.Duration
}

// GB returns a grid like Great Britain's at 25 GW of demand. Its replacement
// power comes in seconds where the real one takes minutes, to suit an audience;
// that is after the nadir, and does not move it.
func GB() Grid {
	return Grid{
		Inertia:      200e9,
		Damping:      500 * unit.Megawatt,
		Primary:      1000 * unit.Megawatt,
		PrimaryLag:   5 * time.Second,
		ReplaceAfter: 10 * time.Second,
		ReplaceOver:  6 * time.Second,
	}
}

// A Fleet is a reserve that follows its product's curve after a delay. A
// static one holds on to the end of the trace. The zero Fleet does nothing.
type Fleet struct {
	Product contract.Product
	Watts   unit.Watts
	Delay   time.Duration
}

// A Trip is the frequency from the moment of a loss until it is nominal again.
type Trip struct {
	Trace scenario.Frequency
	Nadir scenario.Point
}

const (
	step      = 10 * time.Millisecond
	traceStep = 100 * time.Millisecond
	// deadband is the fall, in hertz, that governors ignore.
	deadband = 0.015
	// longest ends the trace of a grid that never recovers.
	longest = 10 * time.Minute
)

// Trip works out what follows the sudden loss of some generation.
func (g Grid) Trip(loss unit.Watts, fleet Fleet) Trip {
	trip := Trip{Nadir: scenario.Point{Hz: scenario.NominalHz}}
	curve := plan.Curve{Watts: fleet.Watts}
	if fleet.Product == contract.Droop {
		curve.Shape = plan.Line
	}
	var past []float64
	var primary float64
	var delivered unit.Watts
	for t, hz := time.Duration(0), scenario.NominalHz; ; t += step {
		point := scenario.Point{At: t, Hz: min(hz, scenario.NominalHz)}
		over := t > 0 && hz >= scenario.NominalHz || t == longest
		if t%traceStep == 0 || over {
			trip.Trace.Points = append(trip.Trace.Points, point)
		}
		if hz < trip.Nadir.Hz {
			trip.Nadir = point
		}
		if over {
			return trip
		}

		past = append(past, hz)
		if seen := len(past) - 1 - int(fleet.Delay/step); seen >= 0 && (curve.Shape == plan.Line || delivered == 0) {
			delivered = curve.At(unit.FromHz(past[seen]))
		}
		low := scenario.NominalHz - hz
		asked := float64(g.Primary) * min(max(low-deadband, 0)/((plan.Nominal-plan.Full).Hz()-deadband), 1)
		primary += (asked - primary) * step.Seconds() / g.PrimaryLag.Seconds()
		replaced := float64(loss) * min(max((t-g.ReplaceAfter).Seconds()/g.ReplaceOver.Seconds(), 0), 1)

		surplus := primary + replaced + float64(g.Damping)*low + float64(delivered-loss)
		hz += scenario.NominalHz / (2 * float64(g.Inertia)) * surplus * step.Seconds()
	}
}
