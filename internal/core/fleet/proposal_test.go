package fleet

import (
	"strings"
	"testing"
	"time"

	"prearm/internal/core/directive"
	"prearm/internal/core/shard"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

func (g *group) asked(id shard.ID, after time.Duration) directive.Assignment {
	return g.Config.AssignmentAt(id, Now{Cluster: g.now.Add(after)})
}

func TestAProposalLowersSharesButRaisesAndSellsNothing(t *testing.T) {
	g := founded(t)
	before := g.asked(1, 0)
	next := contract.Schedule{Standing: sold(contract.Droop, 600, 500), Blocks: []contract.Block{
		{From: zero.Add(time.Hour), To: zero.Add(2 * time.Hour), Products: everywhere(contract.Droop), Shares: map[string]unit.Watts{"north": 200}},
	}}
	next.Standing.Covers = map[string]int{"north": 5, "coast": 100}
	g.must(Command{Change: &Propose{Schedule: next}})
	if a := g.asked(1, 0); !a.Later(before) || a.Share != 300 || a.Cover != 5 || a.Terms.Product != contract.Droop {
		t.Errorf("the north is asked for %+v", a)
	}
	if a := g.asked(3, 0); a.Share != 100 || a.Cover != contract.DefaultCover {
		t.Errorf("the coast is asked for %+v", a)
	}
	if a := g.asked(1, time.Hour); a.Share != 100 {
		t.Errorf("a shard that hears no more has %d W in the proposed block", a.Share)
	}
	if a := g.Config.AssignmentAt(1, Now{}); a.Share != 300 {
		t.Errorf("a shard that does not know the time has %d W", a.Share)
	}
	if len(g.Sales.Ledger.Entries) != 1 || g.Config.Schedule.Standing.Total() != 1101 {
		t.Errorf("the proposal is recorded: %+v", g.Sales.Ledger.Entries)
	}
	g.refuses(Command{Change: &Propose{Schedule: contract.Schedule{Standing: sold(contract.Static, 700, 100)}}}, "another change")

	g.must(Command{Change: &Amend{Schedule: next, IfVersion: g.Config.Version}})
	g.must(Command{Change: &Retract{Schedule: next}}) // too late
	if g.Config.Proposal != nil || len(g.Sales.Ledger.Entries) != 2 || g.asked(1, 0).Share != 300 {
		t.Errorf("once it is recorded, the sales are %+v, and the north is asked for %+v", g.Sales.Ledger.Entries, g.asked(1, 0))
	}
}

func TestSharesComeBackWhenAProposalIsGivenUp(t *testing.T) {
	for _, product := range []contract.Product{contract.Static, contract.Droop} {
		next := contract.Schedule{Standing: sold(product, 600, 100)}
		for name, end := range map[string]struct {
			after time.Duration
			Command
		}{
			"retracted":                   {0, Command{Change: &Retract{Schedule: next}}},
			"lapsed":                      {maxProposalAge, Command{Change: &Advance{}}},
			"made by a clock set forward": {-time.Hour, Command{Change: &Advance{}}},
			"overtaken":                   {0, Command{Change: &Amend{Schedule: contract.Schedule{Standing: sold(contract.Static, 1001, 100)}}}},
		} {
			g := founded(t)
			g.must(Command{Change: &Propose{Schedule: next}})
			g.must(Command{Change: &Advance{}})
			held, version := g.asked(1, 0), g.Config.Version
			g.now = g.now.Add(end.after)
			g.must(end.Command)
			if a := g.asked(1, 0); held.Share != 300 || !a.Later(held) || a.Share != 501 || a.Terms.Product != contract.Static {
				t.Errorf("%v, %s: the north held %d W, and is then asked for %+v", product, name, held.Share, a)
			}
			if changing := g.Config.Rollout.Shrinking; changing != (product == contract.Droop) || !strings.Contains(g.LastAudit.Action, "gave up") {
				t.Errorf("%v, %s: changing is %v, and the audit log ends with %q", product, name, changing, g.LastAudit.Action)
			}
			g.refuses(Command{Change: &Amend{Schedule: next, IfVersion: version}}, "changed meanwhile")
		}
	}
}

func TestAProposalInABackupIsHeldUntilTheContractIsSetAgain(t *testing.T) {
	g := founded(t)
	g.must(Command{Change: &Propose{Schedule: contract.Schedule{Standing: sold(contract.Static, 600, 100)}}})
	g.must(Command{Change: &Founding{Config: *g.Config.Restored(g.Config.Topology)}})
	next := &contract.Schedule{Standing: sold(contract.Static, 800, 100)}
	for i, step := range []struct {
		Command
		want unit.Watts
	}{
		{Command{Change: &Advance{}}, 300}, {Command{Change: &Propose{Schedule: *next}}, 400}, {Command{Change: &Retract{Schedule: *next}}, 400}, {Command{Change: &Amend{Schedule: *next}}, 400},
	} {
		g.now = g.now.Add(time.Hour)
		if g.must(step.Command); g.asked(1, 0).Share != step.want {
			t.Errorf("after step %d a shard of the north has %d W, want %d W", i+1, g.asked(1, 0).Share, step.want)
		}
	}
	if g.Config.Proposal != nil {
		t.Error("the contract is set, and is still proposed")
	}
}

// A shard that has turned for a proposal says nothing of the recorded product's shape.
func TestNoShareGrowsOnTheWordOfShardsThatHaveTurnedForAProposal(t *testing.T) {
	g := founded(t)
	g.must(Command{Change: &Amend{Schedule: contract.Schedule{Standing: sold(contract.Static, 600, 500)}}})
	g.must(Command{Change: &Propose{Schedule: contract.Schedule{Standing: sold(contract.Droop, 600, 500)}}})
	var summaries []shard.Summary
	for _, id := range g.Config.Topology.Shards() {
		summaries = append(summaries, shard.Summary{Shard: id, Assignment: g.asked(id, 0), Shrunk: true})
	}
	if step := g.Config.NextStep(summaries); step != nil {
		t.Errorf("the next step is %+v", step)
	}
}

func TestOnlyABlockThatCutsIntoLongPlansIsRefused(t *testing.T) {
	const oldLease, lease = 2 * time.Minute, 20 * time.Second
	for name, x := range map[string]struct {
		after   time.Duration
		product contract.Product
		north   unit.Watts
		refused bool
	}{
		"smaller":           {oldLease - lease - time.Second, contract.Static, 600, true},
		"begun":             {-time.Minute, contract.Static, 600, true},
		"droop":             {time.Minute, contract.Droop, 1001, true},
		"smaller, but late": {oldLease - lease, contract.Static, 600, false},
		"larger":            {time.Minute, contract.Static, 2000, false},
	} {
		next := contract.Schedule{Standing: sold(contract.Static, 1001, 100), Blocks: []contract.Block{
			{From: zero.Add(x.after), To: zero.Add(time.Hour), Products: everywhere(x.product), Shares: map[string]unit.Watts{"north": x.north}},
		}}
		next.Standing.Terms = contract.NewTerms(contract.Static, lease, next.Standing.Sustain)
		for _, c := range []Command{{Change: &Propose{Schedule: next}}, {Change: &Amend{Schedule: next}}} {
			g := founded(t)
			if refusal := g.Apply(g.entry(c)); (refusal != nil) != x.refused {
				t.Errorf("%s: the answer is %v", name, refusal)
			}
		}
	}
}

func TestAStandDownConfirmsNoRestoredContract(t *testing.T) {
	g := founded(t)
	g.must(Command{Change: &Propose{Schedule: contract.Schedule{Standing: sold(contract.Static, 600, 100)}}})
	g.must(Command{Change: &Founding{Config: *g.Config.Restored(g.Config.Topology)}})
	for _, want := range []unit.Watts{0, 300} {
		g.must(Command{Change: &Arming{[]string{"north"}, want > 0}})
		g.must(Command{Change: &Advance{Shrunk: g.Config.Rollout.Revision}})
		if got := g.asked(1, 0).Share; got != want || !g.Sales.Unconfirmed {
			t.Errorf("a shard of the north has %d W, want %d W; the contract is unconfirmed: %v", got, want, g.Sales.Unconfirmed)
		}
	}
}

// Promise 5. A home that is cut off holds its long plan, whatever has been sold since.
func TestABlockIsJudgedByTheLongPlansThatAreOut(t *testing.T) {
	north := func(from, to time.Duration, product contract.Product, share unit.Watts) contract.Block {
		return contract.Block{From: zero.Add(from), To: zero.Add(to), Products: everywhere(product), Shares: map[string]unit.Watts{"north": share}}
	}
	const soon, late = 30 * time.Second, 110 * time.Second
	running := func(to time.Duration) contract.Block { return north(-time.Hour, to, contract.Static, 1001) }
	for name, c := range map[string]struct {
		blocks  []contract.Block
		refusal string
	}{
		"less, though over the standing share": {[]contract.Block{running(soon), north(soon, time.Hour, contract.Static, 50)}, "begin it at"},
		"less at once":                         {[]contract.Block{north(-time.Hour, time.Hour, contract.Static, 50)}, "begin it at"},
		"a lesser product":                     {[]contract.Block{running(soon), north(soon, time.Hour, contract.Droop, 1001)}, "begin it at"},
		"an earlier end":                       {[]contract.Block{running(soon)}, "end it at"},
		"less, once they have ended":           {[]contract.Block{running(late), north(late, time.Hour, contract.Static, 50)}, ""},
		"more":                                 {[]contract.Block{running(soon), north(soon, time.Hour, contract.Static, 2000)}, ""},
		"the standing contract at once":        {nil, ""},
	} {
		t.Run(name, func(t *testing.T) {
			g, standing := founded(t), sold(contract.Static, 0, 0)
			set := func(blocks ...contract.Block) Command {
				return Command{Change: &Amend{Schedule: contract.Schedule{Standing: standing, Blocks: blocks}}}
			}
			g.must(set(running(time.Hour)))
			standing.Terms = contract.NewTerms(contract.Static, 12*time.Second, standing.Sustain)
			g.must(set(running(time.Hour)))
			if c.refusal != "" {
				g.refuses(set(c.blocks...), c.refusal)
				return
			}
			g.must(set(c.blocks...))
			g.refuses(set(north(soon, time.Hour, contract.Static, 50)), "begin it at")
		})
	}
}

func TestOnlyAChangeOfTheScheduleOvertakesAnAmendment(t *testing.T) {
	smaller, larger := contract.Schedule{Standing: sold(contract.Static, 600, 100)}, contract.Schedule{Standing: sold(contract.Static, 1200, 100)}
	g := founded(t)
	// other makes a change that the schedule does not depend on, and returns the version before it.
	other := func() uint64 {
		g.Config = g.Config.next()
		return g.Config.Version - 1
	}
	first := other()
	g.must(Command{Change: &NoBlock{IfVersion: first}})
	g.refuses(Command{Change: &Amend{Schedule: smaller, IfVersion: first}}, "changed meanwhile") // no shard holds it
	g.must(Command{Change: &Propose{Schedule: smaller, IfVersion: first}})
	g.refuses(Command{Change: &Amend{Schedule: larger, IfVersion: first}}, "changed meanwhile")
	proposed := other()
	g.must(Command{Change: &Amend{Schedule: smaller, IfVersion: proposed}})
	for _, stale := range []Change{&Amend{Schedule: larger, IfVersion: proposed}, &Propose{Schedule: larger, IfVersion: proposed}, &NoBlock{IfVersion: proposed}} {
		g.refuses(Command{Change: stale}, "changed meanwhile")
	}
	g.must(Command{Change: &Amend{Schedule: larger, IfVersion: other()}})

	backedUp := other()
	g.must(Command{Change: &Founding{Config: *g.Config.Restored(g.Config.Topology)}})
	g.refuses(Command{Change: &Amend{Schedule: larger, IfVersion: backedUp}}, "changed meanwhile")
}
