package fleet

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"prearm/api/topology"
	"prearm/internal/core/sales"
	"prearm/internal/core/settlement"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// goBack has the group go on from a snapshot, a minute later, in a new epoch.
func (g *group) goBack(snapshot []byte, lost bool) {
	g.t.Helper()
	if err := g.Restore(snapshot); err != nil {
		g.t.Fatalf("%v", err)
	}
	g.now = g.now.Add(time.Minute)
	if lost {
		g.NoteLoss(1)
		g.must(Command{Change: &Loss{Group: topology.Fleet, Number: 1}})
	} else {
		g.must(Command{Change: &Founding{Config: *g.Config.Restored(g.Config.Topology)}})
	}
}

func TestNoEventGetsTheNumberOfOneThatWasForgotten(t *testing.T) {
	g := founded(t)
	backup := g.Snapshot()
	var forgotten []settlement.EventID
	for i, lost := range []bool{false, false, true, false} {
		g.post(dipAt(time.Duration(i+1) * time.Minute))
		for _, id := range forgotten {
			g.refuses(Command{Change: &Exclude{Event: id, Device: 7, Reason: "as in the old audit log"}}, "has forgotten it")
		}
		forgotten = append(forgotten, g.Meter.Events[0].ID)
		g.goBack(backup, lost)
	}
}

// The same backup is gone back to three times, and each time the same reports are settled.
func TestNoRevisionGetsTheNameOfOneThatWasForgotten(t *testing.T) {
	g := founded(t)
	g.post(dipAt(time.Minute))
	backup := g.Snapshot()
	names := map[string]bool{}
	for _, lost := range []bool{false, false, true, false} {
		r := g.cut(1, 5)
		r.Made, r.Epoch = g.now, g.Config.Epoch
		g.must(Command{Change: &Revise{Revision: *r}})
		made := g.Statements[1][0]
		if names[made.Name()] || made.Number != 1 {
			t.Errorf("revision %d is named %s, after %v", made.Number, made.Name(), names)
		}
		names[made.Name()] = true
		g.goBack(backup, lost)
	}
}

func TestTwoBackupsThatAreRestoredAtTheSameAgeShareNoEventNumber(t *testing.T) {
	g := founded(t)
	older := g.Snapshot()
	g.now = g.now.Add(time.Minute)
	g.must(Command{Change: &TrustWall{Trust: true}})
	newer := g.Snapshot()
	g.goBack(older, false)
	g.post(dipAt(time.Minute))
	forgotten := g.Meter.LastID
	g.goBack(newer, false)
	g.post(dipAt(2 * time.Minute))
	if g.Meter.LastID == forgotten {
		t.Errorf("two dips are event %d", forgotten)
	}
}

func TestACommandThatIsRefusedAfterALossHidesNoForgottenTime(t *testing.T) {
	g := founded(t)
	g.doAt(time.Minute, Command{Change: &TrustWall{Trust: true}})
	g.NoteLoss(1)
	g.now = zero.Add(40 * time.Minute)
	if g.Apply(g.entry(Command{Clocks: Clocks{Clock: 1, At: unit.Instant(40 * time.Minute)}, Change: &Measure{Samples: dipAt(time.Minute)}})) == nil {
		t.Fatal("a post was taken before the new epoch")
	}
	if err := g.Restore(g.Snapshot()); err != nil {
		t.Fatal(err)
	}
	g.doAt(40*time.Minute, Command{Change: &Loss{Group: topology.Fleet, Number: 1}})
	g.doAt(41*time.Minute, Command{Change: &Amend{Schedule: g.Config.Schedule}})
	g.doAt(70*time.Minute, Command{Change: &TrustWall{Trust: false}})
	g.doAt(70*time.Minute, Command{Change: &TrustWall{Trust: true}})
	g.doAt(80*time.Minute, Command{Change: &Founding{Config: *g.Config.Restored(g.Config.Topology)}})
	got := g.Periods(settlement.Span{From: zero.Add(30 * time.Minute), To: zero.Add(time.Hour)})
	if got[0].Source != sales.Assumed || got[1].Source != "" {
		t.Errorf("the half hours are %+v", got)
	}
}

func TestTheContractAfterALossIsOnlyAssumedUntilAnotherIsSetInItsPlace(t *testing.T) {
	for first, want := range map[unit.Watts]sales.Source{700: sales.Assumed, 1000: ""} {
		g := founded(t)
		g.doAt(time.Minute, Command{Change: &TrustWall{Trust: true}})
		g.doAt(2*time.Minute, selling(1000))
		g.NoteLoss(1)
		g.doAt(20*time.Minute, Command{Change: &Loss{Group: topology.Fleet, Number: 1}})
		g.doAt(40*time.Minute, selling(first))
		got := g.Periods(settlement.Span{From: zero.Add(30 * time.Minute), To: zero.Add(time.Hour)})
		if got[0].Source != want || got[1].Source != "" {
			t.Errorf("with %d W set after the loss, the half hours are %+v", first, got)
		}
	}
}

func TestOnlySettingTheStandingContractEndsTheDoubtAboutIt(t *testing.T) {
	g := founded(t)
	g.doAt(time.Minute, Command{Change: &TrustWall{Trust: true}})
	g.doAt(2*time.Minute, selling(1000))
	g.doAt(20*time.Minute, Command{Change: &Founding{Config: *g.Config.Restored(g.Config.Topology)}})
	booked := g.Config.Schedule
	booked.Blocks = []contract.Block{{From: zero.Add(24 * time.Hour), To: zero.Add(25 * time.Hour), Shares: map[string]unit.Watts{"north": 2000}}}
	for step, c := range []Command{
		{Change: &Ordering{Note: "the log goes on"}}, {Change: &Amend{Schedule: booked}}, {Change: &Amend{Schedule: booked, Booking: true}}, selling(700),
	} {
		g.doAt([]time.Duration{21, 22, 23, 70}[step]*time.Minute, c)
		if got := g.Periods(settlement.Span{From: zero.Add(30 * time.Minute), To: zero.Add(time.Hour)})[0]; got.Source != sales.Assumed {
			t.Errorf("after step %d, a half hour since the restore is %+v", step, got)
		}
	}
}

func TestSettingTheSameContractEndsTheDoubtThoughARegionWasAddedAndABlockHasEnded(t *testing.T) {
	g := founded(t)
	g.doAt(time.Minute, Command{Change: &TrustWall{Trust: true}})
	booked := g.Config.Schedule
	booked.Blocks = []contract.Block{{From: zero.Add(10 * time.Minute), To: zero.Add(15 * time.Minute), Shares: map[string]unit.Watts{"north": 2000}}}
	g.doAt(2*time.Minute, Command{Change: &Amend{Schedule: booked}})
	g.doAt(20*time.Minute, Command{Change: &Founding{Config: *g.Config.Restored(g.Config.Topology)}})
	g.doAt(21*time.Minute, Command{Change: &Extension{Regions: []string{"hill"}}})
	g.doAt(22*time.Minute, Command{Change: &Amend{Schedule: contract.Schedule{Standing: g.Config.Schedule.Standing}}})
	if got := g.Periods(settlement.Span{From: zero.Add(30 * time.Minute), To: zero.Add(time.Hour)})[0]; got.Source != "" {
		t.Errorf("a later half hour is %+v", got)
	}
}

func TestTheContractBetweenTwoLossesIsOnlyAssumedIfAnotherIsThenSet(t *testing.T) {
	g := founded(t)
	g.doAt(time.Minute, Command{Change: &TrustWall{Trust: true}})
	g.doAt(2*time.Minute, selling(1000))
	g.NoteLoss(1)
	g.doAt(20*time.Minute, Command{Change: &Loss{Group: topology.Fleet, Number: 1}})
	g.doAt(70*time.Minute, Command{Change: &Ordering{Note: "the log goes on"}})
	g.NoteLoss(2)
	g.doAt(80*time.Minute, Command{Change: &Loss{Group: topology.Fleet, Number: 2}})
	g.doAt(100*time.Minute, selling(700))
	if got := g.Periods(settlement.Span{From: zero.Add(30 * time.Minute), To: zero.Add(time.Hour)}); got[0].Source != sales.Assumed {
		t.Errorf("the half hours are %+v", got)
	}
}

// Contracts are set, backups are made, and the group goes back to any of those, in any order. Each step has a half hour.
// The operator follows the guide: after going back she sets the contract again, though perhaps only after going back once more.
func TestNoShareIsStatedAsKnownUnlessItWasSold(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g, share := founded(t), unit.Watts(1000)
		g.doAt(time.Second, Command{Change: &TrustWall{Trust: true}})
		g.doAt(2*time.Second, selling(share))
		backups, behind, truth := [][]byte{g.Snapshot()}, false, []unit.Watts{}
		rest := g.Config.Schedule.Standing.Total() - share
		for step := range 12 {
			at := time.Duration(step)*30*time.Minute + time.Minute
			switch do := rapid.SampledFrom([]string{"sell", "back up", "restore", "lose", "declare"}).Draw(t, "step"); do {
			case "sell":
				if behind {
					g.doAt(at, selling(share))
				}
				share, behind = rapid.SampledFrom([]unit.Watts{700, 1000}).Draw(t, "share"), false
				g.doAt(at+time.Second, selling(share))
			case "back up":
				g.doAt(at, Command{Change: &Ordering{Note: "made a backup"}})
				backups = append(backups, g.Snapshot())
			case "declare":
				from := zero.Add(at - time.Minute)
				g.doAt(at, Command{Change: &Declare{Declaration: Declaration{From: from, To: from.Add(2 * time.Hour), Share: share + rest}}})
			default:
				if err := g.Restore(backups[rapid.IntRange(0, len(backups)-1).Draw(t, "backup")]); err != nil {
					t.Fatal(err)
				}
				c := Command{Change: &Founding{Config: *g.Config.Restored(g.Config.Topology)}}
				if behind = true; do == "lose" {
					g.NoteLoss(uint64(zero.Add(at)))
					c.Change = &Loss{Group: topology.Fleet, Number: uint64(zero.Add(at))}
				}
				g.doAt(at, c)
			}
			truth = append(truth, share+rest)
		}
		g.doAt(6*time.Hour+time.Minute, selling(share))
		for i, p := range g.Periods(settlement.Span{From: zero.Add(30 * time.Minute), To: zero.Add(6 * time.Hour)}) {
			if p.Share != truth[i] && p.Source != sales.Assumed {
				t.Fatalf("%d W were sold, and half hour %d is %+v", truth[i], i+1, p)
			}
		}
	})
}

// The block runs from 00:30 to 02:00. The same standing contract is set at 00:21, and the blocks are changed at 01:10.
func TestARunningBlockThatIsChangedAfterAGapIsOnlyAssumedUntilThen(t *testing.T) {
	block := func(share unit.Watts, to time.Duration) []contract.Block {
		return []contract.Block{{From: zero.Add(30 * time.Minute), To: zero.Add(to), Shares: map[string]unit.Watts{"north": share}}}
	}
	whole := block(2000, 2*time.Hour)
	for name, c := range map[string]struct {
		kept, early, late []contract.Block
		want              sales.Source
	}{
		"booked again":    {late: whole, want: sales.Assumed},
		"dropped again":   {kept: whole, early: whole, want: sales.Assumed},
		"corrected again": {kept: whole, early: whole, late: block(3000, 2*time.Hour), want: sales.Assumed},
		"booked again, in pieces": {late: []contract.Block{{
			From: zero.Add(time.Hour), To: whole[0].To, Shares: whole[0].Shares, PieceOf: map[string]contract.Period{"north": whole[0].Period()},
		}}, want: sales.Assumed},
		"kept":                       {kept: whole, early: whole, late: whole},
		"ended sooner":               {kept: whole, early: whole, late: block(2000, 100*time.Minute)},
		"booked in time and dropped": {early: whole},
	} {
		for _, gap := range []string{"restore", "loss", "none"} {
			g := founded(t)
			g.doAt(time.Minute, Command{Change: &TrustWall{Trust: true}})
			amend := func(minute time.Duration, blocks []contract.Block, booking bool) {
				g.doAt(minute*time.Minute, Command{Change: &Amend{Schedule: contract.Schedule{Standing: g.Config.Schedule.Standing, Blocks: blocks}, Booking: booking}})
			}
			amend(2, c.kept, true)
			want := c.want
			switch gap {
			case "restore":
				g.doAt(20*time.Minute, Command{Change: &Founding{Config: *g.Config.Restored(g.Config.Topology)}})
			case "loss":
				g.NoteLoss(1)
				g.doAt(20*time.Minute, Command{Change: &Loss{Group: topology.Fleet, Number: 1}})
			default:
				want = ""
			}
			amend(21, c.kept, false)
			amend(22, c.early, true)
			amend(70, c.late, true)
			for minute, want := range map[time.Duration]sales.Source{29: "", 30: want, 69: want, 71: ""} {
				if got := g.sold().At(zero.Add(minute * time.Minute)).Source; got != want {
					t.Errorf("%s, after %s: minute %d is %q, want %q", name, gap, minute, got, want)
				}
			}
		}
	}
}

func TestABlockThatHasEndedBeforeItIsBookedAgainIsOnlyAssumed(t *testing.T) {
	blocks := []contract.Block{{From: zero.Add(30 * time.Minute), To: zero.Add(time.Hour), Shares: map[string]unit.Watts{"north": 2000}}}
	for want, kept := range map[sales.Source][]contract.Block{sales.Assumed: nil, "": blocks} {
		g := founded(t)
		standing := contract.Schedule{Standing: g.Config.Schedule.Standing}
		g.doAt(time.Minute, Command{Change: &TrustWall{Trust: true}})
		g.doAt(2*time.Minute, Command{Change: &Amend{Schedule: contract.Schedule{Standing: standing.Standing, Blocks: kept}}})
		g.doAt(20*time.Minute, Command{Change: &Founding{Config: *g.Config.Restored(g.Config.Topology)}})
		g.doAt(100*time.Minute, Command{Change: &Amend{Schedule: standing}})
		for _, at := range []time.Duration{101 * time.Minute, 102 * time.Minute} {
			g.doAt(at, Command{Change: &Amend{Schedule: standing, Booking: true, Ended: blocks}})
		}
		got := g.Periods(settlement.Span{From: zero.Add(30 * time.Minute), To: zero.Add(time.Hour)})
		if got[0].Source != want || got[1].Source != "" || len(g.Sales.Rebooked) > 1 {
			t.Errorf("with %v in the backup, the half hours are %+v", kept, got)
		}
	}
}

// There are restores at 00:10 and 01:00, and the second goes back to 00:50. Between them a block is booked from 00:30, and at 01:10 another takes its place.
func TestChangingABlockPutsNoTimeInDoubtThatTheLogVouchesFor(t *testing.T) {
	block := func(share unit.Watts, from time.Duration) []contract.Block {
		return []contract.Block{{From: zero.Add(from * time.Minute), To: zero.Add(2 * time.Hour), Shares: map[string]unit.Watts{"north": share}}}
	}
	for name, c := range map[string]struct {
		late []contract.Block
		// doubted is the first of the minutes 25, 45 and 65 that is only assumed.
		doubted time.Duration
	}{
		"dropped":                    {nil, 65},
		"cut into":                   {block(3000, 55), 65},
		"the same, from later":       {block(2000, 40), 65},
		"the same, from earlier":     {block(2000, 20), 25},
		"another, from its own past": {block(3000, 40), 45},
	} {
		g := founded(t)
		amend := func(minute time.Duration, blocks []contract.Block, booking bool) {
			g.doAt(minute*time.Minute, Command{Change: &Amend{Schedule: contract.Schedule{Standing: g.Config.Schedule.Standing, Blocks: blocks}, Booking: booking}})
		}
		g.doAt(time.Minute, Command{Change: &TrustWall{Trust: true}})
		g.doAt(10*time.Minute, Command{Change: &Founding{Config: *g.Config.Restored(g.Config.Topology)}})
		amend(11, nil, false)
		amend(12, block(2000, 30), true)
		g.doAt(50*time.Minute, Command{Change: &Ordering{Note: "made a backup"}})
		g.doAt(60*time.Minute, Command{Change: &Founding{Config: *g.Config.Restored(g.Config.Topology)}})
		amend(61, block(2000, 30), false)
		amend(70, c.late, true)
		for _, minute := range []time.Duration{25, 45, 65} {
			if got := g.sold().At(zero.Add(minute * time.Minute)).Source; (got == sales.Assumed) != (minute >= c.doubted) {
				t.Errorf("%s: minute %d is %q", name, minute, got)
			}
		}
	}
}
