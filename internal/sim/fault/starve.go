package fault

import (
	"time"

	"prearm/internal/sim/scenario"
)

// stutterInterval is how often a starved node with no cores of its own is paused.
const stutterInterval = 40 * time.Millisecond

// stutterSteps returns steps that pause a fault's nodes for its share of every 40 ms. They stand in
// for Cluster.Crowd, which cannot be used in virtual time, or where the devices share the nodes' cores
// and would be starved too.
func stutterSteps(f scenario.Fault, fault int, end time.Duration) (steps []step) {
	pause := time.Duration(f.Share * float64(stutterInterval))
	for at := f.At; at+pause < min(f.Until(), end); at += stutterInterval {
		steps = append(steps, step{at, pausing, fault}, step{at + pause, resuming, fault})
	}
	return steps
}

// stutter does something to each node that a starve fault has struck.
func (p *Player) stutter(fault int, do func(*victim)) {
	for _, n := range p.struck[fault] {
		v := p.victims[n]
		v.then(func() error {
			do(v)
			return nil
		})
	}
}

// crowd tells the cluster how much of each node's cores the faults in effect take. Where two strike
// one node, the greater counts.
func (p *Player) crowd() {
	shares := make([]float64, len(p.victims))
	for i, nodes := range p.struck {
		if f := p.faults[i]; f.Do == scenario.Starve {
			for _, n := range nodes {
				shares[n] = max(shares[n], f.Share)
			}
		}
	}
	for n, v := range p.victims {
		v.then(func() error { return p.cluster.Crowd(n, shares[n]) })
	}
}
