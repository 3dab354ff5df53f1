package fleet

import (
	"testing"
	"time"

	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// Each region is sold for 1,000 W. The fleet group misses a block from 1 h to 2 h, and the start of another that follows.
func TestNoShareGoesBackUpWhileAnotherMustShrink(t *testing.T) {
	type shares = map[string]unit.Watts
	lessNorth := contract.Block{Products: everywhere(contract.Static), Shares: shares{"north": 400}}
	lessCoast := contract.Block{Products: everywhere(contract.Static), Shares: shares{"coast": 400}}
	for name, c := range map[string]struct {
		second contract.Block
		gap    time.Duration
		want   contract.Contract
	}{
		"the other region shrinks":            {lessCoast, 0, sold(contract.Static, 400, 400)},
		"the product turns to droop":          {contract.Block{Products: everywhere(contract.Droop)}, 0, sold(contract.Droop, 400, 1000)},
		"the standing contract comes between": {lessCoast, time.Second, sold(contract.Static, 1000, 400)},
		"nothing shrinks":                     {contract.Block{Products: everywhere(contract.Static), Shares: shares{"coast": 1200}}, 0, sold(contract.Static, 1000, 1000)},
	} {
		first, second := lessNorth, c.second
		first.From, first.To = zero.Add(time.Hour), zero.Add(2*time.Hour)
		second.From, second.To = first.To.Add(c.gap), zero.Add(3*time.Hour)
		standing := sold(contract.Static, 1000, 1000)
		for back, command := range map[string]Command{
			"advances":              {Change: &Advance{}},
			"drops the ended block": {Change: &Amend{Schedule: contract.Schedule{Standing: standing, Blocks: []contract.Block{second}}}},
		} {
			g := founded(t)
			g.must(Command{Change: &Amend{Schedule: contract.Schedule{Standing: standing, Blocks: []contract.Block{first, second}}}})
			g.must(Command{Change: &Advance{Shrunk: g.Config.Rollout.Revision}})
			g.now = second.From.Add(time.Second)
			if got := g.Config.At(Now{Cluster: g.now}).Rollout.Ordered; !got.Equal(c.want) {
				t.Errorf("%s: a node by itself orders %+v", name, got)
			}
			g.must(command)
			if got := g.Config.Rollout.Ordered; !got.Equal(c.want) {
				t.Errorf("%s: the fleet group comes back and %s, and orders %+v", name, back, got)
			}
		}
	}
}

// One of the two clocks is wrong by more than the blocks last, and nothing says which.
func TestNoShareGoesBackUpBetweenBlocksWhileTheClocksDisagree(t *testing.T) {
	const wrong = 5 * time.Hour
	for name, ahead := range map[string]struct{ cluster, meter time.Duration }{
		"the cluster is behind": {cluster: -wrong},
		"the cluster is ahead":  {cluster: wrong},
		"the meter is behind":   {meter: -wrong},
		"the meter is ahead":    {meter: wrong},
	} {
		at := func(t unit.UTC) Now { return Now{t.Add(ahead.cluster), t.Add(ahead.meter)} }
		start, turn := zero.Add(10*time.Hour), zero.Add(11*time.Hour)
		standing := sold(contract.Static, 1000, 1000)
		c := Config{
			Rollout: Rollout{Since: at(start).Cluster.Add(-time.Minute), Due: standing, Ordered: standing},
			Schedule: contract.Schedule{Standing: standing, Blocks: []contract.Block{
				{From: start, To: turn, Products: everywhere(contract.Static), Shares: map[string]unit.Watts{"north": 400}},
				{From: turn, To: turn.Add(time.Hour), Products: everywhere(contract.Static), Shares: map[string]unit.Watts{"coast": 400}},
			}},
		}
		if got := c.At(at(turn.Add(time.Second))).Rollout.Ordered; !got.Equal(sold(contract.Static, 400, 400)) {
			t.Errorf("%s: in the second block a node by itself orders %v", name, got.Shares)
		}
		if got := c.At(at(turn.Add(time.Hour))).Rollout.Ordered; !got.Equal(standing) {
			t.Errorf("%s: after the blocks a node by itself orders %v", name, got.Shares)
		}
	}
}

// One clock is right throughout. The other is set, or put right, while the fleet group is away.
func TestNoShareGoesBackUpBetweenBlocksThoughAClockIsSet(t *testing.T) {
	start, turn := zero.Add(10*time.Hour), zero.Add(11*time.Hour)
	clocks := func(t unit.UTC, ahead [2]time.Duration) Now { return NowBy(t.Add(ahead[0]), t.Add(ahead[1])) }
	errors := [][2]time.Duration{{}, {-5 * time.Hour, 0}, {5 * time.Hour, 0}, {0, -5 * time.Hour}, {0, 5 * time.Hour}}
	for _, before := range errors {
		for _, after := range errors {
			standing := sold(contract.Static, 1000, 1000)
			c := Config{
				Rollout: Rollout{Due: standing, Ordered: standing},
				Schedule: contract.Schedule{Standing: standing, Blocks: []contract.Block{
					{From: start, To: turn, Products: everywhere(contract.Static), Shares: map[string]unit.Watts{"north": 400}},
					{From: turn, To: turn.Add(time.Hour), Products: everywhere(contract.Static), Shares: map[string]unit.Watts{"coast": 400}},
				}},
			}
			last := clocks(start.Add(-time.Minute), before)
			c.Rollout = c.begin(last, last.Cluster).finish()
			if got := c.At(clocks(turn.Add(time.Second), after)).Rollout.Ordered; !got.Equal(sold(contract.Static, 400, 400)) {
				t.Errorf("with clocks ahead by %v and then %v, in the second block a node by itself orders %v", before, after, got.Shares)
			}
		}
	}
}

func TestOnlyARegionThatOthersWillWaitForHearsOfABlockAhead(t *testing.T) {
	g := founded(t)
	c, start := *g.Config, zero.Add(10*time.Hour)
	standing, lease := sold(contract.Static, 1000, 1000), g.Config.Rollout.Ordered.Lease
	c.Rollout.Due, c.Rollout.Ordered = standing, standing
	for _, x := range []struct {
		coast       unit.Watts
		ahead       time.Duration
		north, rest unit.UTC
	}{{1600, lease / 2, start, 0}, {1600, 2 * lease, 0, 0}, {1600, -lease, 0, 0}, {1000, lease / 2, 0, 0}} {
		block := contract.Block{From: start, To: start.Add(time.Hour), Shares: map[string]unit.Watts{"north": 400, "coast": x.coast}}
		c.Schedule = contract.Schedule{Standing: standing, Blocks: []contract.Block{block}}
		now := Now{Cluster: start.Add(-x.ahead)}
		if north, coast := c.AssignmentAt(1, now).ShrinksAt, c.AssignmentAt(3, now).ShrinksAt; north != x.north || coast != x.rest {
			t.Errorf("%+v: the north is to shrink at %v, and the coast at %v", x, north, coast)
		}
	}
}
