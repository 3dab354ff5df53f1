package fleet

import (
	"slices"
	"testing"
	"time"

	"prearm/internal/core/deposit"
	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
)

// expiry is the command that would follow an export of all that is due.
func (g *group) expiry() Command {
	due := g.Expiring(g.now.Add(-g.Config.Retention.Period))
	cut := deposit.Expiry{Through: uint64(g.now)}
	return Command{Change: &Expire{
		Export: Export{Since: due.Since, Before: due.Before}, Revisions: due.Revisions,
		Shards: map[shard.ID]deposit.Expiry{1: cut, 2: cut, 3: cut},
	}}
}

func TestReportsExpireOnlyAsFarAsAnExportThatIsStillTrue(t *testing.T) {
	const events = eventsPerExport + 4
	g := founded(t)
	g.post(dipping(time.Hour, 8*time.Second).record(0, events*time.Hour, time.Second))
	g.now = zero.Add(2 * day)
	settle := func(id settlement.EventID, revision int) {
		g.must(Command{Change: &Revise{Revision: *g.cut(id, 1, 1, 1)}})
		g.must(Command{Change: g.closing(id, revision)})
	}
	for id := settlement.EventID(1); id < events; id++ {
		settle(id, 1)
	}
	g.refuses(g.expiry(), "not past a retention period")
	g.refuses(Command{Change: &Retain{Period: time.Second}}, "at least")
	g.must(Command{Change: &Retain{Period: 10 * time.Minute}}) // and so is the room that is left before the last event, which is open

	stale := g.expiry()
	g.must(Command{Change: &Reopen{Event: 3}})
	g.refuses(stale, "export again")
	settle(3, 2)
	g.refuses(stale, "export again") // it lacks the second closed revision

	first := g.expiry()
	if first.Change.(*Expire).Revisions != eventsPerExport+1 || !g.Expiring(g.now).Full {
		t.Fatalf("the first export has %d revisions", first.Change.(*Expire).Revisions)
	}
	g.must(first)
	g.must(first)
	g.must(g.expiry())
	if due := g.Expiring(g.now); due.Open != events || due.Before != due.Since || len(g.Exports) != 2 {
		t.Errorf("after the exports %v, what is due is %+v", g.Exports, due)
	}
	g.refuses(Command{Change: &Reopen{Event: 3}}, "can no longer change")
	g.refuses(Command{Change: &Replace{Span: settlement.Span{From: zero, To: g.now}, Reopen: true}}, "can no longer change")
	settle(events, 1)
}

// A backup copies the books first and the fleet config last. After an accepted loss
// too, the fleet config can be newer than the books.
func TestAnExportThatOnlyTheConfigKnowsOfStillHolds(t *testing.T) {
	for name, adopt := range map[string]func(*Config) Command{
		"a restore": func(c *Config) Command { return Command{Change: &Founding{Config: *c.Restored(c.Topology)}} },
		"a loss":    func(c *Config) Command { return Command{Change: &Loss{Number: 1, Config: c}} },
	} {
		t.Run(name, func(t *testing.T) {
			g := founded(t)
			g.post(dipping(time.Hour, 8*time.Second).record(0, time.Hour, time.Second))
			g.must(Command{Change: &Revise{Revision: *g.cut(1, 1, 1, 1)}})
			g.must(Command{Change: g.closing(1, 1)})
			g.must(Command{Change: &Retain{Period: day}})
			books := g.Snapshot()
			g.now = zero.Add(2 * day)
			export := g.expiry()
			export.Change.(*Expire).SHA256 = "first"
			g.must(export)

			config := g.Config
			if err := g.Restore(books); err != nil {
				t.Fatal(err)
			}
			g.must(adopt(config))
			g.refuses(Command{Change: &Reopen{Event: 1}}, "can no longer change")
			g.now = zero.Add(3 * day)
			g.must(g.expiry())
			if len(g.Exports) != 2 || g.Exports[0] != export.Change.(*Expire).Export {
				t.Errorf("the exports are %+v", g.Exports)
			}
		})
	}
}

// A revision that can still be closed must stay readable, however far back it had to read.
func TestAnExportKeepsWhatAnOpenStatementRead(t *testing.T) {
	g := founded(t)
	g.post(lowBetween(50*time.Minute, 51*time.Minute).record(0, time.Hour, time.Second))
	r := g.cut(1, 1, 1, 1)
	r.Cuts[0].FirstMinute = 7
	g.must(Command{Change: &Revise{Revision: *r}})
	if needed := g.Expiring(zero.Add(10 * time.Minute)).Needed; needed[r.Cuts[0].Shard] != 7 {
		t.Errorf("the minutes that are needed are %v", needed)
	}
}

// An open event was imported with its clock an hour ahead. An export stops at it, and then the true recording comes.
func TestAnExportLeavesRoomForAnOpenEventToBeAnHourSooner(t *testing.T) {
	g := founded(t)
	g.must(Command{Change: &Retain{Period: 30 * day}})
	g.post(lowBetween(3*day+time.Hour, 3*day+time.Hour+time.Minute).record(3*day+50*time.Minute, 3*day+2*time.Hour, time.Second))
	due := g.Expiring(zero.Add(10 * day))
	g.must(Command{Change: replacing(lowBetween(3*day, 3*day+time.Minute).record(3*day-time.Minute, 3*day+2*time.Hour, time.Second))})
	if e := g.Meter.Events[0]; due.Open != 1 || (Retention{Before: due.Before}).Expired(e) {
		t.Errorf("the export stopped at event %d, at %v, and the event began at %v", due.Open, due.Before, e.Start)
	}
}

func TestEachExportThatOnlyTheConfigKnowsOfIsAdopted(t *testing.T) {
	g := founded(t)
	g.must(Command{Change: &Retain{Period: day}})
	books := g.Snapshot()
	for i, sum := range []string{"first", "second"} {
		g.now = zero.Add(time.Duration(i+2) * day)
		export := g.expiry()
		export.Change.(*Expire).SHA256 = sum
		g.must(export)
	}
	made, config := g.Exports, g.Config
	if err := g.Restore(books); err != nil {
		t.Fatal(err)
	}
	g.must(Command{Change: &Founding{Config: *config.Restored(config.Topology)}})
	if len(made) != 2 || !slices.Equal(g.Exports, made) {
		t.Errorf("the exports were %+v, and after the restore they are %+v", made, g.Exports)
	}
}

// The export would end before the open event anyway, and a closed one lies between.
func TestAnExportLeavesThatRoomThoughAClosedEventComesFirst(t *testing.T) {
	g := founded(t)
	g.must(Command{Change: &Retain{Period: 30 * day}})
	for _, at := range []time.Duration{3 * day, 3*day + 20*time.Minute} {
		g.post(lowBetween(at, at+time.Minute).record(at-time.Minute, at+2*time.Minute, time.Second))
	}
	g.closeWithAnyGap(1)
	due := g.Expiring(zero.Add(3*day - 10*time.Minute))
	if room := g.Meter.Event(2).Start.Sub(due.Before); due.Open != 2 || room < mostOpenMargin {
		t.Errorf("the export stops %v short of the open event, and names event %d", room, due.Open)
	}
}

func TestOfAnExportAndARevisionThatOverlapTheSecondIsRefused(t *testing.T) {
	g := founded(t)
	g.must(Command{Change: &Retain{Period: 10 * time.Minute}})
	g.post(lowBetween(50*time.Minute, 51*time.Minute).record(0, time.Hour, time.Second))
	g.now = zero.Add(time.Hour)
	export := g.expiry()
	export.Change.(*Expire).Shards[1] = deposit.Expiry{Through: uint64(g.now), Dated: 8}
	r := g.cut(1, 1, 1, 1)
	r.Cuts[0].FirstMinute = 7
	g.must(Command{Change: &Revise{Revision: *r}})
	g.refuses(export, "export again")

	begun := g.cut(1, 2, 2, 2)
	g.must(g.expiry())
	g.refuses(Command{Change: &Revise{Revision: *begun}}, "settle again")
	g.must(Command{Change: &Revise{Revision: *g.cut(1, 2, 2, 2)}})
}

func TestAPeriodOfWholeDaysIsAuditedInDays(t *testing.T) {
	g := founded(t)
	if g.doAt(time.Minute, Command{Change: &Retain{Period: 1100 * 24 * time.Hour}}); g.LastAudit.Action != "set a retention period of 1100d" {
		t.Errorf("the audit log says %q", g.LastAudit.Action)
	}
}
