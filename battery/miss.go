package battery

import (
	"math"

	"prearm/protocol/unit"
)

// A miss is how much more than a command a battery was measured to draw. line is the part of that command which followed a continuous plan.
type miss struct {
	known             bool
	command, line, by unit.Watts
}

// An errorFit splits a battery's misses into an offset, and an error of gain each way. A step of the baseline changes only what
// the gains add, and a dip or the line may leave no reading to show that. It is a Kalman filter, in parts of the rating.
type errorFit struct {
	terms [3]float64
	// doubt is their covariance.
	doubt [3][3]float64
}

// These are standard deviations: of a reading, of each term at first, and of its drift from one reading to the next.
const readingDoubt = 0.002

var (
	firstDoubt = [3]float64{offsetPercent / 100.0, gainPercent / 100.0, gainPercent / 100.0}
	drift      = [3]float64{0.0002, 0.001, 0.001}
)

func (e *errorFit) take(command, by, rating unit.Watts) {
	if e.doubt[0][0] == 0 {
		for i, d := range firstDoubt {
			e.doubt[i][i] = d * d
		}
	}
	whole := float64(max(rating, 1))
	x := [3]float64{1, float64(min(command, 0)) / whole, float64(max(command, 0)) / whole}
	surprise, spread := float64(by)/whole, readingDoubt*readingDoubt
	var with [3]float64
	for i := range x {
		e.doubt[i][i] = min(e.doubt[i][i]+drift[i]*drift[i], max(e.doubt[i][i], firstDoubt[i]*firstDoubt[i]))
	}
	for i := range x {
		for j := range x {
			with[i] += e.doubt[i][j] * x[j]
		}
		surprise, spread = surprise-e.terms[i]*x[i], spread+with[i]*x[i]
	}
	for i := range x {
		e.terms[i] += surprise * with[i] / spread
		for j := range x {
			e.doubt[i][j] -= with[i] * with[j] / spread
		}
	}
}

// carry returns what a measured miss comes to under another command.
func (e *errorFit) carry(m miss, to unit.Watts) unit.Watts {
	const most = (offsetPercent + gainPercent) / 100.0
	gain := func(i int, w unit.Watts) float64 { return min(max(e.terms[i], -most), most) * float64(w) }
	return m.by + unit.Watts(math.Round(gain(1, min(to, 0)-min(m.command, 0))+gain(2, max(to, 0)-max(m.command, 0))))
}
