package settlement

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"prearm/internal/core/extract"
	"prearm/internal/core/filing"
	"prearm/internal/core/logbook"
	"prearm/internal/core/moves"
	"prearm/internal/core/roster"
	"prearm/internal/core/shard"
	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Its second shard knows it by a higher rating than its first did at the event.
func TestAMoverHasTheRatingOfTheShardsThatItHadReachedByTheEvent(t *testing.T) {
	const mover = 1<<48 | 7
	for moved, want := range map[time.Duration]unit.Watts{-time.Hour: 6000, time.Hour: 3000} {
		r := &Revision{Event: theDip, Joint: []Cut{{Shard: 1, Through: 9}, {Shard: 2, Through: 9}}}
		r.Around.Clocks.TrustWall = true
		in := func(id shard.ID, rating unit.Watts, stay moves.Stay) extract.Extract {
			return extract.Extract{Shard: id, Members: []roster.Member{{Applicant: roster.Applicant{ID: mover, Rating: rating}}}, Stays: []moves.Stay{stay}}
		}
		extracts := []extract.Extract{in(1, 3000, moves.Stay{Device: mover}), in(2, 6000, moves.Stay{Device: mover, Moves: 1, Since: theDip.End.Add(moved)})}
		found := append(r.GatherMovers(1, extracts).Extracts, r.GatherMovers(2, extracts).Extracts...)
		if len(found) != 1 || found[0].Members[0].Rating != want {
			t.Errorf("moved %v after the event, it is in %+v", moved, found)
		}
	}
}

const traveller = 1<<48 | 7

// moveOf returns the answers of two shards, the first of which let a home go to the second at a time on their clocks.
func moveOf(at unit.UTC) []extract.Extract {
	extracts := make([]extract.Extract, 2)
	for i := range extracts {
		x := &extracts[i]
		x.Shard, x.Members = shard.ID(i+1), []roster.Member{{Applicant: roster.Applicant{ID: traveller, Rating: 3000}}}
		x.Timeline.Advance(timeline.Reading{Index: 1, Clock: uint64(i + 1), Time: theDip.Start.Add(-24 * time.Hour)})
	}
	extracts[0].Stays = []moves.Stay{{Device: traveller, Index: 8}}
	extracts[0].Departures = []moves.Stay{{Device: traveller, Index: 8, Since: at}}
	extracts[1].Stays = []moves.Stay{{Device: traveller, Index: 8, Moves: 1, Since: at}}
	return extracts
}

func jointRevision() *Revision {
	r := &Revision{Event: theDip, Around: aroundTheDip, Joint: []Cut{{Shard: 1, Through: 9}, {Shard: 2, Through: 9}}}
	r.Around.Clocks = timeline.Evidence{TrustWall: true}
	return r
}

// owners returns the shards that give the home a record.
func owners(r *Revision, extracts []extract.Extract) (ids []shard.ID) {
	for _, x := range extracts {
		if len(r.GatherMovers(x.Shard, extracts).Extracts) > 0 {
			ids = append(ids, x.Shard)
		}
	}
	return ids
}

func TestAMoversRegionGoesByTheTrueTimeOfItsMove(t *testing.T) {
	for _, ahead := range []time.Duration{-time.Hour, 0, time.Hour} {
		for moved, want := range map[time.Duration]shard.ID{-time.Minute: 2, time.Minute: 1} {
			r := jointRevision()
			r.Around.Clocks.Links = []timeline.Link{{Told: timeline.Range{To: unit.LastUTC}, Ahead: timeline.Millis(ahead.Milliseconds())}}
			if got := owners(r, moveOf(theDip.Crossing.Add(moved+ahead))); !slices.Equal(got, []shard.ID{want}) {
				t.Errorf("moved %v after the crossing, by clocks %v ahead, it is in %v", moved, ahead, got)
			}
		}
	}
}

func TestWhileAShardIsAwayAnotherHasJustTheMoversThatItHadAtTheEvent(t *testing.T) {
	for moved, owner := range map[time.Duration]int{-time.Hour: 1, time.Hour: 0} {
		for heard := range 2 {
			r, extracts := jointRevision(), moveOf(theDip.Crossing.Add(moved))[heard:heard+1]
			r.Joint[1-heard].Through = 0
			var got, want []Status
			movers := r.GatherMovers(extracts[0].Shard, extracts)
			for _, x := range append(movers.Extracts, movers.LeaveOut(&extracts[0])) {
				for _, record := range r.Fold(x).Records {
					got = append(got, record.Status())
				}
			}
			if heard == owner {
				want = []Status{[]Status{Unplaced, Missing}[owner]} // a later shard may have its report
			}
			if !slices.Equal(got, want) {
				t.Errorf("moved %v after the crossing, its records in shard %d are %v, want %v", moved, heard+1, got, want)
			}
		}
	}
}

// A backup from before the dip is restored after it, and the home is then moved.
func TestAReportSaysWhetherAMoveRepeatsAForgottenOne(t *testing.T) {
	const forgotten = 0
	restored := theDip.End.Add(time.Hour)
	for name, c := range map[string]struct {
		heard   []shard.ID // the shards whose eras dated the report, before it was sent again
		owner   shard.ID
		inDoubt bool
		under   *contract.Product // that of its plan, unless that says nothing
	}{
		"a leader fell, or else it moved": {[]shard.ID{1, forgotten}, 1, true, nil},
		"its plan is of the new product":  {[]shard.ID{forgotten}, 2, false, &contract.Droop},
		"its plan is of the old product":  {[]shard.ID{1, forgotten}, 1, false, &contract.Static},
		"its only era is forgotten":       {[]shard.ID{forgotten}, 1, true, nil},
	} {
		r, extracts, eras := jointRevision(), moveOf(restored.Add(time.Minute)), []checkin.Era{forgotten: 99}
		r.Terms = termsUnder(contract.Contract{Shares: map[string]unit.Watts{"1": 1000, "2": 1000}, Products: map[string]contract.Product{"2": contract.Droop}})
		for i := range extracts {
			x := &extracts[i]
			eras = append(eras, x.Timeline.Era())
			from := checkin.Moment{Era: x.Timeline.Era(), Time: theDip.Start.Add(-time.Hour)}
			x.Timeline.Advance(timeline.Reading{Index: 6, Clock: uint64(10 + i), Time: restored})
			x.Lost = []logbook.LostTime{{After: 5, From: from, To: checkin.Moment{Era: x.Timeline.Era(), Time: restored}}}
		}
		report := checkin.Report{
			Number: 1, Version: 1, Curve: plan.Curve{Watts: 1000}, Crossing: theDip.Crossing, Duration: theDip.End.Sub(theDip.Crossing),
			Power: []checkin.Breakpoint{{Watts: 1000}}, Dating: checkin.Dating{Era: extracts[0].Timeline.Era()},
		}
		if c.under != nil {
			r.Epoch, report.Curve.Shape = 2, c.under.Shape
			r.NoteJointProducts(func(id shard.ID) string { return fmt.Sprint(id) })
		}
		for _, id := range c.heard {
			report.Dating.Others = append(report.Dating.Others, checkin.Date{Moment: checkin.Moment{Era: eras[id], Time: theDip.Crossing}})
		}
		extracts[0].Reports = []filing.Filed{{Index: 7, Device: traveller, Report: report}}
		if got := owners(r, extracts); !slices.Equal(got, []shard.ID{c.owner}) {
			t.Errorf("%s: it is in %v", name, got)
			continue
		}
		movers, own, fleet := r.GatherMovers(c.owner, extracts), NewSeries(theDip), NewSeries(theDip)
		own.Region = fmt.Sprint(c.owner)
		own.Add(movers.Post(r.Fold(movers.Extracts[0]), func(id shard.ID) string { return fmt.Sprint(id) }).Records)
		sent, err := DecodeSeries(theDip, own.Append(nil))
		if err != nil {
			t.Fatal(err)
		}
		r.Merge(fleet, sent)
		if given := slices.Max(fleet.part(int(c.owner - 1)).Response()); given != 1000 || (fleet.Estimated == 1000) != c.inDoubt {
			t.Errorf("%s: its region gave %d W, and %d W are estimated", name, given, fleet.Estimated)
		}
	}
}

// B1752. The move is replayed with a date before the dip, but a recovery that is forgotten too may have put the home back by then.
func TestAReportSaysIfAHomeWasBackBeforeItsReplayedMove(t *testing.T) {
	restored := theDip.End.Add(time.Hour)
	for owner, under := range map[shard.ID]contract.Product{1: contract.Static, 2: contract.Droop} {
		r, extracts := jointRevision(), moveOf(restored.Add(time.Minute))
		r.Epoch, r.Terms = 2, termsUnder(contract.Contract{Shares: map[string]unit.Watts{"1": 1000, "2": 1000}, Products: map[string]contract.Product{"2": contract.Droop}})
		r.NoteJointProducts(func(id shard.ID) string { return fmt.Sprint(id) })
		for i := range extracts {
			x := &extracts[i]
			from := checkin.Moment{Era: x.Timeline.Era(), Time: theDip.Start.Add(-time.Hour)}
			x.Timeline.Advance(timeline.Reading{Index: 6, Clock: uint64(10 + i), Time: restored})
			x.Lost = []logbook.LostTime{{After: 5, From: from, To: checkin.Moment{Era: x.Timeline.Era(), Time: restored}}}
		}
		extracts[1].Repeats = slices.Clone(extracts[1].Stays)
		extracts[1].Stays[0].Since = theDip.Start.Add(-30 * time.Minute)
		extracts[0].Reports = []filing.Filed{{Index: 7, Device: traveller, Report: checkin.Report{
			Number: 1, Version: 1, Curve: plan.Curve{Watts: 1000, Shape: under.Shape}, Crossing: theDip.Crossing, Duration: theDip.End.Sub(theDip.Crossing),
			Power: []checkin.Breakpoint{{Watts: 1000}}, Dating: checkin.Dating{Era: extracts[0].Timeline.Era()},
		}}}
		if got := owners(r, extracts); !slices.Equal(got, []shard.ID{owner}) {
			t.Errorf("with a plan of %v, it is in %v", under, got)
		}
	}
}

// B1213, B1481 and O1041. The home was moved after a restore, with no date, which may repeat a move from before the dip. Both regions sold one product.
func TestARecordSaysIfAForgottenMoveHidesItsRegion(t *testing.T) {
	const forgotten = 99
	restored := theDip.End.Add(time.Hour)
	first := moveOf(restored)[0].Timeline.Era()
	for name, c := range map[string]struct {
		heard   checkin.Era // before its report was sent again, unless it has none
		regions []string    // of the two shards
		records int
		energy  unit.Millijoules
	}{
		"its report's era is forgotten": {forgotten, []string{"north", "coast"}, 1, 5000},
		"it has no report":              {0, []string{"north", "coast"}, 1, 0},
		"its report's era is known":     {first, []string{"north", "coast"}, 1, 5000},
		"both shards are one region's":  {forgotten, []string{"north", "north"}, 0, 0},
	} {
		r, extracts := jointRevision(), moveOf(restored.Add(time.Minute))
		r.Terms = termsUnder(contract.Contract{Shares: map[string]unit.Watts{"north": 1000, "coast": 1000}})
		for i := range extracts {
			x := &extracts[i]
			from := checkin.Moment{Era: x.Timeline.Era(), Time: theDip.Start.Add(-time.Hour)}
			x.Timeline.Advance(timeline.Reading{Index: 6, Clock: uint64(10 + i), Time: restored})
			x.Lost = []logbook.LostTime{{After: 5, From: from, To: checkin.Moment{Era: x.Timeline.Era(), Time: restored}}}
		}
		if heard := (checkin.Date{Moment: checkin.Moment{Era: c.heard, Time: theDip.Crossing}}); c.heard != 0 {
			extracts[0].Reports = []filing.Filed{{Index: 7, Device: traveller, Report: checkin.Report{
				Number: 1, Version: 1, Curve: plan.Curve{Watts: 1000}, Crossing: theDip.Crossing, Duration: theDip.End.Sub(theDip.Crossing), Energy: 5000,
				Power: []checkin.Breakpoint{{Watts: 1000}}, Dating: checkin.Dating{Era: extracts[0].Timeline.Era(), Uncertainty: time.Second, Others: []checkin.Date{heard}},
			}}}
		}
		movers := r.GatherMovers(1, extracts)
		records := movers.Post(r.Fold(movers.Extracts[0]), func(id shard.ID) string { return c.regions[id-1] }).Records
		text, err := json.Marshal(Cuts{{Totals: Total(records)}})
		var kept Cuts
		if err := errors.Join(err, json.Unmarshal(text, &kept)); err != nil {
			t.Fatal(err)
		}
		var sum Totals
		if sum.Add(kept[0].Totals); sum.Records() != 1 || sum.RegionUnknown != c.records || sum.RegionUnknownEnergy != c.energy {
			t.Errorf("%s: the totals are %+v", name, sum)
		}
		if row := new(Sheet).Rows(r, "north", records, 0)[0]; (row.Caveats == "region_unknown") != (c.records > 0) {
			t.Errorf("%s: its caveats are %q", name, row.Caveats)
		}
		own, fleet := NewSeries(theDip), NewSeries(theDip)
		own.Region = "north"
		own.Add(records)
		if r.Merge(fleet, own); fleet.Estimated != 0 {
			t.Errorf("%s: the score is put in doubt, though it is the same in either region", name)
		}
	}
}

// The event is in the time that a restore forgot. That repeats each revocation in the shard that the home had left.
func TestAMoversRevocationIsInDoubtOnlyIfItFollowsTheGapWhereItWasMade(t *testing.T) {
	const mover = 1<<48 | 7
	backup, restore := theDip.Start.Add(-time.Hour), theDip.End.Add(time.Hour)
	for name, c := range map[string]struct {
		first, second uint64 // the entries that revoked it
		at            unit.UTC
		hidden        bool
	}{
		"before the backup":          {11, 400, backup.Add(-time.Hour), false},
		"after the restore":          {0, 600, restore.Add(time.Hour), true},
		"repeated from an audit log": {11, 501, backup.Add(-time.Second), true},
	} {
		r := &Revision{Event: theDip, Joint: []Cut{{Shard: 1, Through: 999}, {Shard: 2, Through: 999}}}
		r.Around.Clocks.TrustWall = true
		in := func(id shard.ID, last, revoked uint64, at unit.UTC) extract.Extract {
			m := roster.Member{Applicant: roster.Applicant{ID: mover}, Index: 1, RevokedIndex: revoked}
			if revoked != 0 {
				m.Revoked = at
			}
			gap := logbook.LostTime{After: last, From: checkin.Moment{Time: backup}, To: checkin.Moment{Time: restore}}
			return extract.Extract{Shard: id, Members: []roster.Member{m}, Stays: []moves.Stay{{Device: mover, Moves: uint32(id - 1)}}, Lost: []logbook.LostTime{gap}}
		}
		x := r.GatherMovers(2, []extract.Extract{in(1, 10, c.first, backup), in(2, 500, c.second, c.at)}).Extracts[0]
		if hidden := (eventGaps{meeting: x.Lost}).hide(&x.Members[0]); hidden != c.hidden {
			t.Errorf("revoked %s: in doubt is %v", name, hidden)
		}
	}
}

// afterARestore returns a move that was made after a restore, which has forgotten the dip. The home's report has dates by some eras, of which 1 and 2 stand for its shards' last before that.
func afterARestore(heard ...checkin.Era) []extract.Extract {
	restored := theDip.End.Add(time.Hour)
	extracts, eras := moveOf(restored.Add(time.Minute)), map[checkin.Era]checkin.Era{}
	for i := range extracts {
		x := &extracts[i]
		from := checkin.Moment{Era: x.Timeline.Era(), Time: theDip.Start.Add(-time.Hour)}
		x.Timeline.Advance(timeline.Reading{Index: 6, Clock: uint64(10 + i), Time: restored})
		x.Lost, eras[checkin.Era(x.Shard)] = []logbook.LostTime{{After: 5, From: from, To: checkin.Moment{Era: x.Timeline.Era(), Time: restored}}}, from.Era
	}
	report := checkin.Report{Number: 1, Crossing: theDip.Crossing, Dating: checkin.Dating{Era: extracts[0].Timeline.Era()}}
	for _, era := range heard {
		report.Dating.Others = append(report.Dating.Others, checkin.Date{Moment: checkin.Moment{Era: cmp.Or(eras[era], era), Time: theDip.Crossing}})
	}
	extracts[0].Reports = []filing.Filed{{Index: 7, Device: traveller, Report: report}}
	return extracts
}

// B1371 and B1340. The raise was repeated after the move, so only the second shard has it.
func TestAReplayedMoveGoesByItsFirstDate(t *testing.T) {
	for name, c := range map[string]struct {
		first   unit.UTC
		owner   shard.ID
		inDoubt bool
	}{
		"it had moved":     {theDip.Start.Add(-time.Minute), 2, false},
		"it moved later":   {theDip.End.Add(time.Minute), 1, false},
		"no copy dates it": {0, 1, true},
	} {
		r, extracts := jointRevision(), afterARestore(1, 99)
		extracts[1].Members[0].Rating = 6000
		extracts[1].Stays[0].Since = cmp.Or(c.first, extracts[1].Stays[0].Since)
		movers := r.GatherMovers(c.owner, extracts)
		if len(movers.Extracts) != 1 || movers.Extracts[0].Members[0].Rating != 6000 {
			t.Fatalf("%s: it is in %+v", name, movers.Extracts)
		}
		records := movers.Post(r.Fold(movers.Extracts[0]), func(id shard.ID) string { return fmt.Sprint(id) }).Records
		if row := new(Sheet).Rows(r, "north", records, 0)[0]; (row.Caveats == "region_unknown") != c.inDoubt {
			t.Errorf("%s: its caveats are %q", name, row.Caveats)
		}
	}
}
