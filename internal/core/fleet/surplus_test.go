package fleet

import (
	"slices"
	"testing"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/shard"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// The north's responses hold 100 W of the static that the coast is due. The hills sell it too, and take no part.
func TestALateSwapGetsTheSurplusOfARegionThatTakesNoPart(t *testing.T) {
	g := founded(t)
	c := *g.Config
	c.Topology.Regions = append(slices.Clone(c.Topology.Regions), topology.Region{Name: "hills", Shards: []shard.ID{4}})
	withHills := func(north, coast contract.Product) contract.Contract {
		sold := soldApart(north, 1000, coast, 1000).Standing
		sold.Shares["hills"] = 2000
		return sold.WithProducts(func(region string) contract.Product {
			return map[string]contract.Product{"north": north, "coast": coast, "hills": contract.Static}[region]
		})
	}
	old := withHills(contract.Static, contract.Droop)
	c.Rollout = Rollout{Revision: 1, Due: old, Ordered: old, Limit: old.Shares}.begin(withHills(contract.Droop, contract.Static), g.Time)
	for _, stage := range []struct {
		name                     string
		after                    time.Duration
		left, over, coast, hills unit.Watts
	}{
		{"in good time", old.Lease / 2, 100, 0, 900, 2000},
		{"once it is late", old.Lease, 100, 0, 900, 1934},
		{"until the hills have come down", old.Lease, 100, 66, 900, 1934},
		{"once they have", old.Lease, 100, 0, 966, 1934},
		{"as the responses end", old.Lease, 70, 0, 996, 1934},
		{"once the coast no longer waits", old.Lease, 35, 0, 998, 1967},
		{"as the last of them end", old.Lease, 10, 0, 999, 1990},
		{"once all have, and both are whole", old.Lease, 0, 0, 1000, 2000},
	} {
		summaries := []shard.Summary{0: {Leftovers: stage.left}, 3: {OwnExcess: stage.over}}
		for i := range summaries {
			s := &summaries[i]
			s.Shard, s.Assignment, s.Time = shard.ID(i+1), c.Assignment(shard.ID(i+1)), g.Time.Add(stage.after)
		}
		if step := c.NextStep(summaries); step != nil {
			c.Rollout, _ = c.Rollout.grow(step)
		}
		if got := c.Rollout.Ordered.Shares; got["coast"] != stage.coast || got["hills"] != stage.hills {
			t.Fatalf("%s they are ordered %v", stage.name, got)
		}
	}
}

func TestARegionSparesNoRoomThatItsOwnHomesNeed(t *testing.T) {
	for overhead, want := range map[unit.Watts]unit.Watts{0: 7000, 5250: 2000, 7350: 0, 20_000: 0} {
		if got := mostSurplus(105_000, overhead); got != want {
			t.Errorf("with an overhead of %d W it spares %d W, want %d", overhead, got, want)
		}
	}
}
