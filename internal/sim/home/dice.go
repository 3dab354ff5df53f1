package home

import (
	"math"
	"math/rand/v2"
	"time"

	"prearm/protocol/unit"
)

// dice are one home's own random source, so that its behaviour does not depend on which host plays it.
type dice struct{ rand.PCG }

func (d *dice) between(lo, hi float64) float64 {
	return lo + (hi-lo)*float64(d.Uint64()>>11)/(1<<53)
}

func (d *dice) chance(p float64) bool { return d.between(0, 1) < p }

// wait draws an exponentially distributed time with the given mean.
func (d *dice) wait(mean float64) float64 { return -mean * math.Log1p(-d.between(0, 1)) }

// normal draws from the standard normal distribution.
func (d *dice) normal() float64 { return rand.New(&d.PCG).NormFloat64() }

func (d *dice) duration(loMillis, hiMillis float64) time.Duration {
	return time.Duration(d.between(loMillis, hiMillis) * float64(time.Millisecond))
}

func (d *dice) pick(choices ...unit.Watts) unit.Watts {
	return choices[d.Uint64()%uint64(len(choices))]
}
