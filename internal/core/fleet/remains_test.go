package fleet

import (
	"testing"

	"prearm/internal/core/shard"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// The north's static responses of the first contract still run when the third gives the coast 500 W of that product.
func TestResponsesThatOutlastTwoChangesKeepTheirOwnContractsRoom(t *testing.T) {
	static, droop := contract.Static, contract.Droop
	for name, c := range map[string]struct {
		between *contract.Schedule
		each    shard.Summary // of the north's two shards
		want    unit.Watts
	}{
		"it sold another product between": {soldApart(droop, 1000, droop, 500), shard.Summary{Leftovers: 300}, 400},
		"it sold a little static between": {soldApart(static, 100, droop, 500), shard.Summary{Leftovers: 300}, 0},
		"nothing was sold between":        {soldApart(static, 0, droop, 0), shard.Summary{Leftovers: 200, Excess: 200, Outlasting: 200}, 500},
	} {
		g := founded(t)
		g.must(Command{Change: &Amend{Schedule: *soldApart(static, 1000, droop, 500)}})
		g.must(Command{Change: &Advance{Shrunk: g.Config.Rollout.Revision}})
		g.must(Command{Change: &Amend{Schedule: *c.between}})
		g.must(Command{Change: &Amend{Schedule: *soldApart(droop, 500, static, 500)}})
		held := []shard.Summary{c.each, c.each, {}}
		for i := range held {
			held[i].Shard = shard.ID(i + 1)
			held[i].Assignment = g.Config.Assignment(held[i].Shard)
		}
		if step := g.Config.NextStep(held); step != nil {
			g.must(Command{Change: step})
		}
		if got := g.Config.Rollout.Ordered.Shares["coast"]; got != c.want {
			t.Errorf("%s: the coast is ordered %d W, want %d W", name, got, c.want)
		}
	}
}

// If the older responses ended first, the newer would be left with only their own contract's room.
func TestNewerResponsesGetNoRoomFromAnOlderContract(t *testing.T) {
	total := func(watts unit.Watts) contract.Contract { return sold(contract.Static, watts, 0) }
	r := Rollout{Due: total(500), Previous: []contract.Contract{total(600), total(1000)}}
	for old, want := range map[remains]unit.Watts{{300, 1}: 101, {50, 300}: 350, {300, 900}: 500} {
		if got := r.fitEarlier(old, contract.Contract.Total); got != want {
			t.Errorf("%d W of %v fit, want %d W", got, old, want)
		}
	}
}
