package fleet

import (
	"testing"

	"prearm/internal/core/shard"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// The north's two shards are stood down, and then have 1,000 W again.
func TestARegionGrowsAtOnceIntoItsOwnResponses(t *testing.T) {
	for name, c := range map[string]struct {
		responses [3]unit.Watts
		want      unit.Watts
	}{
		"they fill its share":           {[3]unit.Watts{500, 500, 0}, 1000},
		"one shard has none":            {[3]unit.Watts{500, 0, 0}, 1000},
		"and the coast is over its own": {[3]unit.Watts{500, 0, 300}, 401},
		"the coast is over its own":     {[3]unit.Watts{500, 500, 300}, 700},
		"by more than the north wants":  {[3]unit.Watts{500, 500, 1200}, 0},
	} {
		for _, coast := range []contract.Product{contract.Static, contract.Droop} {
			g := founded(t)
			g.amend(soldApart(contract.Static, 1000, coast, 500))
			g.stepWithout()
			g.amend(soldApart(contract.Static, 0, coast, 500), soldApart(contract.Static, 1000, coast, 500))
			var summaries []shard.Summary
			for i, watts := range c.responses {
				id := shard.ID(i + 1)
				summaries = append(summaries, shard.Summary{Shard: id, Assignment: g.Config.Assignment(id), Shrunk: watts == 0, Excess: watts, OwnExcess: watts, Outlasting: watts})
			}
			if step := g.Config.NextStep(summaries); step != nil {
				g.must(Command{Change: step})
			}
			if got := g.Config.Rollout.Ordered.Shares["north"]; got != c.want {
				t.Errorf("%s, beside %v: it is ordered %d W, want %d W", name, coast, got, c.want)
			}
		}
	}
}
