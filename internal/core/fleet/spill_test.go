package fleet

import (
	"testing"

	"prearm/internal/core/shard"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// Both regions had 10,000 W. The coast's shard is in a dip, and says what its responses take.
func TestGrowthLeavesRoomForWhatADipGetsBeyondTheTolerance(t *testing.T) {
	for name, c := range map[string]struct {
		north, coast, excess, spill unit.Watts
		late                        bool
		want, withheld              unit.Watts
	}{
		"with no spill":                       {14_000, 6000, 3000, -100, false, 11_000, 0},
		"with one":                            {14_000, 6000, 3000, 200, false, 10_800, 0},
		"once the coast's ceiling has shrunk": {14_000, 6000, 0, 200, false, 13_800, 0},
		"in full within the lease":            {14_000, 6000, 0, 2000, false, 12_000, 0},
		"then no further than its 97% allows": {14_000, 6000, 0, 2000, true, 13_452, 1454},
		"under a larger earlier contract":     {12_000, 6000, 0, 200, false, 12_000, 0},
	} {
		g := founded(t)
		g.amend(soldApart(contract.Static, 10_000, contract.Static, 10_000))
		g.stepWithout()
		g.amend(soldApart(contract.Static, c.north, contract.Static, c.coast))
		coast := shard.Summary{
			Shard: 3, Assignment: g.Config.Assignment(3), Shrunk: c.excess == 0, Excess: c.excess, Responding: 1, Spill: shard.Spill{Plans: c.spill},
		}
		if coast.Time = g.Config.Rollout.Since; c.late {
			coast.Time = coast.Time.Add(g.Config.Rollout.Due.Lease)
		}
		summaries := []shard.Summary{{Shard: 1, Assignment: g.Config.Assignment(1), Shrunk: true}, {Shard: 2, Assignment: g.Config.Assignment(2), Shrunk: true}, coast}
		g.must(Command{Change: g.Config.NextStep(summaries)})
		if got := g.Config.Rollout.Ordered.Shares["north"]; got != c.want {
			t.Errorf("%s: the north is ordered %d W, want %d W", name, got, c.want)
		}
		if got := g.Config.Assignment(1).Withheld + g.Config.Assignment(2).Withheld; got != c.withheld {
			t.Errorf("%s: the north withholds %d W, want %d W", name, got, c.withheld)
		}
	}
}

// The north turns from 10,000 W to 4,000 W, and its old plans still take 3,000 W more. The coast is to grow from 2,000 W to 4,000 W.
func TestARegionGrowsBesideAnEarlierProductsPlansWithinTheirContract(t *testing.T) {
	for product, want := range map[contract.Product]unit.Watts{contract.Droop: 4000, contract.Static: 2000} {
		g := founded(t)
		g.amend(soldApart(product, 10_000, product, 2000))
		g.stepWithout()
		g.amend(soldApart(contract.Static, 4000, contract.Static, 4000))
		north := shard.Summary{Shard: 1, Assignment: g.Config.Assignment(1), Excess: 3000, OwnExcess: 3000}
		if product == contract.Droop {
			north.OwnExcess, north.Leftovers = 0, 5000
		}
		if _, coast := g.stepWithout(north); coast != want {
			t.Errorf("after %v the coast is ordered %d W, want %d W", product, coast, want)
		}
	}
}
