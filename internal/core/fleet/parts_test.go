package fleet

import (
	"testing"

	"prearm/internal/core/shard"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// divideBy takes every step of the north's division. Its shards have come within their parts, and describe says the rest.
func (g *group) divideBy(describe func(*shard.Summary)) {
	for range 100 {
		d := g.Config.NextDivision(Now{Cluster: g.now}, func(id shard.ID) (shard.Summary, bool) {
			s := shard.Summary{Shard: id, Assignment: g.Config.AssignmentAt(id, Now{Cluster: g.now}), Shrunk: true}
			describe(&s)
			return s, true
		})
		if d == nil {
			return
		}
		g.must(Command{Change: d})
	}
	g.t.Fatalf("the division does not end")
}

func onlyTheSecondOffers(s *shard.Summary) {
	if s.Shard == 2 {
		s.Offered = 500_000
	}
}

// The homes of shard 1 are cut off with their fallbacks, and its part goes to shard 2.
func TestFallbacksThatAPartLeavesBehindAreNotGivenAgain(t *testing.T) {
	for _, percent := range []int{10, 20} {
		g := founded(t)
		sell := func(north unit.Watts) {
			s := soldApart(contract.Static, north, contract.Static, 100)
			s.Standing.Fallback = percent
			g.amend(s)
			g.stepWithout()
		}
		budget := func(id shard.ID) unit.Watts {
			a := g.Config.AssignmentAt(id, Now{Cluster: g.now})
			return a.FallbackBudget()
		}
		sell(200_000)
		kept := budget(1)
		addUp := func(when string) {
			want := g.Config.Rollout.Ordered.Shares["north"].Percent(percent)
			if sum := max(kept, budget(1)) + budget(2); sum > want || sum < want.Percent(99) {
				t.Errorf("%d%%, %s: the fallbacks come to %d W, want %d W", percent, when, sum, want)
			}
		}
		cutOff := func(s *shard.Summary) {
			if onlyTheSecondOffers(s); s.Shard == 1 {
				s.Fallbacks = kept
			} else {
				s.Fallbacks = budget(2)
			}
		}
		if g.divideBy(cutOff); g.Config.Assignment(2).Share < 180_000 {
			t.Fatalf("shard 2 has only %d W", g.Config.Assignment(2).Share)
		}
		addUp("in the cut")
		sell(150_000)
		addUp("under a smaller share")
		kept = budget(1)
		g.divideBy(cutOff)
		addUp("once the homes are back")
	}
}

// Shard 1's homes are cut off, and so are most of shard 2's, whose part does not shrink. It cannot make room for the first's fallbacks.
func TestFallbacksThatAShardCannotGiveUpAreNotGivenAgain(t *testing.T) {
	g := foundedWith(t, 120_001)
	s := soldApart(contract.Static, 300_000, contract.Static, 100)
	s.Standing.Fallback = contract.FallbackPercent
	g.amend(s)
	g.must(Command{Change: &Advance{Shrunk: g.Config.Rollout.Revision}})
	budget := func(id shard.ID) unit.Watts {
		a := g.Config.AssignmentAt(id, Now{Cluster: g.now})
		return a.FallbackBudget()
	}
	for _, kept := range [][]unit.Watts{{budget(1), budget(2).Percent(95), 0}, {0, 0, 0}} {
		held := func(id shard.ID) unit.Watts { return max(kept[id-1], budget(id)) }
		g.divideBy(func(s *shard.Summary) {
			if s.Fallbacks = held(s.Shard); s.Shard > 1 {
				s.Offered = 350_000 * unit.Watts(s.Shard-1)
			}
		})
		if sum := held(1) + held(2) + held(3); sum > 60_000 || sum < 59_400 || g.Config.Assignment(1).Share > 20_000 {
			t.Errorf("with %v W cut off, the fallbacks come to %d W, and shard 1 has %d W", kept, sum, g.Config.Assignment(1).Share)
		}
	}
	if g.Config.Stranded != nil {
		t.Errorf("%v W are still kept back", g.Config.Stranded)
	}
}

// The coast's responses keep a change from ending.
func TestARegionIsDividedWhileAChangeWaitsForAnother(t *testing.T) {
	g := founded(t)
	g.amend(soldApart(contract.Static, 200_000, contract.Static, 40_000))
	g.stepWithout()
	g.amend(soldApart(contract.Droop, 200_000, contract.Static, 20_000))
	g.divideBy(onlyTheSecondOffers)
	first, second := g.Config.Assignment(1).Share, g.Config.Assignment(2).Share
	if !g.Config.Rollout.Shrinking || second < 180_000 || first+second > 200_000 {
		t.Errorf("the north's shards have %d and %d W, and the change waits: %v", first, second, g.Config.Rollout.Shrinking)
	}
}

// Promise 5. Until every shard has relearnt its plans, none knows what it has lent.
func TestNoRegionIsDividedWhileShardsRelearn(t *testing.T) {
	g := founded(t)
	g.amend(soldApart(contract.Static, 200_000, contract.Static, 40_000))
	g.stepWithout()
	g.must(Command{Change: &Loss{Group: 3, Number: 7}})
	if g.divideBy(onlyTheSecondOffers); g.Config.Assignment(2).Share != 100_000 {
		t.Errorf("shard 2 has %d W", g.Config.Assignment(2).Share)
	}
}

// Each step that nobody has filled is 2% of the region's reserve.
func TestADivisionWaitsUntilBatteriesHaveFilledItsLastStep(t *testing.T) {
	for name, c := range map[string]struct{ loads, least, most unit.Watts }{
		"batteries": {0, 100_001, 108_000}, "loads that may never fit": {900_000, 150_000, 200_000},
	} {
		g := founded(t)
		g.amend(soldApart(contract.Static, 200_000, contract.Static, 40_000))
		g.stepWithout()
		g.divideBy(func(s *shard.Summary) {
			if s.Offered, s.Planned = 120_000, min(s.Assignment.Share, 100_000); s.Shard == 2 {
				s.Offered, s.OfferedSwitched = 900_000, c.loads
			}
		})
		if got := g.Config.Assignment(2).Share; got < c.least || got > c.most {
			t.Errorf("with %s, a shard that plans for 100 kW is given %d W", name, got)
		}
	}
}
