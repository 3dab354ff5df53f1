package settlement

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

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
		in := func(id shard.ID, rating unit.Watts, stay shard.Stay) shard.Extract {
			return shard.Extract{Shard: id, Members: []shard.Member{{Applicant: shard.Applicant{ID: mover, Rating: rating}}}, Stays: []shard.Stay{stay}}
		}
		extracts := []shard.Extract{in(1, 3000, shard.Stay{Device: mover}), in(2, 6000, shard.Stay{Device: mover, Moves: 1, Since: theDip.End.Add(moved)})}
		found := append(r.GatherMovers(1, extracts).Extracts, r.GatherMovers(2, extracts).Extracts...)
		if len(found) != 1 || found[0].Members[0].Rating != want {
			t.Errorf("moved %v after the event, it is in %+v", moved, found)
		}
	}
}

const traveller = 1<<48 | 7

// moveOf returns the answers of two shards, the first of which let a home go to the second at a time on their clocks.
func moveOf(at unit.UTC) []shard.Extract {
	extracts := make([]shard.Extract, 2)
	for i := range extracts {
		x := &extracts[i]
		x.Shard, x.Members = shard.ID(i+1), []shard.Member{{Applicant: shard.Applicant{ID: traveller, Rating: 3000}}}
		x.Timeline.Advance(timeline.Reading{Index: 1, Clock: uint64(i + 1), Time: theDip.Start.Add(-24 * time.Hour)})
	}
	extracts[0].Stays = []shard.Stay{{Device: traveller, Index: 8}}
	extracts[0].Departures = []shard.Stay{{Device: traveller, Index: 8, Since: at}}
	extracts[1].Stays = []shard.Stay{{Device: traveller, Index: 8, Moves: 1, Since: at}}
	return extracts
}

func jointRevision() *Revision {
	r := &Revision{Event: theDip, Around: aroundTheDip, Joint: []Cut{{Shard: 1, Through: 9}, {Shard: 2, Through: 9}}}
	r.Around.Clocks = timeline.Evidence{TrustWall: true}
	return r
}

// owners returns the shards that give the home a record.
func owners(r *Revision, extracts []shard.Extract) (ids []shard.ID) {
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
		"it had not moved":                {[]shard.ID{1}, 1, false, nil},
		"it had moved":                    {[]shard.ID{1, 2}, 2, false, nil},
		"it had moved, and a leader fell": {[]shard.ID{2, forgotten}, 2, false, nil},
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
			x.Gaps = []shard.Gap{{After: 5, From: from, To: checkin.Moment{Era: x.Timeline.Era(), Time: restored}}}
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
		extracts[0].Reports = []shard.Filed{{Index: 7, Device: traveller, Report: report}}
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

// B1213 and O1041. The home was moved after a restore, which may repeat a move from before the dip. Both regions sold one product.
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
		"its report names its shard":    {first, []string{"north", "coast"}, 0, 0},
		"both shards are one region's":  {forgotten, []string{"north", "north"}, 0, 0},
	} {
		r, extracts := jointRevision(), moveOf(restored.Add(time.Minute))
		r.Terms = termsUnder(contract.Contract{Shares: map[string]unit.Watts{"north": 1000, "coast": 1000}})
		for i := range extracts {
			x := &extracts[i]
			from := checkin.Moment{Era: x.Timeline.Era(), Time: theDip.Start.Add(-time.Hour)}
			x.Timeline.Advance(timeline.Reading{Index: 6, Clock: uint64(10 + i), Time: restored})
			x.Gaps = []shard.Gap{{After: 5, From: from, To: checkin.Moment{Era: x.Timeline.Era(), Time: restored}}}
		}
		if heard := (checkin.Date{Moment: checkin.Moment{Era: c.heard, Time: theDip.Crossing}}); c.heard != 0 {
			extracts[0].Reports = []shard.Filed{{Index: 7, Device: traveller, Report: checkin.Report{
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

// No era ends with the gap, since the same machines lead after the restore.
func TestOnlyADateThatWasHeardInTheGapShowsAForgottenMove(t *testing.T) {
	restored := theDip.End.Add(time.Hour)
	const near, far = 20 * time.Millisecond, time.Minute
	for name, c := range map[string]struct {
		heard       []shard.ID
		uncertainty time.Duration // of the last; the others have far
		owner       shard.ID
		sure        bool
	}{
		"it had moved, and was sent again to its old shard": {[]shard.ID{1, 2, 1}, far, 2, true},
		"it had moved, and was sent again to its new shard": {[]shard.ID{1, 2}, near, 2, true},
		"its new shard may only have dated it since":        {[]shard.ID{1, 2}, 2 * far, 1, false},
		"it may have, but that date is the more precise":    {[]shard.ID{1, 2}, far / 2, 2, false},
	} {
		extracts := moveOf(restored.Add(time.Minute))
		for i := range extracts {
			era := extracts[i].Timeline.Era()
			extracts[i].Gaps = []shard.Gap{{After: 5, From: checkin.Moment{Era: era, Time: theDip.Start.Add(-time.Hour)}, To: checkin.Moment{Era: era, Time: restored}}}
		}
		var dates []checkin.Date
		for _, id := range c.heard {
			dates = append(dates, checkin.Date{Moment: checkin.Moment{Era: extracts[id-1].Timeline.Era(), Time: theDip.Crossing}, Uncertainty: far})
		}
		last := len(dates) - 1
		dating := checkin.Dating{Era: dates[last].Era, Uncertainty: c.uncertainty, Others: dates[:last]}
		extracts[0].Reports = []shard.Filed{{Index: 7, Device: traveller, Report: checkin.Report{Number: 1, Crossing: theDip.Crossing, Dating: dating}}}
		if visits := jointRevision().GatherMovers(c.owner, extracts).visits[traveller]; len(visits) != 2 || visits[2-c.owner].perhaps == c.sure {
			t.Errorf("%s: its shard has the visits %+v", name, visits)
		}
	}
}

// B1481. The same backup was restored twice, so the first restore's dates are not the last. Era 99 is forgotten.
func TestADateFromAnEarlierRestoreDoesNotShowThatAHomeHadMoved(t *testing.T) {
	const near, far = 20 * time.Millisecond, time.Minute
	for name, c := range map[string]struct {
		heard       []checkin.Era
		uncertainty []time.Duration
		owner       shard.ID
		sure        bool
	}{
		"it moved after the dip":               {[]checkin.Era{1, 2}, []time.Duration{near, far}, 1, false},
		"it moved after a leader had fallen":   {[]checkin.Era{99, 1, 2}, []time.Duration{near, far, far}, 1, false},
		"it moved before, and went back":       {[]checkin.Era{1, 2, 1}, []time.Duration{far, near, far}, 2, false},
		"it moved before, and stayed":          {[]checkin.Era{1, 2, 1, 2}, []time.Duration{far, near, far, far}, 2, true},
		"it moved just before, on a slow line": {[]checkin.Era{1, 2}, []time.Duration{near, 3 * near / 2}, 2, false},
	} {
		extracts := afterARestore(c.heard...)
		for i, u := range c.uncertainty {
			extracts[0].Reports[0].Report.Dating.Others[i].Uncertainty = u
		}
		if visits := jointRevision().GatherMovers(c.owner, extracts).visits[traveller]; len(visits) != 2 || visits[2-c.owner].perhaps == c.sure {
			t.Errorf("%s: shard %d has %d of its visits, or is wrong to be sure or unsure", name, c.owner, len(visits))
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
		in := func(id shard.ID, last, revoked uint64, at unit.UTC) shard.Extract {
			m := shard.Member{Applicant: shard.Applicant{ID: mover}, Index: 1, RevokedIndex: revoked}
			if revoked != 0 {
				m.Revoked = at
			}
			gap := shard.Gap{After: last, From: checkin.Moment{Time: backup}, To: checkin.Moment{Time: restore}}
			return shard.Extract{Shard: id, Members: []shard.Member{m}, Stays: []shard.Stay{{Device: mover, Moves: uint32(id - 1)}}, Gaps: []shard.Gap{gap}}
		}
		x := r.GatherMovers(2, []shard.Extract{in(1, 10, c.first, backup), in(2, 500, c.second, c.at)}).Extracts[0]
		if hidden := (eventGaps{meeting: x.Gaps}).hide(&x.Members[0]); hidden != c.hidden {
			t.Errorf("revoked %s: in doubt is %v", name, hidden)
		}
	}
}

// B1212. The home came to the second shard before the backup, and is moved back after the restore. Its report still has a date from its first stay.
func TestADateFromAnEarlierStayDoesNotShowThatAHomeHadGoneBack(t *testing.T) {
	restored := theDip.End.Add(time.Second)
	for name, c := range map[string]struct {
		heard       []shard.ID
		uncertainty time.Duration // of the last; the others have a second
		under       *contract.Product
		owner       shard.ID
		sure        bool
	}{
		"its last date is the more precise":      {[]shard.ID{1, 2}, 500 * time.Millisecond, nil, 2, false},
		"its last date is the less precise":      {[]shard.ID{1, 2}, time.Minute, nil, 1, false},
		"its plan is of the second's product":    {[]shard.ID{1, 2}, time.Minute, &contract.Droop, 2, true},
		"it had gone back, and was sent to both": {[]shard.ID{2, 1, 2}, time.Minute, nil, 1, true},
	} {
		r, extracts := jointRevision(), moveOf(theDip.Start.Add(-2*time.Hour))
		extracts[0].Stays = append(extracts[0].Stays, shard.Stay{Device: traveller, Index: 9, Moves: 2, Since: restored.Add(time.Second)})
		for i := range extracts {
			era := extracts[i].Timeline.Era()
			extracts[i].Gaps = []shard.Gap{{After: 8, From: checkin.Moment{Era: era, Time: theDip.Start.Add(-time.Hour)}, To: checkin.Moment{Era: era, Time: restored}}}
		}
		var dates []checkin.Date
		for _, id := range c.heard {
			dates = append(dates, checkin.Date{Moment: checkin.Moment{Era: extracts[id-1].Timeline.Era(), Time: theDip.Crossing}, Uncertainty: time.Second})
		}
		last := len(dates) - 1
		report := checkin.Report{
			Number: 1, Version: 1, Curve: plan.Curve{Watts: 1000}, Crossing: theDip.Crossing, Duration: theDip.End.Sub(theDip.Crossing),
			Power: []checkin.Breakpoint{{Watts: 1000}}, Dating: checkin.Dating{Era: dates[last].Era, Uncertainty: c.uncertainty, Others: dates[:last]},
		}
		if c.under != nil {
			report.Curve.Shape, r.JointProducts = c.under.Shape, map[shard.ID]contract.Product{1: contract.Static, 2: *c.under}
		}
		extracts[1].Reports = []shard.Filed{{Index: 9, Device: traveller, Report: report}}
		visits := r.GatherMovers(c.owner, extracts).visits[traveller]
		if len(visits) != 3 || slices.ContainsFunc(visits, func(v visit) bool { return v.perhaps }) == c.sure {
			t.Errorf("%s: its shard has the visits %+v", name, visits)
		}
	}
}

// afterARestore returns a move that was made after a restore, which has forgotten the dip. The home's report has dates by some eras, of which 1 and 2 stand for its shards' last before that.
func afterARestore(heard ...checkin.Era) []shard.Extract {
	restored := theDip.End.Add(time.Hour)
	extracts, eras := moveOf(restored.Add(time.Minute)), map[checkin.Era]checkin.Era{}
	for i := range extracts {
		x := &extracts[i]
		from := checkin.Moment{Era: x.Timeline.Era(), Time: theDip.Start.Add(-time.Hour)}
		x.Timeline.Advance(timeline.Reading{Index: 6, Clock: uint64(10 + i), Time: restored})
		x.Gaps, eras[checkin.Era(x.Shard)] = []shard.Gap{{After: 5, From: from, To: checkin.Moment{Era: x.Timeline.Era(), Time: restored}}}, from.Era
	}
	report := checkin.Report{Number: 1, Crossing: theDip.Crossing, Dating: checkin.Dating{Era: extracts[0].Timeline.Era()}}
	for _, era := range heard {
		report.Dating.Others = append(report.Dating.Others, checkin.Date{Moment: checkin.Moment{Era: cmp.Or(eras[era], era), Time: theDip.Crossing}})
	}
	extracts[0].Reports = []shard.Filed{{Index: 7, Device: traveller, Report: report}}
	return extracts
}

// B1340. The raise was repeated after the move, so only the second shard has it.
func TestAMoverHasTheRatingOfTheShardThatARepeatedMoveMayHaveTakenItTo(t *testing.T) {
	for name, c := range map[string]struct {
		heard  []checkin.Era
		owner  shard.ID
		rating unit.Watts
	}{
		"it had moved":      {[]checkin.Era{1, 2}, 2, 6000},
		"it may have moved": {[]checkin.Era{1, 99}, 1, 6000},
		"it had not moved":  {[]checkin.Era{1}, 1, 3000},
	} {
		r, extracts := jointRevision(), afterARestore(c.heard...)
		extracts[1].Members[0].Rating = 6000
		if found := r.GatherMovers(c.owner, extracts).Extracts; len(found) != 1 || found[0].Members[0].Rating != c.rating {
			t.Errorf("%s: it is in %+v", name, found)
		}
	}
}

// B1343 and B1213. The home's report has era 99, which is forgotten.
func TestHomesThatNeverMovedShowWhoseAForgottenEraWas(t *testing.T) {
	for name, c := range map[string]struct {
		stayers map[shard.ID][]checkin.Era // the era in the report of each
		owner   shard.ID
	}{
		"its new shard had no other homes": {map[shard.ID][]checkin.Era{1: {77, 77, 77}}, 2},
		"its new shard had a new leader":   {map[shard.ID][]checkin.Era{1: {77, 77, 77}, 2: {99, 99, 99}}, 2},
		"its old shard had a new leader":   {map[shard.ID][]checkin.Era{1: {99, 99, 99}}, 1},
		"a few of its old shard's lie":     {map[shard.ID][]checkin.Era{1: {99, 99, 77}}, 1},
		"its old shard has no other homes": {nil, 1},
	} {
		r, extracts := jointRevision(), afterARestore(1, 99)
		for id, eras := range c.stayers {
			var reports []shard.Filed
			for i, era := range eras {
				reports = append(reports, shard.Filed{Device: checkin.DeviceID(i + 1), Report: checkin.Report{Crossing: theDip.Crossing, Dating: checkin.Dating{Era: era}}})
			}
			r.NoteJointEras(id, reports)
		}
		if visits := r.GatherMovers(c.owner, extracts).visits[traveller]; len(visits) != 2 || !visits[2-c.owner].perhaps {
			t.Errorf("%s: its shard has the visits %+v", name, visits)
		}
	}
}
