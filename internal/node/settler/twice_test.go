package settler

import (
	"errors"
	"testing"
	"time"

	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
)

// Line 31.
func TestAnOldCardsReportIsNotPaidAgain(t *testing.T) {
	if s, missed := missedBeforeAnOldCard(t); delivered(missed) > 0 && s.CheckPaidOnce(t.Context(), missed) == nil {
		t.Error("the report is paid in both statements")
	}
}

// missedBeforeAnOldCard drafts a dip that a home missed, an hour after a like one. A copy of its card has brought the first one's report again.
func missedBeforeAnOldCard(t *testing.T) (*Settler, *settlement.Revision) {
	second := crossing.Add(time.Hour)
	paid := checkin.Report{Nonce: 1, Number: 1, Version: 1, Curve: plan.Curve{Watts: 1000}, Depth: 200, Duration: 21 * time.Second}
	between, copied := paid, paid
	between.Nonce, between.Number, between.Crossing, between.Duration = 2, 53, second.Add(-20*time.Second), 2*time.Second
	paid.Dating.NotBefore.Time, paid.Dating.NotAfter.Time = crossing.Add(-30*time.Second), crossing.Add(time.Minute)
	copied.Dating.NotBefore, copied.Dating.NotAfter.Time = paid.Dating.NotBefore, second.Add(time.Minute)

	f := &madeUpFleet{homes: 1, deposits: 1}
	f.deposit = func(n int, add func(int, *checkin.Report)) { add(0, []*checkin.Report{&paid, &between, &copied}[n]) }
	f.passedOver = func(n int, q shard.Query) bool { return n == 0 && q.From > paid.Dating.NotAfter.Time }
	s := f.dips(49_600, 20*time.Second).settler(1)
	d, err := s.Draft(t.Context(), f.event(settlement.Wall), nil)
	if err != nil || delivered(&d.Revision) != 1 {
		t.Fatalf("the first event does not pay it: %v", err)
	}
	f.closed, f.deposits = append(f.closed, d.Revision), 3

	f.dipsAt(crossing.Add(140*time.Second), plan.Nominal, 3330*time.Second) // so that the trace has no hole
	e := f.dipsAt(second, 49_600, 20*time.Second).meter.Events[1]
	if d, err = s.Draft(t.Context(), f.caseOf(e, settlement.Wall), nil); err != nil {
		t.Fatal(err)
	}
	return s, &d.Revision
}

// Line 31. The home's sensor reads low, so only its date placed the report. The copy has none, and fits just the deeper dip.
func TestAnOldCardsCopyThatFitsOnlyAnotherEventCannotBeClosed(t *testing.T) {
	second := crossing.Add(time.Hour)
	for number, want := range map[checkin.ReportNumber]error{1: ErrPaidTwice, 2: nil} {
		paid := checkin.Report{Nonce: 1, Number: 1, Version: 1, Curve: plan.Curve{Watts: 1000}, Depth: 400, Duration: 21 * time.Second}
		copied := paid
		paid.Crossing, copied.Number = crossing, number
		copied.Dating.NotBefore.Time, copied.Dating.NotAfter.Time = crossing.Add(-30*time.Second), second.Add(time.Minute)

		f := &madeUpFleet{homes: 1, deposits: 1}
		f.deposit = func(n int, add func(int, *checkin.Report)) { add(0, []*checkin.Report{&paid, &copied}[n]) }
		s := f.dips(49_600, 20*time.Second).settler(1)
		settle := func(e settlement.Event) settlement.Revision {
			d, err := s.Draft(t.Context(), f.caseOf(e, settlement.Measured), nil)
			if err != nil || delivered(&d.Revision) != 1 {
				t.Fatalf("event %d does not pay it: %v", e.ID, err)
			}
			return d.Revision
		}
		f.closed = append(f.closed, settle(f.meter.Events[0]))
		f.deposits = 2
		f.dipsAt(crossing.Add(140*time.Second), plan.Nominal, 3330*time.Second)
		again := settle(f.dipsAt(second, 49_400, 20*time.Second).meter.Events[1])
		if err := s.CheckPaidOnce(t.Context(), &again); !errors.Is(err, want) {
			t.Errorf("report %d: %v, want %v", number, err, want)
		}
	}
}

// Lines 23 and 25.
func TestABlankCardsReportIsPaidSoonAfterALikeDip(t *testing.T) {
	if delivered(answeredOnABlankCard(t, 80*time.Second)) != 1 {
		t.Error("the blank card's report is not paid")
	}
}

// answeredOnABlankCard drafts the second of two like dips. The home lost its state between them, and has no date for the second.
func answeredOnABlankCard(t *testing.T, apart time.Duration) *settlement.Revision {
	second := crossing.Add(apart)
	dated := checkin.Report{Nonce: 1, Number: 2, Version: 1, Curve: plan.Curve{Watts: 1000}, Depth: 200, Duration: 21 * time.Second}
	blank := dated
	dated.Crossing, blank.Nonce, blank.Number = crossing, 2, 1
	blank.Dating.NotBefore.Time, blank.Dating.NotAfter.Time = crossing.Add(-10*time.Second), second.Add(10*time.Second)

	f := &madeUpFleet{homes: 1, deposits: 2}
	f.deposit = func(n int, add func(int, *checkin.Report)) { add(0, []*checkin.Report{&dated, &blank}[n]) }
	var trace settlement.Trace
	for at := -time.Minute; at < apart+time.Minute; at += time.Second {
		hz := plan.Nominal
		if at >= 0 && at%apart < 20*time.Second {
			hz = 49_600
		}
		trace = append(trace, settlement.Sample{At: crossing.Add(at), Frequency: hz})
	}
	f.meter.TrustWall = true
	f.meter.Add(trace)
	e := f.meter.Events[1]
	d, err := f.settler(1).Draft(t.Context(), f.caseOf(e, settlement.Wall), nil)
	if err != nil {
		t.Fatal(err)
	}
	return &d.Revision
}
