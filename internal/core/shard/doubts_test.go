package shard_test

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"prearm/internal/core/directive"
	"prearm/internal/core/extract"
	"prearm/internal/core/filing"
	"prearm/internal/core/moves"
	"prearm/internal/core/roster"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
)

// A mover is the first region's first home. The second region's shard begins only when the home comes.
type mover struct {
	*world
	*home
	old, young *region
	receipts   []checkin.Report
}

// newMover has saved so many reports of ten minutes.
func newMover(t *testing.T, reports int) *mover {
	w := newWorld(t, 1, static, 1, 1)
	m := &mover{world: w, home: w.regions[0].homes[0], old: w.regions[0], young: w.regions[1]}
	w.regions, m.dark = w.regions[:1], true
	m.young.Shard, m.young.index, m.old.assignment.Epoch, m.young.assignment.Epoch = shard.New(2), 0, 1, 1
	for range reports {
		m.respond(m.old, 10*time.Minute)
	}
	return m
}

// send returns how many of some reports a region stores. It must call them all saved.
func (m *mover) send(r *region, reports ...checkin.Report) (stored int) {
	m.t.Helper()
	for some := range slices.Chunk(reports, checkin.MaxReports) {
		m.sequence++
		q := checkin.Request{Number: m.number(), Reports: some}
		out := m.commit(r, shard.Entry{CheckIns: shard.Batch{}.Append(m.ID, q.Append(nil))})
		var reply checkin.Reply
		if _, body, _ := out.Answers.Next(); reply.Decode(body) != nil || reply.Saved != some[len(some)-1].Number {
			m.t.Fatalf("reports %d to %d are saved up to %d", some[0].Number, some[len(some)-1].Number, reply.Saved)
		}
		stored += len(storedIn(m.t.(*testing.T), out))
	}
	return stored
}

func (m *mover) respond(r *region, d time.Duration) {
	m.t.Helper()
	m.now += d
	m.receipts = append(m.receipts, checkin.Report{Number: checkin.ReportNumber(len(m.receipts) + 1), Duration: d})
	if m.send(r, m.receipts[len(m.receipts)-1]) != 1 {
		m.t.Fatal("a new report is not stored")
	}
}

func (m *mover) order(r *region, t moves.Transfer) {
	m.commit(r, shard.Entry{Order: &directive.Order{Transfer: &t}})
}

func (m *mover) leaves(r *region) (parcel []byte) {
	id := []checkin.DeviceID{m.ID}
	m.now += time.Hour
	m.order(r, moves.Transfer{Leave: id, Release: id})
	where, _ := r.Whereabouts(id)
	if where[0].Parcel == nil {
		m.t.Fatalf("it is not released: %+v", where)
	}
	return where[0].Parcel
}

func (m *mover) arrives(r *region, parcel []byte) {
	m.order(r, moves.Transfer{Adopt: [][]byte{parcel}})
}

// Promise 4. The old shard may have lost any of them. The young one is not as old as they are long.
func TestAMoversEarlierReportsAreStoredOnceMoreInEachEpoch(t *testing.T) {
	for name, repeated := range map[string]bool{"adopted before the epoch": false, "adopted in it, from an older parcel": true} {
		t.Run(name, func(t *testing.T) {
			m := newMover(t, 30)
			parcel := m.leaves(m.old)
			if !repeated {
				if m.arrives(m.young, parcel); m.send(m.young, m.receipts...) != 0 {
					t.Error("a plain move has reports stored twice")
				}
			}
			m.young.assignment.Epoch++
			m.arrives(m.young, parcel)
			m.respond(m.young, time.Second)
			m.young.Shard, _ = shard.Restore(m.young.Snapshot())
			if first, again := m.send(m.young, m.receipts...), m.send(m.young, m.receipts...); first != 30 || again != 0 {
				t.Errorf("of the old shard's 30 reports, %d are stored, and then %d", first, again)
			}
			m.respond(m.young, time.Second)
			if suspects := m.young.Suspects(1); len(suspects) > 0 {
				t.Errorf("it is a suspect: %+v", suspects)
			}
		})
	}
}

func TestADoubtMovesOnWithItsHome(t *testing.T) {
	m := newMover(t, 3)
	m.arrives(m.young, m.leaves(m.old))
	m.respond(m.young, time.Second)
	m.old.assignment.Epoch, m.young.assignment.Epoch = 2, 2
	m.arrives(m.old, m.leaves(m.young))
	if stored := m.send(m.old, m.receipts...); stored != 3 {
		t.Errorf("%d reports are stored, want the three that were in doubt", stored)
	}
}

func TestASalvagedReportOfAMoverIsNotCalledSavedUntilItIs(t *testing.T) {
	m := newMover(t, 1)
	parcel := m.leaves(m.old)
	m.young.assignment.Epoch++
	m.arrives(m.young, parcel)
	x := extract.Extract{Reports: []filing.Filed{{Index: 1, Device: m.ID, Report: m.receipts[0]}}}
	order := directive.Order{Resave: x.Resavings(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))[0]}
	before, _ := m.young.Vet(order)
	stored := storedIn(t, m.commit(m.young, shard.Entry{Order: &order}))
	if after, _ := m.young.Vet(order); len(before.Saved) != 0 || len(stored) != 1 || len(after.Saved) != 1 {
		t.Errorf("%d are called saved, %d are then stored, and %d called saved", len(before.Saved), len(stored), len(after.Saved))
	}
}

// The home was enrolled an hour before its shard began. A thief has kept its report from it.
func TestATheftLeavesAMoverTheTimeSinceItsEnrolment(t *testing.T) {
	m := newMover(t, 0)
	m.arrives(m.young, m.leaves(m.old))
	m.reorder(m.young, func(o *directive.Assignment) { o.LastTheft++ })
	m.send(m.young, checkin.Report{Number: 1, Duration: 30 * time.Minute})
}

// Its first shard has forgotten that it left.
func TestAHomeThatIsStillServedIsTakenBackWithWhatChangedWhileItWasAway(t *testing.T) {
	m := newMover(t, 1)
	id, backup := []checkin.DeviceID{m.ID}, m.old.Snapshot()
	m.arrives(m.young, m.leaves(m.old))
	m.commit(m.young, shard.Entry{Order: &directive.Order{Edit: &directive.Edit{Devices: id, Rating: 2400, Retag: true, Tags: "mill"}}})
	m.commit(m.young, shard.Entry{Order: &directive.Order{Suspension: directive.Suspension{Action: directive.Suspend, Device: m.ID}}})
	parcel := m.leaves(m.young)
	m.restore(m.old, backup)
	m.order(m.old, moves.Transfer{Leave: id})
	m.arrives(m.old, parcel)
	m.arrives(m.old, parcel)
	where, _ := m.old.Whereabouts(id)
	seen, _ := m.old.Lookup(id)
	if d := seen[0]; where[0].Presence != moves.Here || d.Rating != 2400 || d.Tags != "mill" || d.State != roster.StateSuspended {
		t.Errorf("it is %+v: %+v", where[0], d)
	}
	stays := m.old.BeginExtract(extract.Query{Movers: true, Through: m.old.index}).Stays
	if len(stays) != 2 || stays[0].Moves != 0 || stays[1].Moves != 2 {
		t.Errorf("its stays are %+v", stays)
	}
}

// B1370. It was revoked in its new shard. The old one has lost the move, and cannot yet release it again.
func TestANameIsErasedInAShardThatHasForgottenItsHomesLeaving(t *testing.T) {
	w := armed(t, 1, static, 10)
	r := w.regions[0]
	ids := []checkin.DeviceID{r.homes[0].ID, r.homes[1].ID}
	w.commit(r, shard.Entry{Order: &directive.Order{Transfer: &moves.Transfer{Leave: ids[:1]}}})
	w.commit(r, shard.Entry{Order: &directive.Order{Edit: &directive.Edit{Devices: ids, Forget: true}}})
	if seen, _ := r.Lookup(ids); seen[0].Name != "" || seen[1].Name == "" {
		t.Errorf("the leaver is named %q, and the home that stays %q", seen[0].Name, seen[1].Name)
	}
}
