package chaos

import (
	"math/rand/v2"
	"slices"
	"time"

	"prearm/internal/sim/scenario"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
)

const (
	// continuousBegins leaves homes the time to hear of the product, and to keep room for it.
	continuousBegins = 90 * time.Second
	// talliesCome is how long after a sale's end homes may take to give up their plans, and to send their tallies.
	talliesCome = 3*time.Minute + 10*time.Second
)

// WithContinuous draws a fleet of shared batteries that sells a continuous product beside FCR-D, on a grid that never rests.
// Its dips and faults are drawn as any others are, and then put off until both are being sold.
func WithContinuous(seed uint64) *scenario.Scenario {
	base, rng := Small(seed), rand.New(rand.NewPCG(seed, 0x6663726e)) // "fcrn"
	base.Name, base.Contract.Product, base.Contract.Lease = "continuous", contract.FCRDUp, pick(rng, 40*time.Second, time.Minute)
	base.Regions = []scenario.Region{{Name: "north", Devices: 70, MW: 0.014}, {Name: "south", Devices: 50, MW: 0.008}}
	base.Fleet.Homes, base.Fleet.Start, base.Fleet.Mix = scenario.Measured, pick(rng, "03:00", "10:58", "13:00", "18:00"), scenario.Mix{Battery: 1}
	base.Fleet.Managed = &scenario.Managed{Spot: 0.5, SelfConsumption: 0.5, Continuous: true, Charge: pick(rng, 0.4, 0.5, 0.6)}
	d := drawing{Scenario: Draw(base, seed), rng: rng}
	d.Amendments, d.Fleet.Unsteady = nil, scenario.Unsteady{}
	dip := d.between(2*continuousBegins, 3*continuousBegins)
	d.putOff(dip)

	first := scenario.ContinuousSale{At: continuousBegins, MW: d.continuousShares()}
	calm := d.Duration + d.Contract.Lease
	d.Continuous = &scenario.Continuous{Product: pick(rng, plan.FCRN, plan.FCRN, plan.FCRN, plan.ContinentalFCR).String()}
	if d.Uses(scenario.Clock) {
		// A sale starts and ends by the cluster's clock, so this one outlasts any error of that, and the run reaches into the next quarter-hour.
		first.For = 30 * 24 * time.Hour
		d.Continuous.Sales = []scenario.ContinuousSale{first}
		d.last(max(calm, plan.Quarter+talliesCome))
	} else {
		edge := d.storms()[0].Crossing + d.between(-5*time.Second, 5*time.Second)
		first.For = edge - first.At
		d.Continuous.Sales = []scenario.ContinuousSale{first, {At: edge, For: calm - edge, MW: d.continuousShares()}}
		d.last(calm + talliesCome)
	}
	if d.oneIn(4) {
		d.Growth = []scenario.Step{{At: d.between(continuousBegins, dip), Move: &scenario.Move{From: "north", To: "south", Devices: 8}}}
	}
	d.sway(dip)
	return d.Scenario
}

func (d *drawing) continuousShares() map[string]float64 {
	shares := map[string]float64{}
	for _, r := range d.Regions {
		shares[r.Name] = float64(r.Devices*pick(d.rng, 150, 300, 500)) / 1e6
	}
	return shares
}

// putOff makes every dip and fault later.
func (d *drawing) putOff(by time.Duration) {
	for i := range d.Frequency.Points {
		d.Frequency.Points[i].At += by
	}
	for i := range d.Faults {
		d.Faults[i].At += by
	}
	d.Duration += by
}

// sway has frequency wander in the normal band before the dips, which begin at a time, and from a little after them.
func (d *drawing) sway(dips time.Duration) {
	wander := func(from, to time.Duration) (points []scenario.Point) {
		points = []scenario.Point{{At: from, Hz: scenario.NominalHz}}
		for t := from + d.between(10*time.Second, 40*time.Second); t < to-10*time.Second; t += d.between(10*time.Second, 40*time.Second) {
			points = append(points, scenario.Point{At: t, Hz: scenario.NominalHz + float64(d.rng.IntN(171)-60)/1000})
		}
		return points
	}
	points := d.Frequency.Points
	d.Frequency.Points = slices.Concat(wander(0, dips), points, wander(points[len(points)-1].At+recovery, d.Duration))
}
