package balance

import (
	"maps"
	"math"
	"slices"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/storm"
)

const (
	// A node becomes slow if its storms take slowFrom times as long as calm foretold, against the median node's, and
	// that holds up its reports for leastHoldUp. It stays so down to slowUntil, so that noise moves no homes back and forth.
	slowFrom, slowUntil = 1.3, 1.15
	leastHoldUp         = 500 * time.Millisecond
)

// Slowness lists the nodes that were slow in their last storms, and by what factor.
type Slowness map[topology.NodeID]float64

// Of returns a node's factor, from 1 to MaxRatio.
func (s Slowness) Of(n topology.NodeID) float64 { return min(max(s[n], 1), MaxRatio) }

// Slow returns the nodes whose costs in storms are out of line with their costs in calm. They are always a minority.
func (p *Plan) Slow(inCalm, inStorms Costs) Slowness {
	ratios := make(map[topology.NodeID]float64)
	for n, cost := range inStorms {
		if _, member := p.Homes[n]; member && cost > 0 {
			ratios[n] = float64(cost) / float64(inCalm.of(n))
		}
	}
	slow, usual := Slowness{}, median(slices.Collect(maps.Values(ratios)))
	for n, ratio := range ratios {
		factor := ratio / usual
		holdUp := time.Duration(float64(storm.Length(inStorms[n], p.Homes[n], p.Mean)) * (1 - 1/factor))
		if factor >= slowFrom && holdUp >= leastHoldUp || factor >= slowUntil && p.Slowness.Of(n) > 1 {
			slow[n] = math.Round(100*min(factor, MaxRatio)) / 100
		}
	}
	return slow
}

// Slowed returns what the costs of calm come to in a storm.
func (c Costs) Slowed(s Slowness) Costs {
	slowed := make(Costs, len(c))
	for n, cost := range c {
		slowed[n] = time.Duration(float64(cost) * s.Of(n))
	}
	return slowed
}

func (s Slowness) sameNodes(other Slowness) bool {
	return maps.EqualFunc(s, other, func(float64, float64) bool { return true })
}
