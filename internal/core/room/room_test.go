package room

import (
	"math/rand/v2"
	"slices"
	"testing"

	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// settle lets every holder that is heard give back all that is recalled, until nothing moves. It returns each one's room.
func settle(t *testing.T, group []Region) (usable []unit.Watts) {
	t.Helper()
	for round := 0; Move(group); round++ {
		for _, r := range group {
			for i := range r.Holders {
				if !r.Holders[i].Silent {
					r.Holders[i].Return(0)
				}
			}
		}
		if round > 5 {
			t.Fatalf("it does not come to rest: %+v", group)
		}
	}
	for _, r := range group {
		for _, h := range r.Holders {
			usable = append(usable, h.Usable())
		}
	}
	return usable
}

func TestBlocksSplitsCutsAndDeathsAreOneRule(t *testing.T) {
	group := []Region{{Sold: 1000, Cover: 25, Holders: []Holder{{Can: 3000}}}, {Sold: 2000, Cover: 25, Holders: []Holder{{Can: 6000}}}}
	north, south := &group[0], &group[1]
	for _, step := range []struct {
		what   string
		change func()
		want   []unit.Watts
	}{
		{"the first sale", func() {}, []unit.Watts{1000, 2000}},
		{"a block", func() { north.Sold, south.Sold = 2000, 1000 }, []unit.Watts{2000, 1000}},
		{"a split", func() { south.Holders = append(south.Holders, Holder{Can: 2000}) }, []unit.Watts{2000, 750, 250}},
		{"a wobble", func() { south.Holders[1].Can += 10 }, []unit.Watts{2000, 750, 250}},
		{"a cut", func() { south.Holders[0].Can, south.Holders[1].Can = 0, 0 }, []unit.Watts{2500, 250, 250}},
		{"its end", func() { south.Holders[0].Can, south.Holders[1].Can = 6000, 2000 }, []unit.Watts{2000, 750, 250}},
		{"a silent shard", func() { south.Holders[0].Silent = true }, []unit.Watts{2000, 750, 250}},
		{"proof that its plans have ended", func() { south.Holders[0].Forfeit() }, []unit.Watts{2000, 0, 1000}},
		{"its return", func() { south.Holders[0].Silent = false }, []unit.Watts{2000, 750, 250}},
		{"a fall while it is silent", func() { south.Holders[0].Silent, north.Sold, south.Sold = true, 3000, 0 }, []unit.Watts{2250, 0, 0}},
		{"its return again", func() { south.Holders[0].Silent = false; south.Holders[0].Return(0) }, []unit.Watts{3000, 0, 0}},
	} {
		if step.change(); !slices.Equal(settle(t, group), step.want) {
			t.Fatalf("after %s the shards have %v, not %v", step.what, settle(t, group), step.want)
		}
	}
}

// Promise 5. Plans that are in force only grow while they fit the sales of the day, though any message may be lost, or come late or twice.
func TestPlansNeverGrowBeyondTheSales(t *testing.T) {
	for seed := range uint64(300) {
		dice := rand.New(rand.NewPCG(seed, 1))
		watts := func() unit.Watts { return unit.Watts(dice.IntN(4) * dice.IntN(1000)) }
		group := []Region{{Cover: 25, Holders: make([]Holder, 2)}, {Cover: 100, Holders: make([]Holder, 2)}}
		var shards [4]struct {
			Account
			plans    unit.Watts
			down, up []Account
		}
		// most is the largest limit that may still apply: one that no longer does has been shrunk to.
		var most [3]unit.Watts
		for range 2000 {
			i := dice.IntN(len(shards))
			s, h := &shards[i], &group[i/2].Holders[i%2]
			switch dice.IntN(8) {
			case 0:
				group[i/2].Sold, h.Can, h.Silent = watts(), watts(), dice.IntN(5) == 0
			case 1, 2:
				Move(group)
				s.down = append(s.down, h.Account)
			case 3:
				if n := len(s.down); n > 0 {
					s.Merge(s.down[n-1-dice.IntN(min(n, 4))])
				}
			case 4:
				if n := len(s.up); n > 0 {
					h.Merge(s.up[n-1-dice.IntN(min(n, 4))])
				}
			case 5:
				s.RecallTo(watts())
			default:
				s.plans = max(s.Usable(), s.plans/2) // it fills its room, and older leases run out
				s.Return(s.plans)
				s.up = append(s.up, s.Account)
			}
			held := [...]unit.Watts{group[0].sum(Holder.held), group[1].sum(Holder.held), group[0].sum(Holder.held) + group[1].sum(Holder.held)}
			for k, limit := range [...]unit.Watts{group[0].limit(), group[1].limit(), group[0].Sold + group[1].Sold} {
				if held[k] > max(most[k], limit) {
					t.Fatalf("seed %d: %d W are held under a limit of %d", seed, held[k], limit)
				}
				most[k] = held[k]
			}
			if r := wire.NewReader(s.Append(nil)); s.plans > h.Held() || s.Usable() < 0 || ReadAccount(&r) != s.Account {
				t.Fatalf("seed %d: a shard has plans of %d W under %+v, and its lender counts %+v", seed, s.plans, s.Account, h.Account)
			}
		}
	}
}
