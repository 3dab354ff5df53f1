package apiserver_test

import (
	"bytes"
	"encoding/csv"
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/core/fleet"
	"prearm/internal/node/bootstrap"
	"prearm/internal/sys/depth"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
)

// A forgottenDip is one that came after a backup.
type forgottenDip struct {
	*world
	backup   bytes.Buffer
	from     time.Time
	crossing time.Time
	trace    api.Trace
	reports  map[*home]checkin.Report
}

func (w *world) backUpBeforeADip() *forgottenDip {
	f := &forgottenDip{world: w, from: time.Now().Add(-time.Second), reports: map[*home]checkin.Report{}}
	w.ok(w.Backup(w.ctx, &f.backup))
	time.Sleep(10 * time.Second)
	return f
}

func (f *forgottenDip) strike(homes []*home) {
	time.Sleep(10 * time.Second)
	f.crossing, f.trace = f.dip(), must(f.Frequency(f.ctx))
	for _, h := range homes {
		f.reports[h] = h.report(1, f.crossing)
	}
	time.Sleep(10 * time.Second)
}

// goBack restores the backup, and gives the cluster all but the changes to its rosters. It returns the event.
func (f *forgottenDip) goBack(audit ...api.AuditEntry) uint64 {
	f.restore(f.backup.Bytes(), audit...)
	time.Sleep(10 * time.Second)
	f.confirm()
	return f.declare()
}

// declare gives a restored cluster its contract and the dip, and returns the event.
func (f *forgottenDip) declare() uint64 {
	must(f.authority.SetContract(f.ctx, must(f.Contract(f.ctx)).Contract))
	f.ok(f.authority.DeclareSale(f.ctx, api.Declaration{From: f.from, To: time.Now(), Product: contract.Static, Share: 2 * share, Sustain: 900, Reason: "the old log"}))
	f.ok(f.authority.ImportMeter(f.ctx, f.trace.Samples))
	return must(f.authority.Events(f.ctx))[0].ID
}

// records settles an event, and returns some of its records' cells by the devices' names, and the whole file.
func (w *world) records(event uint64, columns ...string) (map[string]string, string) {
	var file strings.Builder
	w.ok(w.Export(w.ctx, event, must(w.Settle(w.ctx, event)).Revision, client.RecordsCSV, &file))
	rows, cells := must(csv.NewReader(strings.NewReader(file.String())).ReadAll()), map[string]string{}
	for _, row := range rows[1:] {
		var own []string
		for _, column := range columns {
			own = append(own, row[slices.Index(rows[0], column)])
		}
		cells[row[slices.Index(rows[0], "name")]] = strings.TrimSpace(strings.Join(own, " "))
	}
	return cells, file.String()
}

// B1371, B1213 and B1481. One home moves before the dip, one after it, and one goes and comes back round it. The same backup is restored twice.
func TestForgottenMovesAreReplayedUnderTheirDates(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		homes := w.armedFleet()[:3]
		early, late, visitor := homes[0], homes[1], homes[2]
		f := w.backUpBeforeADip()
		w.move(early, "coast")
		w.move(visitor, "coast")
		f.strike(homes)
		w.move(late, "coast")
		w.move(visitor, "north")
		moves := bootstrap.MovesIn(must(w.Audit(w.ctx, 0)))

		for _, byHandFirst := range []bool{true, false} {
			event := f.goBack()
			for _, h := range homes {
				w.checkIn(h, f.reports[h])
			}
			check := func(want map[*home]string) string {
				w.Helper()
				time.Sleep(2 * time.Second)
				for _, h := range homes {
					if must(w.Device(w.ctx, h.ID)).MovingTo != "" {
						w.checkIn(h) // it gives up its share
					}
				}
				w.await("the homes have arrived", func() bool { return len(must(w.Moves(w.ctx))) == 0 })
				time.Sleep(time.Second)
				got, file := w.records(event, "region", "caveats")
				for h, cells := range want {
					if got[h.Name] != cells {
						w.Errorf("the record of %s says %q, want %q", h.Name, got[h.Name], cells)
					}
				}
				return file
			}
			var first string
			if byHandFirst {
				w.ok(w.authority.Move(w.ctx, []checkin.DeviceID{early.ID}, "coast"))
				first = check(map[*home]string{early: "north region_unknown"})
			}
			for range 2 { // the second time, nothing moves
				w.ok(w.authority.Confirm(w.ctx, api.Confirmation{Moves: moves}))
				check(map[*home]string{early: "coast", late: "north", visitor: "coast"})
				for h, want := range map[*home]string{early: "coast", late: "coast", visitor: "north"} {
					if d := must(w.Device(w.ctx, h.ID)); d.Region != want {
						w.Errorf("%s ends in %s", h.Name, d.Region)
					}
				}
			}
			if n := w.audited("forgotten move"); n != 1 {
				w.Errorf("the moves were replayed %d times", n)
			}
			if byHandFirst {
				w.sameFile(event, 1, first)
			} else if again := bootstrap.MovesIn(must(w.Audit(w.ctx, 0))); len(again) != len(moves) ||
				slices.ContainsFunc(again, func(m api.PastMove) bool { return !m.Arrived || m.Time.After(moves[len(moves)-1].Time) }) {
				w.Errorf("the new log has the moves %+v, and the old %+v", again, moves)
			}
		}
	})
}

func (w *world) sameFile(event uint64, revision int, want string) {
	w.Helper()
	var file strings.Builder
	if w.ok(w.Export(w.ctx, event, revision, client.RecordsCSV, &file)); file.String() != want {
		w.Errorf("revision %d has changed from\n%s\nto\n%s", revision, want, &file)
	}
}

// B1341, B9 and B71. Two homes had been revoked before the dip. One has resent its report, and the other has none.
func TestAHomeThatIsRevokedAgainByHandKeepsItsFirstDate(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		homes := w.armedFleet()
		heard, silent := homes[0], homes[1]
		f, first := w.backUpBeforeADip(), time.Now()
		f.strike(homes)
		event := f.goBack()
		w.checkIn(heard, f.reports[heard])
		w.ok(w.authority.Revoke(w.ctx, heard.ID))
		w.ok(w.authority.Revoke(w.ctx, silent.ID))
		enrolled := w.homes("coast", 4)[3]
		got, file := w.records(event, "status", "caveats")
		if !strings.HasSuffix(got[heard.Name], " revocation_undated") || got[silent.Name] != "membership_unknown" || got[enrolled.Name] != "membership_unknown" {
			w.Errorf("with no dates, the records say %q", got)
		}
		if n := must(w.Settle(w.ctx, event)).MembershipUnknown; n != 2 {
			w.Errorf("the statement says that %d memberships are unknown", n)
		}

		w.ok(w.authority.RevokeAgain(w.ctx, heard.ID, false, first))
		w.ok(w.authority.RevokeAgain(w.ctx, silent.ID, false, first))
		w.restartAfter(time.Second, 0)
		if got, _ := w.records(event, "status"); got[heard.Name]+got[silent.Name] != "" || must(w.Settle(w.ctx, event)).Energy != 0 {
			w.Errorf("with their first dates, the records say %q", got)
		}
		w.sameFile(event, 1, file)
	})
}

// N400.
func TestADecisionThatCountsOnTheOtherDisksSaysThatThereIsAPossibleGap(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.stop(1, 2, 3, 4, 5)
		w.start(1)
		w.start(2)
		w.start(3)
		time.Sleep(5 * time.Second)
		told := must(w.authority.Decide(w.ctx, api.Decision{Stopped: []string{"n4", "n5"}}))
		time.Sleep(10 * time.Second)
		const words = "there is a possible gap: a disk that was put back from an older copy cannot be seen to be old, and if 1 or more"
		if !strings.Contains(told.PossibleGap, words) || w.audited(words) != 1 {
			w.Errorf("the answer says %q, and the audit log says so %d times", told.PossibleGap, w.audited(words))
		}
	})
}

// One home was moved before the dip, and the other after it. Both were then revoked, so neither can be moved again.
func TestARevokedHomesForgottenMovePutsItsRegionInDoubt(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		homes := w.armedFleet()[:2]
		f := w.backUpBeforeADip()
		w.move(homes[0], "coast")
		f.strike(homes)
		w.move(homes[1], "coast")
		moves, revoked := bootstrap.MovesIn(must(w.Audit(w.ctx, 0))), time.Now()
		time.Sleep(5 * time.Second)
		event := f.goBack()
		for _, h := range homes {
			w.checkIn(h, f.reports[h])
			w.ok(w.authority.RevokeAgain(w.ctx, h.ID, false, revoked))
		}
		w.ok(w.authority.Confirm(w.ctx, api.Confirmation{Moves: moves}))
		time.Sleep(5 * time.Second)
		if got, _ := w.records(event, "region", "caveats"); got[homes[0].Name] != "north region_unknown" || got[homes[1].Name] != "north" {
			w.Errorf("the records say %q", got)
		}
	})
}

// B1702. The restore itself shuts both homes out, one of which was revoked before the dip, and one after it.
func TestAHomeThatARestoreLeavesOutGetsItsFirstDate(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		homes := w.armedFleet()[:2]
		f := w.backUpBeforeADip()
		w.ok(w.authority.Revoke(w.ctx, homes[0].ID))
		f.strike(nil)
		w.ok(w.authority.Revoke(w.ctx, homes[1].ID))
		time.Sleep(5 * time.Second)
		audit := must(w.Audit(w.ctx, 0))
		event := f.goBack(audit...)
		_, file := w.records(event)
		for _, e := range audit {
			for _, r := range bootstrap.RevocationsIn(e) {
				w.ok(w.authority.RevokeAgain(w.ctx, r.Device, false, r.Time))
			}
		}
		if got, _ := w.records(event, "status"); got[homes[0].Name] != "" || got[homes[1].Name] != "missing" {
			w.Errorf("the records say %q", got)
		}
		w.sameFile(event, 1, file)
	})
}

// B1750. Until its move is replayed, the home is back in its old region, and holds that one's plans.
func TestADipBeforeAMoveIsReplayedIsBookedWhereTheHomeServed(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		h := w.armedFleet()[0]
		f := w.backUpBeforeADip()
		w.move(h, "coast")
		f.strike([]*home{h})
		moves := bootstrap.MovesIn(must(w.Audit(w.ctx, 0)))
		forgotten := f.goBack()
		w.checkIn(h, f.reports[h])
		time.Sleep(time.Minute)
		h.report(2, w.dip())
		time.Sleep(10 * time.Second)
		w.ok(w.authority.Confirm(w.ctx, api.Confirmation{Moves: moves}))
		time.Sleep(2 * time.Second)
		w.checkIn(h) // it gives up its share
		w.await("the home has arrived", func() bool { return len(must(w.Moves(w.ctx))) == 0 })
		time.Sleep(time.Second)
		events := must(w.Events(w.ctx))
		for _, e := range events {
			want := map[bool]string{true: "coast", false: "north"}[e.ID == forgotten]
			if got, _ := w.records(e.ID, "region", "caveats"); got[h.Name] != want || len(events) != 2 {
				w.Errorf("in event %d of %d, the record says %q, want %q", e.ID, len(events), got[h.Name], want)
			}
		}
	})
}

// B1751. The move waits for a region that was added after the backup.
func TestAStatementHasNoPayFactorWhileAForgottenMoveWaits(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		h := w.armedFleet()[0]
		f := w.backUpBeforeADip()
		hill := api.NewRegions{Names: []string{"hill"}}
		must(w.authority.AddRegions(w.ctx, hill))
		w.move(h, "hill")
		f.strike([]*home{h})
		moves := bootstrap.MovesIn(must(w.Audit(w.ctx, 0)))
		event := f.goBack()
		w.checkIn(h, f.reports[h])
		must(w.Settle(w.ctx, event)) // the next has the same figures, and must still be a new one
		w.ok(w.authority.Confirm(w.ctx, api.Confirmation{Moves: moves}))
		time.Sleep(2 * time.Second)
		if st := must(w.Settle(w.ctx, event)); !st.HomesMoving || st.Score.K != nil {
			w.Errorf("while the move waits, the statement is %+v", st)
		}
		must(w.authority.AddRegions(w.ctx, hill))
		w.await("the home has arrived", func() bool { return len(must(w.Moves(w.ctx))) == 0 })
		time.Sleep(time.Second)
		if st := must(w.Settle(w.ctx, event)); st.HomesMoving || st.Score.K == nil {
			w.Errorf("once it has arrived, the statement is %+v", st)
		}
	})
}

// B1752. Both regions sell one product. One dip comes before the first restore, one before the move is replayed, and one after that.
func TestASecondRestoreDoubtsTheRegionOfAHomeThatTheFirstHadPutBack(t *testing.T) {
	depth.SkipUnlessLong(t)
	for name, replayed := range map[string]bool{"it was replayed": true, "it never was": false} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				h := w.armedFleet()[0]
				replay := func(log []api.AuditEntry) {
					moves, recoveries := bootstrap.MovesIn(log), bootstrap.RecoveriesIn(log)
					w.ok(w.authority.Confirm(w.ctx, api.Confirmation{Moves: moves, Recoveries: recoveries}))
					time.Sleep(2 * time.Second)
					if must(w.Device(w.ctx, h.ID)).MovingTo != "" {
						w.checkIn(h) // it gives up its share
					}
					w.await("the home has arrived", func() bool { return len(must(w.Moves(w.ctx))) == 0 })
					time.Sleep(time.Minute)
				}
				f := w.backUpBeforeADip()
				w.move(h, "coast")
				f.strike(nil)
				first := must(w.Audit(w.ctx, 0))
				f.goBack()
				w.checkIn(h)
				time.Sleep(time.Minute)
				w.dip()
				time.Sleep(time.Minute)
				want := []string{"coast", "coast region_unknown", "coast region_unknown"}
				if replayed {
					replay(first)
					want[2] = "coast"
				}
				f.strike(nil)
				second := must(w.Audit(w.ctx, 0))
				f.goBack()
				w.checkIn(h)
				replay(first)
				replay(second)

				events := must(w.Events(w.ctx))
				slices.SortFunc(events, func(a, b api.Event) int { return a.Start.Compare(b.Start) })
				var got []string
				for _, e := range events {
					cells, _ := w.records(e.ID, "region", "caveats")
					got = append(got, cells[h.Name])
				}
				if !slices.Equal(got, want) {
					w.Errorf("its records say %q, want %q", got, want)
				}
			})
		})
	}
}

// B1751. For all that the cluster knows, any home was moved.
func TestAStatementHasNoPayFactorUntilTheRosterIsConfirmed(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		h := w.armedFleet()[0]
		f := w.backUpBeforeADip()
		f.strike([]*home{h})
		w.restore(f.backup.Bytes())
		time.Sleep(10 * time.Second)
		w.ok(w.authority.Confirm(w.ctx, api.Confirmation{Tokens: []string{fleet.FirstToken}}))
		event := f.declare()
		w.checkIn(h, f.reports[h])
		early := must(w.Settle(w.ctx, event))
		if cells, _ := w.records(event, "caveats"); !early.RosterUnconfirmed || early.Score.K != nil || cells[h.Name] != "roster_pending" {
			w.Errorf("its record says %q, and the statement is %+v", cells[h.Name], early)
		}
		w.confirm()
		_, err := w.CloseStatement(w.ctx, event, early.Revision)
		w.refused(err, 409, "from before prearm device confirm")
		if st := must(w.Settle(w.ctx, event)); st.RosterUnconfirmed || st.Score.K == nil {
			w.Errorf("once the roster is confirmed, the statement is %+v", st)
		}
	})
}

// B1704. The homes give a part of the backup's contract, which may be all of one that was forgotten.
func TestAShortDipJustAfterARestoreHasNoPayFactorUntilTheSaleBeforeIsDeclared(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		h := w.armedFleet()[0]
		f := w.backUpBeforeADip()
		w.restore(f.backup.Bytes())
		time.Sleep(2 * time.Second)
		w.confirm()
		must(w.authority.SetContract(w.ctx, must(w.Contract(w.ctx)).Contract))
		restored := time.Now()
		w.checkIn(h, h.report(1, w.dip()))
		event := must(w.Events(w.ctx))[0].ID
		st := must(w.Settle(w.ctx, event))
		if st.ShareSource != api.ShareAssumed || st.Score.K != nil {
			w.Errorf("the statement is %+v", st)
		}
		_, err := w.CloseStatement(w.ctx, event, st.Revision)
		w.refused(err, 409, "what was sold in the lease before")
		w.ok(w.authority.DeclareSale(w.ctx, api.Declaration{From: f.from, To: restored, Product: contract.Static, Share: 2 * share, Sustain: 900, Reason: "the old log"}))
		if st := must(w.Settle(w.ctx, event)); st.ShareSource == api.ShareAssumed || st.Score.K == nil {
			w.Errorf("once it is declared, the statement is %+v", st)
		}
	})
}
