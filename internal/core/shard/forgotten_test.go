package shard_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"prearm/internal/core/directive"
	"prearm/internal/core/extract"
	"prearm/internal/core/filing"
	"prearm/internal/core/logbook"
	"prearm/internal/core/roster"
	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// The reply to the last request before the disaster comes late, or the home's own disk is put back too.
// The first restore may go wrong, and the same backup be restored again, however old it is.
func TestARestoredShardGrantsNoVersionAgain(t *testing.T) {
	for _, old := range []time.Duration{0, 90 * 24 * time.Hour} {
		w, l := armedLiar(t, static, 0)
		r := w.regions[0]
		backup := r.Snapshot()
		w.now += old
		for range 3 {
			l.ask(claiming(l.held, l.Rating))
			held := l.held
			before, _ := l.ask(claiming(held, l.Rating))
			w.now += time.Second
			w.restore(r, backup)
			after, _ := l.ask(claiming(held, 0))
			if after.Plan.Version <= before.Plan.Version || after.EpochMark == before.EpochMark {
				t.Errorf("before the restore it was sent %+v, and after it %+v", before, after)
			}
		}
	}
}

// Each group that goes on after an accepted loss begins an epoch in every shard, so two disasters can make sixteen.
func TestManyEpochsAndThenARestoreMakeNoSuspects(t *testing.T) {
	w := armed(t, 1, static, 100)
	r := w.regions[0]
	for range 17 {
		r.assignment.Epoch++
		w.run(time.Second)
	}
	w.run(5 * time.Minute)
	backup := r.Snapshot()
	w.run(time.Minute)
	w.restore(r, backup)
	w.run(5 * time.Minute) // fails if an honest home is a suspect
}

func TestOnlyACopyOrACheckpointRepeatsAReport(t *testing.T) {
	saved := checkin.Report{Nonce: 1, Number: 2, Crossing: 5, Baseline: 300, Duration: time.Minute, Energy: 9000}
	for name, c := range map[string]struct {
		edit    func(*checkin.Report)
		repeats bool
	}{
		"another date": {func(r *checkin.Report) { r.Crossing++ }, true},
		"a far date":   {func(r *checkin.Report) { r.Crossing = r.Crossing.Add(time.Hour) }, false},
		"another era too": {func(r *checkin.Report) {
			r.Dating.Others, r.Crossing = []checkin.Date{r.Date()}, r.Crossing.Add(time.Hour)
		}, true},
		"a date crowded out": {func(r *checkin.Report) {
			r.Crossing = r.Crossing.Add(time.Hour)
			r.Dating.Others = slices.Repeat([]checkin.Date{r.Date()}, checkin.MaxOtherDates)
		}, true},
		"a checkpoint":    {func(r *checkin.Report) { r.EarlyEnd, r.Duration, r.Energy = true, time.Second, 150 }, true},
		"an earlier peak": {func(r *checkin.Report) { r.EarlyEnd, r.Duration, r.Energy = true, time.Second, 9100 }, true},
		"another energy":  {func(r *checkin.Report) { r.Energy++ }, false},
		"another boot":    {func(r *checkin.Report) { r.Nonce++ }, false},
		"a later dip": {func(r *checkin.Report) {
			r.EarlyEnd, r.Duration, r.Energy, r.Crossing = true, time.Second, 150, r.Crossing.Add(time.Hour)
		}, false},
		"a longer one": {func(r *checkin.Report) { r.EarlyEnd, r.Duration = true, time.Hour }, false},
	} {
		r := saved
		c.edit(&r)
		if got := filing.Repeats(&r, &saved); got != c.repeats {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

// After the backup the lease is lengthened. Some homes are cut off with such plans, and it is shortened again.
// The plans of the homes that the restored shard can hear then tell of nothing.
func TestARestoreAllowsForALeaseThatWasLengthenedAndShortenedAgain(t *testing.T) {
	w := armed(t, 1, static, 100)
	r := w.regions[0]
	backup := r.Snapshot()
	w.reorder(r, func(o *directive.Assignment) { o.Terms.Lease = 20 * time.Minute })
	w.run(time.Minute)
	for _, h := range r.homes[:30] {
		h.dark = true
	}
	w.reorder(r, func(o *directive.Assignment) { o.Terms.Lease = static.Lease })
	w.run(time.Minute)
	w.restore(r, backup)
	w.run(5*time.Minute, w.every(time.Second, func() {
		if inForce := w.inForce(r, plan.Full); inForce > r.assignment.Share.Percent(110) {
			t.Fatalf("%d W are in force, of a share of %d W", inForce, r.assignment.Share)
		}
	}))
}

// staysWithinItsShare runs a region, and fails if too much is in force.
func (w *world) staysWithinItsShare(r *region, d time.Duration) {
	w.run(d, w.every(time.Second, func() {
		if inForce := w.inForce(r, plan.Full); inForce > r.assignment.Share.Percent(110) {
			w.t.Fatalf("%d W are in force, of a share of %d W", inForce, r.assignment.Share)
		}
	}))
}

func darken(homes []*home, dark bool) {
	for _, h := range homes {
		h.dark = dark
	}
}

// Only some homes are there when the lease is lengthened, and only the others after the restore.
func TestARestoreAllowsForALongerLeaseWhicheverHomesHeardOfIt(t *testing.T) {
	for _, there := range []int{30, 50, 59, 60, 70} {
		w := armed(t, 1, static, 100)
		r := w.regions[0]
		backup := r.Snapshot()
		darken(r.homes[there:], true)
		w.reorder(r, func(o *directive.Assignment) { o.Terms.Lease, o.Terms.CheckIn = 20*time.Minute, 200*time.Second })
		w.run(5 * time.Minute)
		for _, h := range r.homes[:there] {
			if h.plan.Lease <= static.Lease || h.left(w.now) == 0 {
				t.Fatalf("with %d homes there, one has %v left of a lease of %v", there, h.left(w.now), h.plan.Lease)
			}
		}
		darken(r.homes, false)
		darken(r.homes[:min(there, 50)], true)
		r.assignment.Terms = static
		for range 2 { // the first restore goes wrong
			w.restore(r, backup)
			w.staysWithinItsShare(r, 5*time.Minute)
		}
		darken(r.homes, false)
		w.until("learning", 20*time.Minute, func() bool { return !r.Summary().Learning })
	}
}

// The homes that hold long plans were enrolled after the backup, and none that it knows has heard of them.
func TestARestoreAllowsForLongLeasesOfHomesThatTheBackupNeverKnew(t *testing.T) {
	restoreWithoutNewcomers(t, 100)
}

func TestARestoreOfAFewHomesAllowsForLongLeasesOfThoseThatCameLater(t *testing.T) {
	restoreWithoutNewcomers(t, 15)
}

func TestALongerLeaseComesIntoForceWhileHalfOfTheHomesAreAway(t *testing.T) {
	w := armed(t, 1, static, 100)
	r := w.regions[0]
	darken(r.homes[50:], true)
	w.reorder(r, func(o *directive.Assignment) { o.Terms.Lease = 20 * time.Minute })
	w.run(5 * time.Minute)
	if r.homes[0].plan.Lease <= static.Lease {
		t.Error("a home that is heard still has the old lease")
	}
}

func restoreWithoutNewcomers(t *testing.T, homes int) {
	w := armed(t, 1, static, homes)
	r := w.regions[0]
	backup := r.Snapshot()
	darken(r.homes, true)
	for i := range 200 {
		name := fmt.Sprint("late-", i)
		late := roster.Applicant{ID: checkin.Place(name, []shard.ID{r.id}), Name: name, Rating: 5000}
		member := w.commit(r, shard.Entry{Order: &directive.Order{Enroll: []roster.Applicant{late}}}).Enrolled[0]
		r.homes = append(r.homes, &home{Member: member, offer: 2000})
	}
	w.reorder(r, func(o *directive.Assignment) { o.Terms.Lease = 20 * time.Minute })
	w.run(5 * time.Minute)
	darken(r.homes[:homes], false)
	darken(r.homes[homes:], true)
	r.assignment.Terms = static
	w.restore(r, backup)
	w.staysWithinItsShare(r, 5*time.Minute)
}

func TestReceiptsThatAreHeldAreNotStoredAgain(t *testing.T) {
	_, l := armedLiar(t, static, 0)
	file := func(first checkin.ReportNumber, energy unit.Millijoules) (stored int) {
		for number := range checkin.ReportNumber(50) {
			q := claiming(l.held, l.Rating)
			q.Reports = []checkin.Report{{Nonce: 1, Number: first + number, Crossing: 1, Duration: time.Millisecond, Energy: energy}}
			_, out := l.ask(q)
			stored += len(storedIn(t, out))
		}
		return stored
	}
	if got := []int{file(1, 5), file(1, 5), file(1<<51+1, 5), file(1<<51+1, 6)}; !slices.Equal(got, []int{50, 0, 50, 50}) {
		t.Errorf("it stored %v of the reports, their copies, some with other numbers, and some with another energy", got)
	}
}

// A thief files reports in a home's name until no more are taken.
func TestAThiefUsesUpNoHomesAllowanceBeyondTheTheft(t *testing.T) {
	for name, duration := range map[string]time.Duration{"bytes": 0, "time": time.Second} {
		t.Run(name, func(t *testing.T) {
			w, l := armedLiar(t, static, 0)
			number := checkin.ReportNumber(0)
			saved := func() bool {
				number++
				q := claiming(l.held, l.Rating)
				q.Reports = []checkin.Report{{Nonce: 1, Number: number, Crossing: 1, Duration: duration}}
				reply, _ := l.ask(q)
				return reply.Saved == number
			}
			for saved() {
			}
			w.reorder(w.regions[0], func(o *directive.Assignment) { o.LastTheft++ })
			for range 10 {
				if !saved() {
					t.Fatal("after the theft a report is not saved")
				}
			}
		})
	}
}

// The backup is taken in a dip. The restored shard hears of calm from others, and next hears this home in another dip.
func TestARestoreFromTheMiddleOfADipMakesNoSuspect(t *testing.T) {
	w, l := armedLiar(t, static, 0)
	r := w.regions[0]
	w.run(time.Minute)
	respond := func() {
		w.quiet = false
		w.run(3 * time.Second)
		for range 2 {
			l.ask(checkin.Request{Version: l.held.Version, Frozen: true})
		}
	}
	respond()
	backup := r.Snapshot()
	w.now += time.Hour
	w.restore(r, backup)
	w.quiet = true
	w.run(30 * time.Second)
	respond()
	if d, _ := r.Device(l.ID); d.Breaches != 0 {
		t.Errorf("it is suspected of %v", d.Breaches.Names())
	}
}

// A thief files a long report under a home's next number, with a date so vague that any would fit. The home then loses power in a dip.
func TestAReportThatEndedEarlyIsNoCheckpointOfAForgedOne(t *testing.T) {
	_, l := armedLiar(t, static, 0)
	for _, r := range []checkin.Report{
		{Nonce: 1, Number: 1, Crossing: 1, Dating: checkin.Dating{Uncertainty: 2 * time.Hour}, Duration: 20 * time.Second, Energy: 9000},
		{Nonce: 1, Number: 1, Crossing: unit.UTC(1).Add(time.Hour), Duration: time.Second, Energy: 150, EarlyEnd: true},
	} {
		q := claiming(l.held, l.Rating)
		q.Reports = []checkin.Report{r}
		if _, out := l.ask(q); len(storedIn(t, out)) != 1 {
			t.Errorf("%+v is not stored", r)
		}
	}
}

// The home was first enrolled after the backup, and has the receipt of a long dip since then.
func TestAHomeThatIsEnrolledAgainAfterARestoreHasItsReceiptsSaved(t *testing.T) {
	w, l := armedLiar(t, static, 0)
	r := w.regions[0]
	backup := r.Snapshot()
	w.now += time.Hour
	w.restore(r, backup)
	w.run(time.Second)
	late := *l.home
	late.ID, late.Name = l.ID+1<<40, "late"
	w.commit(r, shard.Entry{Order: &directive.Order{Enroll: []roster.Applicant{late.Applicant}}})
	l = &liar{w: w, home: &late}
	for number, duration := range []time.Duration{15 * time.Minute, time.Hour} {
		report := checkin.Report{Nonce: 1, Number: checkin.ReportNumber(number + 1), Crossing: 1, Duration: duration}
		reply, _ := l.ask(checkin.Request{Reports: []checkin.Report{report}})
		if saved, fits := reply.Saved == report.Number, number == 0; saved != fits {
			t.Errorf("an hour after the backup, a report of %v more is saved: %v", duration, saved)
		}
	}
}

// A thief files parts under a home's next number. It may do so again once the true report is saved.
func TestAReportIsJoinedToItsOwnPartsAndNoForgedOnes(t *testing.T) {
	points := func(from, to int, watts unit.Watts) (power []checkin.Breakpoint) {
		for i := from; i < to; i++ {
			power = append(power, checkin.Breakpoint{After: time.Duration(i) * time.Second, Watts: watts})
		}
		return power
	}
	var x extract.Extract
	var index uint64
	file := func(into *[]filing.Filed, from, to int, watts unit.Watts) {
		index++
		*into = append(*into, filing.Filed{Index: index, Device: 1, Report: checkin.Report{Nonce: 1, Number: 1, Skipped: from, Power: points(from, to, watts)}})
	}
	file(&x.Parts, 0, 9, 0)
	file(&x.Parts, 0, 3, 500)
	file(&x.Parts, 3, 6, 500)
	file(&x.Parts, 0, 2, 500) // sent again
	file(&x.Reports, 6, 8, 500)
	file(&x.Parts, 0, 9, 1)
	x.JoinParts()
	if got := x.Reports[0].Report.Power; !slices.Equal(got, points(0, 8, 500)) {
		t.Errorf("its power is %v", got)
	}
}

// enrolledAfterAGap enrols a device after a gap of two hours. It returns the device's extract, and the middle of the gap.
func enrolledAfterAGap(t *testing.T, forget func(*world, *region), holds *plan.Curve) (extract.Extract, unit.UTC) {
	w := armed(t, 1, static, 10)
	r := w.regions[0]
	dip := r.Summary().Time.Add(time.Hour)
	w.now += 2 * time.Hour
	forget(w, r)
	w.run(time.Second)
	late := r.homes[0].Applicant
	late.ID, late.Name, late.Holds = late.ID+1<<40, "late", holds
	if out := w.commit(r, shard.Entry{Order: &directive.Order{Enroll: []roster.Applicant{late}}}); out.Err != nil {
		t.Fatal(out.Err)
	}
	s, err := shard.Restore(r.Snapshot())
	if err != nil {
		t.Fatal(err)
	}
	return s.BeginExtract(extract.Query{Through: 1 << 60, Device: late.ID}), dip
}

// memberAnHourAfterTheBackup reports whether such a device's reports may be placed in the middle of the gap.
func memberAnHourAfterTheBackup(t *testing.T, forget func(*world, *region), holds *plan.Curve) bool {
	x, dip := enrolledAfterAGap(t, forget, holds)
	enrolled, _ := x.Members[0].Told(&x.Timeline)
	if enrolled.Time < dip.Add(-time.Hour-time.Minute) {
		t.Errorf("it is said to have been enrolled at %v, before the backup", enrolled.Time)
	}
	return enrolled.Time < dip
}

// settledAround settles an event that comes so long after the middle of a restore's gap, for a device that is enrolled after the gap.
func settledAround(t *testing.T, holds *plan.Curve, after time.Duration) (totals settlement.Totals) {
	x, dip := enrolledAfterAGap(t, restoreNow, holds)
	x, err := extract.DecodeExtract(extract.NewWriter(extract.Query{Through: x.Through}, x).Bytes())
	if err != nil {
		t.Fatal(err)
	}
	r := &settlement.Revision{Event: settlement.Event{ID: 1, Start: dip.Add(after), End: dip.Add(after + time.Minute)}}
	tally, folded := r.NewTally(), r.Fold(&x)
	tally.Add(folded)
	tally.Apply(folded)
	for _, record := range folded.Records {
		totals.Devices[record.Status()]++
	}
	return totals
}

func restoreNow(w *world, r *region) { w.restore(r, r.Snapshot()) }

func TestAHomeThatIsEnrolledAgainIsAMemberSinceTheBackup(t *testing.T) {
	calledBack := func(w *world, r *region) { // B1150
		since := r.Summary().Time
		w.commit(r, shard.Entry{Order: &directive.Order{Past: logbook.Past{{From: since, To: since.Add(2 * time.Hour)}}}})
	}
	for name, forget := range map[string]func(*world, *region){"a restore": restoreNow, "a loss": func(_ *world, r *region) { r.NoteLoss(1) }, "a call": calledBack} {
		if !memberAnHourAfterTheBackup(t, forget, &plan.Curve{}) {
			t.Errorf("after %s, a home that holds a credential was no member in the forgotten time", name)
		}
		if memberAnHourAfterTheBackup(t, forget, nil) {
			t.Errorf("after %s, a new home was a member in the forgotten time", name)
		}
	}
}

// The shard is told the same whether the forgotten enrolment came before the dip or, as here, after it.
func TestAHomeThatIsEnrolledAgainIsNoMemberBeforeItsForgottenEnrolment(t *testing.T) {
	if got := settledAround(t, &plan.Curve{}, 0); got.Records() != 0 || got.Devices[settlement.MembershipUnknown] != 1 {
		t.Errorf("in a dip before it was first enrolled, the devices by status are %v", got.Devices)
	}
}

// The shard is told the same as of a home that is new.
func TestAHomeThatIsEnrolledAgainWithoutItsCredentialIsListedSinceTheBackup(t *testing.T) {
	if got := settledAround(t, nil, 0); got.Devices[settlement.MembershipUnknown] != 1 {
		t.Errorf("in a dip since the backup, the devices by status are %v", got.Devices)
	}
}

// The lease was lengthened a little after the backup. Some homes claim plans of an hour.
func TestLiarsDoNotProlongARestoreThatWaitsForALongerLease(t *testing.T) {
	for _, liars := range []int{0, 1, 4, 50} {
		w := armed(t, 1, static, 100)
		r := w.regions[0]
		backup := r.Snapshot()
		w.reorder(r, func(o *directive.Assignment) { o.Terms.Lease = 2 * static.Lease })
		w.run(2 * static.Lease)
		for _, h := range r.homes[:liars] {
			h.horizon = checkin.MaxHorizon
		}
		r.assignment.Terms = static
		w.restore(r, backup)
		if w.run(2 * static.Lease); !r.Summary().Learning {
			t.Errorf("with %d liars it has not waited for the longer lease", liars)
		}
		if w.run(2 * static.Lease); r.Summary().Learning {
			t.Errorf("with %d liars it is still learning", liars)
		}
	}
}

// The backup is taken while the fleet holds for another group's loss. The lease is lengthened later, with
// some homes away, and only those are heard after the restore.
func TestARestoreOfABackupFromJustAfterALossWaitsOutTheLongestLease(t *testing.T) {
	w := armed(t, 1, static, 100)
	r := w.regions[0]
	hold := func(on bool) { w.reorder(r, func(o *directive.Assignment) { o.Hold = on }) }
	r.assignment.Epoch++
	hold(true)
	w.run(time.Second)
	backup := r.Snapshot()
	hold(false)
	w.until("learning", 2*static.Lease, r.relearnt)
	darken(r.homes[70:], true)
	w.reorder(r, func(o *directive.Assignment) { o.Terms.Lease = 20 * time.Minute })
	w.run(time.Minute)
	darken(r.homes[:70], true)
	darken(r.homes[70:], false)
	r.assignment.Terms, r.assignment.Hold = static, true
	w.restore(r, backup)
	w.run(time.Second)
	hold(false) // there is no other region to wait for
	w.staysWithinItsShare(r, 10*time.Minute)
	darken(r.homes, false)
	w.until("learning", 25*time.Minute, r.relearnt)
}

func TestASecondDisasterLeavesAHomeThatIsEnrolledAgainAMemberSinceTheFirst(t *testing.T) {
	disasters := map[string]func(*world, *region){
		"a restore": restoreNow,
		"a loss":    func(_ *world, r *region) { r.NoteLoss(r.Summary().Loss + 1) },
	}
	for a, first := range disasters {
		for b, second := range disasters {
			both := func(w *world, r *region) {
				first(w, r)
				w.run(time.Second)
				second(w, r)
			}
			if !memberAnHourAfterTheBackup(t, both, &plan.Curve{}) {
				t.Errorf("after %s and then %s, it was no member in the time that was forgotten first", a, b)
			}
		}
	}
}

// It is enrolled without its credential an hour after the restore, and had no power in a dip in between.
func TestAHomeThatComesBackWithAPlanHasARecordSinceTheRestore(t *testing.T) {
	for version, want := range map[plan.Version]int{0: 0, 7: 1} {
		w := armed(t, 1, static, 10)
		r := w.regions[0]
		restoreNow(w, r)
		w.run(time.Minute)
		dip := r.Summary().Time
		w.run(time.Minute)
		late := roster.Applicant{ID: checkin.Place("late", []shard.ID{r.Summary().Shard}), Name: "late", Rating: 3000}
		w.commit(r, shard.Entry{Order: &directive.Order{Enroll: []roster.Applicant{late}}})
		before := r.Summary().Index
		first := checkin.Request{Number: checkin.NewNumber(1, 1), Nonce: 1, Version: version}
		w.commit(r, shard.Entry{CheckIns: shard.Batch{}.Append(late.ID, first.Append(nil))})
		s, err := shard.Restore(r.Snapshot())
		if err != nil {
			t.Fatal(err)
		}
		records := func(through uint64) int {
			revision := &settlement.Revision{Event: settlement.Event{ID: 1, Start: dip, End: dip + 5000}}
			revision.Around.Clocks.TrustWall = true
			q := extract.Query{Through: through, Device: late.ID, Clocks: revision.Around.Clocks}
			x, _ := extract.DecodeExtract(extract.NewWriter(q, s.BeginExtract(q)).Bytes())
			tally, folded := revision.NewTally(), revision.Fold(&x)
			tally.Add(folded)
			tally.Apply(folded)
			return settlement.Total(folded.Records).Devices[settlement.Missing]
		}
		if earlier, got := records(before), records(s.Summary().Index); earlier != 0 || got != want {
			t.Errorf("with plan %d it has %d records, and %d in a revision from before it was heard", version, got, earlier)
		}
	}
}
