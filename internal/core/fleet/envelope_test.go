package fleet

import (
	"slices"
	"testing"
	"time"

	"prearm/internal/core/settlement"
	"prearm/internal/core/timeline"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

func TestASlowClockDoesNotBackdateATimedProduct(t *testing.T) {
	g := founded(t)
	g.Config.Envelope.LeastSustain, g.Config.Envelope.Timed = 30*time.Second, 30*time.Second
	change := Command{Change: &Amend{Schedule: contract.Schedule{Standing: sold(contract.NordicFFR, 1000, 100)}}}
	change.Clocks.Meter = g.Time.Add(time.Minute)
	g.must(change)
	if w := g.Meter.Watches; len(w) != 1 || w[0].Timed == 0 || w[0].From != change.Clocks.Meter {
		t.Errorf("it was sold at %v by the meter, and events are found by %+v", change.Clocks.Meter, w)
	}
}

// The nodes have just restarted with slow clocks, and have yet to hear the meter.
func TestASlowClockDoesNotEndATimedProductInWhatTheMeterHasPosted(t *testing.T) {
	g := founded(t)
	g.Config.Envelope.LeastSustain, g.Config.Envelope.Timed = 30*time.Second, 30*time.Second
	g.must(Command{Change: &Amend{Schedule: contract.Schedule{Standing: sold(contract.NordicFFR, 1000, 100)}}})
	now := g.Time.Add(time.Hour)
	if err := g.Meter.AddLive(timeline.RunID{Boot: 1}, settlement.Trace{{At: now - 100, Frequency: 50_000}, {At: now, Frequency: 50_000}}, nil, now); err != nil {
		t.Fatal(err)
	}
	g.must(Command{Change: &Amend{Schedule: contract.Schedule{Standing: sold(contract.Static, 1000, 100)}, IfVersion: g.Config.Version}})
	if w := g.Meter.Watches; len(w) != 2 || w[0].Timed == 0 || w[1].From != now {
		t.Errorf("the meter has posted until %v, and events are found by %+v", now, w)
	}
}

// A seller's nodes have clocks that are ahead by so much. Its times are true seconds.
type seller struct {
	*group
	ahead time.Duration
}

func newSeller(t *testing.T, ahead time.Duration) seller {
	g := founded(t)
	g.Config.Envelope.LeastSustain, g.Config.Envelope.Timed = 30*time.Second, 30*time.Second
	return seller{g, ahead}
}

func afterZero(seconds int) unit.UTC { return zero.Add(time.Duration(seconds) * time.Second) }

func (s seller) apply(at int, change Change) {
	s.now = afterZero(at).Add(s.ahead)
	s.must(Command{Clocks: Clocks{Clock: 7, At: unit.Instant(time.Duration(at) * time.Second)}, Change: change})
}

func (s seller) sell(at int, p contract.Product) {
	s.apply(at, &Amend{Schedule: contract.Schedule{Standing: sold(p, 1000, 100)}, IfVersion: s.Config.Version})
}

// post posts traceOf, with a reading of the leader's clock.
func (s seller) post(boot uint64, from, to, fast int) {
	reading, clockZero := timeline.Millis(1000*to), afterZero(fast)
	trip := timeline.Tie{Clock: 7, From: reading, To: reading, Zero: timeline.Range{From: clockZero - 5, To: clockZero + 5}}
	s.apply(to, &Measure{Run: timeline.RunID{Boot: boot}, Samples: traceOf(from, to, fast), Trips: []timeline.Tie{trip}})
}

// traceOf has a dip of 5 s at 50 s, and every 100 s after that, by a clock that is fast by some seconds.
func traceOf(from, to, fast int) (trace settlement.Trace) {
	for second := from; second <= to; second++ {
		sample := settlement.Sample{At: afterZero(second + fast), Frequency: 50_000}
		if 50 <= second%100 && second%100 < 55 {
			sample.Frequency = 49_400
		}
		trace = append(trace, sample)
	}
	return trace
}

// wantTimed says of each event whether it lasts for a timed response.
func (s seller) wantTimed(t *testing.T, want ...bool) {
	t.Helper()
	if !slices.EqualFunc(s.Meter.Events, want, func(e settlement.Event, timed bool) bool {
		return e.Timed == timed && (e.End.Sub(e.Start) > 34*time.Second) == timed
	}) {
		t.Errorf("the events are %+v, by %+v; want them timed as %v", s.Meter.Events, s.Meter.Watches, want)
	}
}

// The nodes hear the meter only after the sales. Its backlog has dips on each side of them.
func TestAWrongClockDoesNotMoveATimedProductInABacklog(t *testing.T) {
	for name, earlier := range map[string]uint64{"a new meter": 0, "the same meter": 1, "it has restarted": 2} {
		for _, ahead := range []time.Duration{72 * time.Hour, -72 * time.Hour} {
			t.Run(name+", "+ahead.String(), func(t *testing.T) {
				s := newSeller(t, ahead)
				if earlier != 0 {
					s.post(earlier, 1, 2, 0)
				}
				s.sell(100, contract.NordicFFR)
				s.sell(200, contract.Static) // the timed plans last for a lease more
				s.post(1, 10, 400, 0)
				s.wantTimed(t, false, true, true, false)
			})
		}
	}
}

// The meter is 55 s fast when the product is sold, and the operator then imports the true recording.
func TestATrueRecordingMovesATimedProductWithTheDips(t *testing.T) {
	for name, parts := range map[string][][2]int{"at once": {{10, 249}}, "in order": {{10, 190}, {190, 249}}, "backwards": {{190, 249}, {10, 190}}} {
		t.Run(name, func(t *testing.T) {
			s := newSeller(t, 0)
			s.post(1, 10, 100, 55)
			s.sell(100, contract.NordicFFR)
			s.post(1, 101, 194, 55)
			s.wantTimed(t, false, true)
			whole := settlement.Span{From: afterZero(10), To: afterZero(249)}
			for _, part := range parts {
				span := settlement.Span{From: afterZero(part[0]), To: afterZero(part[1])}
				s.apply(300, &Replace{Span: span, Whole: whole, Samples: traceOf(part[0], part[1], 0), Reason: "the meter was fast"})
			}
			s.wantTimed(t, false, true)
		})
	}
}

// Promise 10. The meter was 55 s fast, and a timed product was first sold between its two dips.
func TestSeveralTrueRecordingsMoveATimedProductWithTheDips(t *testing.T) {
	s := newSeller(t, 0)
	s.post(1, 10, 100, 55)
	s.sell(100, contract.NordicFFR)
	s.post(1, 101, 194, 55)
	for _, part := range [][2]int{{10, 190}, {190, 249}} {
		span := settlement.Span{From: afterZero(part[0]), To: afterZero(part[1])}
		s.apply(300, &Replace{Span: span, Whole: span, Samples: traceOf(part[0], part[1], 0), Reason: "the meter was fast"})
	}
	s.wantTimed(t, false, true)
}

// Promise 10. The response outlasts the margin that is kept round an event that is not timed.
func TestSeveralTrueRecordingsMoveALongTimedProductInAnyOrder(t *testing.T) {
	for _, parts := range [][][2]int{{{10, 245}, {245, 1000}, {1000, 1055}}, {{1000, 1055}, {10, 245}, {245, 1000}}} {
		s, long := newSeller(t, 0), sold(contract.NordicFFR, 1000, 100)
		d := contract.NordicFFR.Definition()
		d.Name, d.Endurance = "long", 70
		long.Product, _ = d.Product()
		s.Config.Envelope.Timed = long.Product.Endurance
		s.post(1, 10, 120, 55)
		s.apply(120, &Amend{Schedule: contract.Schedule{Standing: long}, IfVersion: s.Config.Version})
		s.post(1, 121, 1000, 55)
		for _, part := range parts {
			span := settlement.Span{From: afterZero(part[0]), To: afterZero(part[1])}
			s.apply(1100, &Replace{Span: span, Samples: traceOf(part[0], part[1], 0), Reason: "the meter was fast"})
		}
		if e := s.Meter.Events[1]; !e.Over || e.End.Sub(e.Crossing).Round(time.Second) != 75*time.Second || s.Meter.Events[0].Timed {
			t.Errorf("after %v, the first events are %+v", parts, s.Meter.Events[:2])
		}
		shown := s.Meter.Trace.Around(s.Meter.Events[1].Shown())
		for i := 1; i < len(shown); i++ {
			if gap := shown[i].At.Sub(shown[i-1].At); gap > 2*time.Second {
				t.Errorf("after %v, the event's trace has a gap of %v", parts, gap)
			}
		}
	}
}

func TestShardsAreToldHowLongAThiefsPlansMayLast(t *testing.T) {
	g := founded(t)
	g.Config.Keys.LastTheft, g.Config.ForgottenLease = 2, time.Second // the operator's word was on true plans
	if a := g.Config.Assignment(1); a.ThiefsLease != g.Config.Envelope.Lease || a.ThiefsLease == 0 {
		t.Errorf("a shard is told %v, though homes take leases of %v", a.ThiefsLease, g.Config.Envelope.Lease)
	}
}
