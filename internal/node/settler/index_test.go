package settler

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"prearm/internal/core/extract"
	"prearm/internal/core/sales"
	"prearm/internal/core/settlement"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// measured gives the fleet a trace with no hole, and a dip of each length, so far apart.
func (f *madeUpFleet) measured(apart time.Duration, lengths ...time.Duration) *madeUpFleet {
	var trace settlement.Trace
	for at := -time.Minute; at < time.Duration(len(lengths)-1)*apart+2*time.Minute; at += time.Second {
		hz := plan.Nominal
		if at >= 0 && int(at/apart) < len(lengths) && at%apart < lengths[at/apart] {
			hz = 49_600
		}
		trace = append(trace, settlement.Sample{At: crossing.Add(at), Frequency: hz})
	}
	f.meter.TrustWall = true
	f.meter.Add(trace)
	return f
}

// oneHome returns a fleet whose home has saved some reports, one in each entry. Like a real one, its archive
// leaves the first out of a query that begins over ten minutes after the first dip.
func oneHome(reports ...checkin.Report) *madeUpFleet {
	return &madeUpFleet{
		homes: 1, deposits: len(reports),
		deposit:    func(n int, add func(int, *checkin.Report)) { add(0, &reports[n]) },
		passedOver: func(n int, q extract.Query) bool { return n == 0 && q.From > crossing.Add(10*time.Minute) },
	}
}

// ofADip is a report of a dip of 20 s. It is dated, unless it is given two bounds.
func ofADip(nonce checkin.Nonce, number checkin.ReportNumber, when ...unit.UTC) checkin.Report {
	r := checkin.Report{Nonce: nonce, Number: number, Version: 1, Curve: plan.Curve{Watts: 1000}, Depth: 200, Duration: 21 * time.Second}
	if len(when) == 1 {
		r.Crossing = when[0]
	} else {
		r.Dating.NotBefore.Time, r.Dating.NotAfter.Time = when[0], when[1]
	}
	return r
}

// settle drafts the nth event, from zero, and returns the revision with its only home's status.
func (f *madeUpFleet) settle(t *testing.T, s *Settler, n int) (*settlement.Revision, settlement.Status) {
	t.Helper()
	d, err := s.Draft(t.Context(), f.caseOf(f.meter.Events[n], settlement.Measured), nil)
	if err != nil || len(d.Revision.Cuts) != 1 {
		t.Fatalf("the cuts are %+v, and the error is %v", d.Revision.Cuts, err)
	}
	return &d.Revision, settlement.Status(slices.Index(d.Revision.Cuts[0].Totals.Devices[:], 1))
}

// placedIn returns the event of each report that the index has for the time round the nth event.
func (f *madeUpFleet) placedIn(t *testing.T, s *Settler, n int) (events []settlement.EventID) {
	t.Helper()
	span := f.meter.Events[n].Reports()
	err := s.Placements(t.Context(), 1, 0, span, f.meter.Surroundings(span), func(p Placed) { events = append(events, p.Event) })
	if err != nil {
		t.Fatal(err)
	}
	return events
}

const dip = 20 * time.Second

// Lines 25 and 31. The home missed a dip an hour after a like one. A copy of its card has brought the first one's report again.
func TestAnOldCardsCopyLeavesAMissedEventMissing(t *testing.T) {
	early, second := crossing.Add(-30*time.Second), crossing.Add(time.Hour)
	between := ofADip(2, 53, second.Add(-time.Minute))
	between.Duration = 2 * time.Second
	f := oneHome(ofADip(1, 1, early, crossing.Add(time.Minute)), between, ofADip(1, 1, early, second.Add(time.Minute)))
	s := f.measured(time.Hour, dip, dip).settler(1)
	for n, want := range []settlement.Status{settlement.Delivered, settlement.Missing} {
		if _, status := f.settle(t, s, n); status != want {
			t.Errorf("in event %d the home is %v", n+1, status)
		}
	}
	if got := f.placedIn(t, s, 1); len(got) != 0 {
		t.Errorf("the copy is listed, in the events %v", got)
	}
}

// Line 25. A false trip just before the missed dip casts doubt by itself. The copy must add none, and not be paid.
func TestAnOldCardsCopyChangesNoRecordBesideAFalseTrip(t *testing.T) {
	early, second := crossing.Add(-30*time.Second), crossing.Add(time.Hour)
	trip := ofADip(2, 53, second.Add(-20*time.Second))
	trip.Duration = 2 * time.Second
	reports := []checkin.Report{ofADip(1, 1, early, crossing.Add(time.Minute)), trip, ofADip(1, 1, early, second.Add(time.Minute))}
	status := func(reports []checkin.Report) settlement.Status {
		f := oneHome(reports...)
		_, status := f.settle(t, f.measured(time.Hour, dip, dip).settler(1), 1)
		return status
	}
	if without, with := status(reports[:2]), status(reports); with != without || with == settlement.Delivered {
		t.Errorf("the home is %v, and with the copy it is %v", without, with)
	}
}

// Line 31. The home's sensor stuck, so only its date placed the report. The copy has none, and fits just the other dip.
func TestAnOldCardsCopyThatFitsOnlyAnotherEventIsNotPaidThere(t *testing.T) {
	for number, want := range map[checkin.ReportNumber]settlement.Status{1: settlement.Missing, 2: settlement.Delivered} {
		f := oneHome(ofADip(1, 1, crossing), ofADip(1, number, crossing.Add(-30*time.Second), crossing.Add(time.Hour+time.Minute)))
		s := f.measured(time.Hour, dip/2, dip).settler(1)
		first, paid := f.settle(t, s, 0)
		f.closed = append(f.closed, *first)
		second, status := f.settle(t, s, 1)
		if err := s.CheckPaidOnce(t.Context(), second); paid != settlement.Delivered || status != want || err != nil {
			t.Errorf("with report %d the home is %v and %v, and closing gives %v", number, paid, status, err)
		}
	}
}

// Lines 23 and 25. The home answered a dip, lost its state, and has no date for a like one. Any others between them are shorter.
func TestABlankCardsReportIsPaidLongAfterALikeDip(t *testing.T) {
	for _, c := range []struct {
		apart   time.Duration
		between int
	}{{80 * time.Second, 0}, {time.Hour, 0}, {2 * time.Minute, 150}} {
		last := c.between + 1
		f := oneHome(ofADip(1, 2, crossing), ofADip(2, 1, crossing.Add(-10*time.Second), crossing.Add(time.Duration(last)*c.apart+10*time.Second)))
		s := f.measured(c.apart, slices.Concat([]time.Duration{dip}, slices.Repeat([]time.Duration{dip / 2}, c.between), []time.Duration{dip})...).settler(1)
		if _, status := f.settle(t, s, last); status != settlement.Delivered {
			t.Errorf("%+v: the home is %v", c, status)
		}
		if _, status := f.settle(t, s, last/2); c.between > 0 && status != settlement.Missing {
			t.Errorf("%+v: in a dip that it missed the home is %v", c, status)
		}
		if got := f.placedIn(t, s, last); !slices.Equal(got, []settlement.EventID{settlement.EventID(last + 1)}) {
			t.Errorf("%+v: its reports of that time are listed in the events %v", c, got)
		}
	}
}

// Promise 10. Had the home missed the first dip, the report could be of either.
func TestABlankCardsReportIsUnplacedBesideALikeDipThatItsHomeMissed(t *testing.T) {
	f := oneHome(ofADip(1, 2, crossing), ofADip(2, 1, crossing.Add(-10*time.Second), crossing.Add(2*time.Hour+10*time.Second)))
	s := f.measured(time.Hour, dip, dip, dip).settler(1)
	for n, want := range []settlement.Status{settlement.Delivered, settlement.Unplaced, settlement.Unplaced} {
		if _, status := f.settle(t, s, n); status != want {
			t.Errorf("in event %d the home is %v", n+1, status)
		}
	}
}

// Line 27, and promise 8: one home's wide date holds up the deletion of nothing.
func TestARevisionKeepsItsBytesOnceTheHistoryThatItReadIsDeleted(t *testing.T) {
	f := oneHome(ofADip(1, 2, crossing), ofADip(2, 1, crossing.Add(-10*time.Second), crossing.Add(time.Hour+10*time.Second)))
	s := f.measured(time.Hour, dip, dip).settler(1)
	r, _ := f.settle(t, s, 1)
	var before, after bytes.Buffer
	err := s.WriteRecords(t.Context(), r, settlement.CSV, &before)
	f.passedOver = func(n int, _ extract.Query) bool { return n == 0 }
	if err = errors.Join(err, s.WriteRecords(t.Context(), r, settlement.CSV, &after)); err != nil || delivered(r) != 1 || before.String() != after.String() {
		t.Errorf("the records were\n%s\nand are\n%s\nThe error is %v", &before, &after, err)
	}
}

// Line 31. The reports were paid under a wrong recording. A node reads a closed statement's only once.
func TestClosingComparesTheListsOfWhatIsPaid(t *testing.T) {
	f, reads := oneHome(ofADip(1, 1, crossing)), 0
	s := f.measured(time.Hour, dip).settler(1)
	first, _ := f.settle(t, s, 0)
	f.closed = append(f.closed, *first)
	f.meter.Events[0].ID++
	second, _ := f.settle(t, s, 0)
	f.passedOver = func(int, extract.Query) bool { reads++; return false }
	for _, want := range []int{3, 1} {
		reads = 0
		if err := s.CheckPaidOnce(t.Context(), second); !errors.Is(err, ErrPaidTwice) || reads != want {
			t.Errorf("after %d reads the error is %v", reads, err)
		}
	}
}

// B1704. An earlier dip's responses, under a forgotten sale, can excuse too much power and never too little.
func TestOnlyAnExcessIsDoubtedAfterADipUnderAForgottenSale(t *testing.T) {
	for sold, doubted := range map[unit.Watts]bool{500: true, 2000: false} {
		r := ofADip(1, 1, crossing)
		r.Power, r.Energy = []checkin.Breakpoint{{}, {After: 100 * time.Millisecond, Watts: 1000}, {After: dip, Watts: 1000}}, 20_000_000
		f := oneHome(r).measured(time.Hour, dip)
		c, duty := f.event(settlement.Measured), sales.Duty{Product: contract.Static, Endurance: time.Hour, Watts: sold}
		c.Terms = sales.Terms{Duty: duty, MayExcuseExcess: true, Parts: []sales.Part{{Steps: []sales.Step{{Duties: []sales.Duty{duty}}}}}}
		d, err := f.settler(1).Draft(t.Context(), c, nil)
		if err != nil || d.Revision.Score.K() != 0 || d.Revision.Assumed() != doubted {
			t.Errorf("with %d W sold, the score is %v and the excess %v (%v)", sold, d.Revision.Score, d.Revision.Excess, err)
		}
	}
}
