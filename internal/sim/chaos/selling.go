package chaos

import (
	"math/rand/v2"
	"slices"
	"time"

	"prearm/internal/sim/scenario"
	"prearm/protocol/contract"
)

// WithSelling is WithProducts where frequency rests between the products' levels after the last dip, and then dips again.
// Around that rest, one region is stood down, or comes to sell only a block over a standing share of 0.
func WithSelling(drawn *scenario.Scenario) *scenario.Scenario {
	s := *drawn
	s.Contract.Lease = min(s.Contract.Lease, longestHandOverLease)
	d := drawing{Scenario: WithProducts(&s), rng: rand.New(rand.NewPCG(s.Seed, 0x73656c6c))} // "sell"
	from, calm := d.restAndDipAgain()

	// One region sells FCR-D at first, so that the rest lies in the fleet's band.
	high := d.rng.IntN(len(d.Regions))
	d.Regions[high].Product = new(pick(d.rng, contract.FCRDUp, contract.StaticFCRDUp))
	d.Regions[high].MW = fillable(drawn.Regions[high], *d.Regions[high].Product)

	region, lease, turn := pick(d.rng, d.Regions...), d.Contract.Lease, d.Amendments[1]
	out := scenario.Amendment{At: d.between(time.Second, from+5*time.Second), For: d.between(lease, 2*lease), StandDown: []string{region.Name}}
	d.Amendments = []scenario.Amendment{out}
	// A block starts and ends by the cluster's clock, so it is drawn only where that is right.
	if d.oneIn(2) && !d.Uses(scenario.Clock) {
		nothing := scenario.Amendment{At: out.At, MW: map[string]float64{region.Name: 0}}
		out = scenario.Amendment{At: out.At + lease, For: out.For, MW: map[string]float64{region.Name: region.MW}}
		d.Amendments = []scenario.Amendment{nothing, out}
	}
	turn.At = out.At + out.For + lease + d.between(0, 10*time.Second)
	d.Amendments = append(d.Amendments, turn)
	d.last(max(turn.At+lease, calm+timedAndBack) + recoveryAfterLoans)
	return d.Scenario
}

// restAndDipAgain returns when the rest begins, and when frequency is at last back to nominal.
func (d *drawing) restAndDipAgain() (from, calm time.Duration) {
	points := slices.Clone(d.Frequency.Points)
	last := &points[len(points)-1]
	from, last.Hz = last.At, pick(d.rng, 49.875, 49.875, 49.925, 49.825, 49.775)
	falls, nadir := from+d.between(3*time.Second, 2*d.Contract.Lease), pick(d.rng, 49.6, 49.45)
	rises := falls + d.between(3*time.Second, 6*time.Second)
	calm = rises + 400*time.Millisecond
	d.Frequency.Points = append(points,
		scenario.Point{At: falls, Hz: last.Hz}, scenario.Point{At: falls + time.Second, Hz: nadir},
		scenario.Point{At: rises, Hz: nadir}, scenario.Point{At: calm, Hz: scenario.NominalHz})
	return from, calm
}
