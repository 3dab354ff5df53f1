package fleet

import (
	"slices"
	"testing"
	"time"

	"prearm/internal/core/settlement"
	"prearm/protocol/unit"
)

// lowBetween is a grid with one dip.
func lowBetween(from, to time.Duration) grid {
	return func(t time.Duration) unit.Millihertz {
		if from <= t && t < to {
			return 49_600
		}
		return 50_000
	}
}

// closeWithAnyGap settles an event as it now is, and closes its statement.
func (g *group) closeWithAnyGap(id settlement.EventID) {
	g.t.Helper()
	r := g.cut(id, 1, 1, 1)
	r.Unmeasured = g.Meter.Trace.Unmeasured(r.Event)
	g.must(Command{Change: &Revise{Revision: *r}})
	c := g.closing(id, len(g.Statements[id]))
	c.AcceptGap = "there is no other recording"
	g.must(Command{Change: c})
}

// The meter is silent for a minute in a dip, which makes two events. Both are closed, and then the missing
// minute arrives. Reopening one statement must not take its event out of the books.
func TestReopeningAStatementDoesNotWithdrawItsEvent(t *testing.T) {
	g := founded(t)
	hz := lowBetween(10*time.Minute, 13*time.Minute)
	g.post(slices.Concat(hz.record(0, 11*time.Minute, time.Second), hz.record(12*time.Minute, time.Hour, time.Second)))
	g.closeWithAnyGap(1)
	g.closeWithAnyGap(2)
	g.post(hz.record(11*time.Minute, 12*time.Minute, time.Second))

	g.must(Command{Change: &Reopen{Event: 1}})
	if at := zero.Add(10*time.Minute + 30*time.Second); len(g.Meter.EventsMeeting(settlement.Span{From: at, To: at})) == 0 {
		t.Errorf("no event holds the start of the dip. The events are %+v, and settling event 1 gives: %v",
			g.Meter.Events, g.Apply(g.entry(Command{Change: &Revise{Revision: *g.cut(1, 1, 1, 1)}})))
	}
}

// The meter saw only the middle of a dip of six minutes, and the statement is closed. The whole recording then arrives.
func TestAReopenedEventHasBothEndsThatWerePostedWhileItWasClosed(t *testing.T) {
	for name, reopenFirst := range map[string]bool{"reopened and then posted": true, "posted and then reopened": false} {
		t.Run(name, func(t *testing.T) {
			g := founded(t)
			hz := lowBetween(10*time.Minute, 16*time.Minute)
			g.post(slices.Concat(hz.record(0, 9*time.Minute, time.Second), hz.record(11*time.Minute, 12*time.Minute, time.Second),
				hz.record(20*time.Minute, time.Hour, time.Second)))
			g.closeWithAnyGap(1)
			if reopenFirst {
				g.must(Command{Change: &Reopen{Event: 1}})
			}
			g.post(hz.record(9*time.Minute, 20*time.Minute, time.Second))
			g.must(Command{Change: &Reopen{Event: 1}})
			if e := g.Meter.Event(1); e == nil || e.End.Sub(e.Start) < 6*time.Minute || !e.Over {
				t.Errorf("the whole dip of six minutes was posted, and event 1 lasts %v: %+v", e.End.Sub(e.Start), g.Meter.Events)
			}
		})
	}
}

// The recording begins two seconds before the dip, so nothing is unmeasured. The time before it is posted after the close.
func TestAClosedRevisionKeepsItsTraceWhenAnEarlierRecordingIsPosted(t *testing.T) {
	g := founded(t)
	hz := lowBetween(10*time.Minute, 11*time.Minute)
	g.post(hz.record(10*time.Minute-2*time.Second, time.Hour, time.Second))
	g.closeWithAnyGap(1)
	earlier := grid(func(time.Duration) unit.Millihertz { return 49_900 })
	g.post(earlier.record(9*time.Minute, 10*time.Minute-2*time.Second, time.Second))

	c, _ := g.Case(1)
	closed := &c.Revisions[0]
	if trace := c.TraceOf(closed); trace.Sum() != closed.Trace {
		t.Errorf("the closed revision's series began at 50000 mHz, and now begins at %d mHz", trace.At(closed.Event.Shown().From))
	}
}

// A silence that is too short to be a hole is still listed as unmeasured, so it too can be filled while the statement is closed.
func TestAReopenedEventHasTheBriefSilencesThatWereFilledWhileItWasClosed(t *testing.T) {
	g := founded(t)
	from, to := 10*time.Minute, 12*time.Minute
	hz := lowBetween(from, to)
	g.post(slices.Concat(hz.record(0, from-time.Second, time.Second), hz.record(from+25*time.Second, to-25*time.Second, time.Second),
		hz.record(to+time.Second, time.Hour, time.Second)))
	g.closeWithAnyGap(1)
	g.post(hz.record(0, time.Hour, time.Second))
	if c, _ := g.Case(1); c.TraceOf(&c.Revisions[0]).Sum() != c.Revisions[0].Trace {
		t.Error("the closed revision's trace has changed")
	}

	g.must(Command{Change: &Reopen{Event: 1}})
	if c, _ := g.Case(1); c.Unmeasured != (settlement.Unmeasured{}) || c.Event.End.Sub(c.Event.Start) < to-from-time.Second {
		t.Errorf("the whole dip of two minutes was posted, and the event lasts %v, with %+v unmeasured", c.Event.End.Sub(c.Event.Start), c.Unmeasured)
	}
}

// The survivors of an accepted loss had lagged, so shard 1's log is now shorter than the last revision's cut of it.
func TestAnEventIsSettledAgainFromALogThatALossHasShortened(t *testing.T) {
	g := founded(t)
	g.post(dipAt(time.Minute))
	g.must(Command{Change: &Revise{Revision: *g.shortened(1000, g.cut(1, 1, 1, 1))}})
	g.refuses(Command{Change: &Revise{Revision: *g.shortened(10, g.cut(1, 2, 1, 1))}}, "holds reports that this one would not")

	g.must(Command{Change: &Loss{Group: 1, Number: 1}})
	g.refuses(Command{Change: &Revise{Revision: *g.shortened(10, g.cut(1, 1, 1, -1))}}, "every shard can be heard")
	g.must(Command{Change: &Revise{Revision: *g.shortened(10, g.cut(1, 1, 1, 1))}})
	g.must(Command{Change: g.closing(1, 2)})
}

// shortened makes a revision one of the present epoch, whose first cut is at the given index.
func (g *group) shortened(through uint64, r *settlement.Revision) *settlement.Revision {
	r.Epoch, r.Cuts[0].Through = g.Config.Epoch, through
	return r
}

// The clocks were fast when the last revision was made, and have been put right since.
func TestNoRevisionOfAnEarlierEpochOvertakesANewOne(t *testing.T) {
	g := founded(t)
	g.post(dipAt(time.Minute))
	first := g.cut(1, 1, 1, 1)
	first.Made = g.now.Add(time.Hour)
	for i := range first.Cuts {
		first.Cuts[i].Through += 1000
	}
	g.must(Command{Change: &Revise{Revision: *first}})

	g.must(Command{Change: &Loss{Group: 1, Number: 1}})
	g.must(Command{Change: &Revise{Revision: *g.shortened(10, g.cut(1, 1, 1, 1))}})
	g.must(Command{Change: g.closing(1, 2)})
}

// Promise 10. The event is over, but a few homes may have begun a long response that the meter's readings would not.
func TestAStatementDoesNotCloseUnaskedWhileMissingHomesMayStillRespond(t *testing.T) {
	g := founded(t)
	g.Meter.Watches = settlement.Watches{{TimedAt: 49_597, Timed: 30 * time.Minute}}
	g.Meter.Add(lowBetween(10*time.Minute, 11*time.Minute).record(0, 20*time.Minute, time.Second))
	for _, minute := range []time.Duration{20, 42} {
		r := g.cut(1, 1, 1, 1)
		r.Awaited = g.Meter.Spell(r.Event).Awaited(zero.Add(minute * time.Minute))
		r.Cuts[0].Totals.Devices[settlement.Missing], r.Cuts[0].Totals.Devices[settlement.Delivered] = 1, 9
		g.must(Command{Change: &Revise{Revision: *r}})
		refusal := g.Apply(g.entry(Command{Change: g.closing(1, len(g.Statements[1]))}))
		if closed := g.Meter.Event(1).Closed; closed != (minute > 41) {
			t.Errorf("at minute %d it is closed: %v (%v)", minute, closed, refusal)
		}
	}
}
