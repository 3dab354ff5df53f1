package chaos

import (
	"math/rand/v2"
	"time"

	"prearm/internal/sim/scenario"
	"prearm/protocol/contract"
)

// narrowCuts makes half of the regions' cuts lose only one direction, mostly the replies, and a third of them
// strike only some homes. It has its own random source, so it does not change the other draws.
func (d drawing) narrowCuts(dice *rand.Rand) {
	for i := range d.Faults {
		if f := &d.Faults[i]; f.Do == scenario.CutRegion {
			f.Lose = pick(dice, "", "", "", scenario.Replies, scenario.Replies, scenario.Requests)
			f.Share = pick(dice, 0, 0, 0, 0, 0.3, 0.8)
		}
	}
}

// amend changes the contract in the first dip, or just before it, in one schedule of three. Half of those changes are
// blocks. It has its own random source too.
func (d drawing) amend(dice *rand.Rand) {
	d.rng = dice
	storms, lease := d.storms(), d.Contract.Lease
	// A meddling operator sets contracts too, and the checker would not know which one stood.
	if !d.oneIn(3) || len(storms) == 0 || len(d.Amendments) > 0 || d.Uses(scenario.Meddle) {
		return
	}
	a := scenario.Amendment{At: d.between(max(0, storms[0].Crossing-2*time.Second), storms[0].Release), MW: map[string]float64{}}
	for _, r := range d.Regions {
		a.MW[r.Name] = r.Share().Percent(pick(d.rng, 60, 80, 100, 115)).MW()
	}
	if d.oneIn(4) {
		a.Product = new(pick(d.rng, contract.Static, contract.Droop))
	}
	// A block starts and ends by the cluster's clock, so it is drawn only where that is right.
	if d.oneIn(2) && lease <= longestHandOverLease && !d.Uses(scenario.Clock) {
		a.For = d.between(lease, 2*lease)
	}
	d.Amendments = []scenario.Amendment{a}
	d.last(max(a.At+a.For, storms[len(storms)-1].Release) + recoveryAfterLoans)
}
