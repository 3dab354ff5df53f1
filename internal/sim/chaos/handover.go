package chaos

import (
	"math/rand/v2"
	"time"

	"prearm/internal/sim/scenario"
)

const (
	// warmUp is how long the fleet must have seen calm before a silent home's share can move.
	warmUp = 55 * time.Second
	// longestHandOverLease is the longest lease under which a hand-over is drawn. Waiting for longer
	// leases to end would make the run too long.
	longestHandOverLease = 30 * time.Second
)

// handOver stretches the first dip in one schedule of six, so that homes stop and are replaced in it.
// In one of four it cuts regions off so that their leases end around that dip, and heals them before,
// during or after it. It has its own random source, so it does not change the other draws.
func (d drawing) handOver(dice *rand.Rand) {
	d.rng = dice
	if d.oneIn(6) {
		d.postpone(3, d.between(15*time.Second, 45*time.Second))
	}
	lease := d.Contract.Lease
	if !d.oneIn(4) || lease > longestHandOverLease || len(d.Regions) < 2 {
		return
	}
	d.Contract.Cover = pick(d.rng, 0, 25, 100, 100)
	d.postpone(1, warmUp)
	dip := d.storms()[0]
	for _, i := range d.rng.Perm(len(d.Regions))[:1+d.rng.IntN(len(d.Regions)-1)] {
		cut := dip.Crossing - d.between(lease*3/4, lease*5/4)
		healed := d.between(dip.Crossing-2*time.Second, dip.Release+20*time.Second)
		d.Faults = append(d.Faults, scenario.Fault{At: cut, Do: scenario.CutRegion, Region: d.Regions[i].Name, For: new(healed - cut)})
		d.last(max(healed, dip.Release) + recoveryAfterLoans)
	}
}

// postpone moves the frequency's points, from the given one on, later.
func (d drawing) postpone(from int, by time.Duration) {
	for i := range d.Frequency.Points[from:] {
		d.Frequency.Points[from+i].At += by
	}
	d.Duration += by
}
