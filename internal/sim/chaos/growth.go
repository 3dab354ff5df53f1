package chaos

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"prearm/internal/sim/scenario"
	"prearm/protocol/plan"
)

// DrawGrowth is Draw for a fleet that grows meanwhile. Among the dips and the faults its first region splits, a
// region is added, and homes move on, and back. base needs two regions with power to spare.
func DrawGrowth(base *scenario.Scenario, seed uint64) *scenario.Scenario {
	return drawGrowth(base, seed, false)
}

// DrawEmptying is DrawGrowth where every home leaves the added region before others fill it. It may have its share by then.
func DrawEmptying(base *scenario.Scenario, seed uint64) *scenario.Scenario {
	return drawGrowth(base, seed, true)
}

func drawGrowth(base *scenario.Scenario, seed uint64, empties bool) *scenario.Scenario {
	d := drawing{Scenario: Draw(base, seed), rng: rand.New(rand.NewPCG(seed, 0x67726f77))} // "grow"
	// Liars would hide a region's shortfall as it is filled, and a meddler would undo the new region's share.
	d.Fleet.Hostile = scenario.Hostile{}
	d.Faults = slices.DeleteFunc(d.Faults, func(f scenario.Fault) bool { return f.Do == scenario.Meddle })

	const added = "added"
	first, second := d.Regions[0], d.Regions[1]
	d.Regions = append(slices.Clip(d.Regions), scenario.Region{Name: added})
	d.Cluster.ShardSize = first.Devices
	// Each step takes a second or two to reach its critical moment.
	ahead := func() time.Duration {
		return max(d.moment(pick(d.rng, d.storms()...))-d.between(0, 3*time.Second), 0)
	}
	split := ahead()
	d.Growth = []scenario.Step{
		{At: split, Enroll: map[string]int{first.Name: 1 + first.Devices/20, added: second.Devices / 2}},
		{At: split + d.between(3*time.Second, 8*time.Second), Enroll: map[string]int{first.Name: first.Devices / 2}},
		{At: ahead(), Move: &scenario.Move{From: first.Name, To: second.Name, Devices: 1 + first.Devices/8}},
		{At: max(split, ahead()), Move: &scenario.Move{From: second.Name, To: added, Devices: 1 + second.Devices/8}},
	}
	slices.SortStableFunc(d.Growth, func(a, b scenario.Step) int { return cmp.Compare(a.At, b.At) })
	last := d.Growth[len(d.Growth)-1].At
	if d.oneIn(2) || empties {
		// As many leave as the new region had, so that some homes come back to their first shard.
		had := second.Devices/2 + 1 + second.Devices/8
		d.Growth = append(d.Growth,
			scenario.Step{At: last, Move: &scenario.Move{From: first.Name, To: added, Devices: second.Devices / 2}},
			scenario.Step{At: last, Move: &scenario.Move{From: added, To: second.Name, Devices: had}})
		if empties {
			slices.Reverse(d.Growth[len(d.Growth)-2:])
		}
	}
	sold := max(last+recovery/2, d.Duration-recovery)
	d.Amendments = []scenario.Amendment{{At: sold, MW: map[string]float64{added: second.Share().Percent(40).MW()}}}
	d.last(sold + max(d.Contract.Lease+5*time.Second, recoveryAfterLoans))
	d.allowForMoves(last)
	return d.Scenario
}

// allowForMoves makes the run long enough for every move to end. A home leaves once its load is back, and
// the moves go in turn, for up to a lease each. Only the sustain time ends a faulty sensor's response.
func (d *drawing) allowForMoves(asked time.Duration) {
	for _, dip := range d.storms() {
		asked = max(asked, dip.Release)
	}
	if d.Fleet.Stuck.Share > 0 {
		d.Contract.Sustain = min(d.Contract.Sustain, time.Minute)
		asked += d.Contract.Sustain + recovery
	}
	for _, step := range d.Growth {
		if step.Move != nil {
			asked += d.Contract.Lease
		}
	}
	d.last(asked + plan.ReturnWindow)
}
