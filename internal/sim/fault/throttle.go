package fault

import (
	"cmp"

	"prearm/internal/sim/scenario"
)

// throttle gives each node the rate that the faults in effect leave it. Where two strike one node, the
// lower counts. Where none does, the node has its own rate.
func (p *Player) throttle() {
	rates := make([]int, len(p.victims))
	for i, nodes := range p.struck {
		if f := p.faults[i]; f.Do == scenario.Throttle {
			for _, n := range nodes {
				rates[n] = min(cmp.Or(rates[n], f.PacketsPerS), f.PacketsPerS)
			}
		}
	}
	for n, v := range p.victims {
		rate := cmp.Or(rates[n], p.layout.Rate(n))
		v.then(func() error { return p.cluster.SetRate(n, rate) })
	}
}
