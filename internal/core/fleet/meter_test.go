package fleet

import (
	"bytes"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/internal/core/settlement"
	"prearm/protocol/unit"
)

// A grid gives the frequency at each time since zero.
type grid func(time.Duration) unit.Millihertz

func calm(time.Duration) unit.Millihertz  { return 50_000 }
func stuck(time.Duration) unit.Millihertz { return 49_700 }

// dipping falls to 49.6 Hz for the given length, half way through each period.
func dipping(period, length time.Duration) grid {
	return func(t time.Duration) unit.Millihertz {
		if since := t%period - period/2; since >= 0 && since < length {
			return 49_600
		}
		return 50_000
	}
}

func (hz grid) record(from, to, step time.Duration) (trace settlement.Trace) {
	for t := from; t < to; t += step {
		trace = append(trace, settlement.Sample{At: zero.Add(t), Frequency: hz(t)})
	}
	return trace
}

func (g *group) post(trace settlement.Trace) {
	g.t.Helper()
	for chunk := range slices.Chunk(trace, MaxSamples) {
		g.must(Command{Change: &Measure{Samples: chunk}})
	}
}

func replacing(trace settlement.Trace) *Replace {
	return &Replace{Span: settlement.Span{From: trace[0].At, To: trace[len(trace)-1].At}, Samples: trace, Reason: "it was wrong"}
}

// allocated counts work without timing it: reviewing a sample copies it.
func allocated(work func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

const day = 24 * time.Hour

func TestTheWorkOfASparseRecordingGrowsOnlyWithItsLength(t *testing.T) {
	for name, hz := range map[string]grid{"calm": calm, "low": stuck} {
		g, trace := founded(t), hz.record(0, 5000*time.Minute, time.Minute)
		if perSample := allocated(func() { g.post(trace) }) / uint64(len(trace)); perSample > 4000 {
			t.Errorf("%s: each sample took %d bytes of work", name, perSample)
		}
	}
}

func TestTheWorkOfAPostDoesNotGrowWithWhatIsStored(t *testing.T) {
	for name, hz := range map[string]grid{
		"flapping":               dipping(10*time.Second, time.Second),
		"flapping without a gap": dipping(2*time.Second, time.Second),
		"stuck":                  stuck,
	} {
		g := founded(t)
		var work []uint64
		for from := time.Duration(0); from < 4*day; from += day {
			g.post(hz.record(from, from+day-time.Second, time.Second))
			last := hz.record(from+day-time.Second, from+day, time.Second)
			g.Meter.Trace = slices.Grow(g.Meter.Trace, 1) // growing is paid for once in many posts
			work = append(work, allocated(func() { g.post(last) }))
		}
		if work[3] > 2*work[0]+100_000 {
			t.Errorf("%s: on each of four days, one sample took %v bytes of work", name, work)
		}
	}
}

// hovering crosses the trigger at every sample, so that none can be thinned away.
func hovering(t time.Duration) unit.Millihertz {
	return 49_799 + unit.Millihertz(t/settlement.Tick%2*2)
}

func TestAPostThatComesNearTooMuchIsRefusedAndItsHalvesAreNot(t *testing.T) {
	g := founded(t)
	g.post(grid(hovering).record(0, 16*time.Hour, settlement.Tick))
	everywhere := grid(stuck).record(time.Millisecond, 16*time.Hour, time.Minute)
	if refusal := g.Apply(g.entry(Command{Change: &Measure{Samples: everywhere}})); refusal == nil || refusal.Ground != TooLarge {
		t.Errorf("a post all over %d kept samples got %v", len(g.Meter.Trace), refusal)
	}
	g.post(everywhere[:len(everywhere)/2])
	g.post(everywhere[len(everywhere)/2:])
}

func TestOnlyTheAuthorityCanReviseWithoutEnd(t *testing.T) {
	g := founded(t)
	g.post(noisyDip(zero, time.Minute))
	for n := range maxRevisions {
		g.must(Command{Bearer: HashSecret("secret"), Change: &Revise{Revision: *g.cut(1, n, 0, 0)}})
	}
	g.refuses(Command{Bearer: HashSecret("secret"), Change: &Revise{Revision: *g.cut(1, maxRevisions, 0, 0)}}, "--authority")
	g.must(Command{Change: &Revise{Revision: *g.cut(1, maxRevisions, 0, 0)}})
	g.must(Command{Change: g.closing(1, maxRevisions+1)})
}

func TestFullBooksRefuseTheMeterUntilTheyAreMended(t *testing.T) {
	g, next := withFullBooks(t)
	if refusal := g.Apply(g.entry(Command{Change: &Measure{Samples: next}})); refusal == nil || !strings.Contains(refusal.Reason, "meter erase") {
		t.Fatalf("with %d events, a post got %v", len(g.Meter.Events), refusal)
	}
	g.must(Command{Change: &Replace{Span: settlement.Span{From: zero, To: next[0].At}}})
	g.post(next)
	if len(g.Meter.Events) != 0 || len(g.Meter.Trace) != len(next) {
		t.Errorf("%d events and %d samples are left", len(g.Meter.Events), len(g.Meter.Trace))
	}
}

func TestAWrongRecordingCanBeReplaced(t *testing.T) {
	truth := dipping(20*time.Minute, 8*time.Second)
	recording := truth.record(0, time.Hour, time.Second)
	want := founded(t)
	want.post(recording)

	for name, lie := range map[string]grid{
		"stuck low":    stuck,
		"stuck calm":   calm,
		"a slow clock": func(t time.Duration) unit.Millihertz { return truth(t + 40*time.Second) },
		"flapping":     dipping(10*time.Second, time.Second),
	} {
		g, wrong := founded(t), lie.record(0, time.Hour-time.Second, settlement.Tick)
		g.post(wrong)
		g.refuses(Command{Change: &Measure{Samples: recording, MustAgree: true}}, "--replace")
		g.must(Command{Actor: "ann", Change: replacing(recording)})
		g.post(wrong) // a copy that was on its way
		same := func(a, b settlement.Event) bool {
			a.ID = b.ID
			return a == b
		}
		if got := g.Meter.Events; len(got) != 3 || !slices.EqualFunc(got, want.Meter.Events, same) {
			t.Errorf("%s: three dips became %d events, from %+v", name, len(got), got[:min(len(got), 3)])
		}
	}
	want.must(Command{Change: &Measure{Samples: truth.record(0, time.Hour, settlement.Tick), MustAgree: true}}) // another sound meter's
}

func TestReplacingKeepsClosedRevisionsAndTheirTraces(t *testing.T) {
	g := founded(t)
	g.post(dipping(10*time.Minute, 20*time.Second).record(0, 20*time.Minute, time.Second))
	var before []Case
	for id := settlement.EventID(1); id <= 2; id++ {
		g.must(Command{Change: &Revise{Revision: *g.cut(id, 1, 1, 1)}})
		g.must(Command{Change: g.closing(id, 1)})
		c, _ := g.Case(id)
		c.Trace = slices.Clone(c.Trace)
		before = append(before, c)
	}

	// The first dip was shorter, and the second never happened.
	truth := replacing(slices.Concat(dipping(10*time.Minute, 8*time.Second).record(0, 10*time.Minute, time.Second),
		grid(calm).record(10*time.Minute, 20*time.Minute, time.Second)))
	g.refuses(Command{Change: truth}, "event 1 is closed")
	truth.Reopen = true
	g.must(Command{Change: truth})
	g.refuses(Command{Change: g.closing(1, 1)}, "was reopened")
	g.must(Command{Change: &Revise{Revision: *g.cut(1, 1, 1, 1)}})
	g.must(Command{Change: g.closing(1, 2)})
	g.refuses(Command{Change: &Revise{Revision: *g.cut(2, 2, 2, 2)}}, "was withdrawn")

	snapshot := g.Snapshot()
	if err := g.Restore(snapshot); err != nil || !bytes.Equal(snapshot, g.Snapshot()) {
		t.Fatalf("the snapshot did not survive a restore: %v", err)
	}
	for i, was := range before {
		c, _ := g.Case(was.Event.ID)
		if first := &c.Revisions[0]; !first.Closed || !slices.Equal(c.TraceOf(first), was.Trace) || c.Withdrawn != (i == 1) {
			t.Errorf("event %d became %+v", i+1, c)
		}
	}
}

// BenchmarkApply times one entry, on books that already hold a day or years.
func BenchmarkApply(b *testing.B) {
	flapping := dipping(10*time.Second, time.Second)
	hovering := grid(hovering)
	for _, c := range []struct {
		name          string
		stored, entry settlement.Trace
	}{
		{"a week, one sample a minute", nil, grid(calm).record(0, 7*day, time.Minute)},
		{"100,000 events at once", nil, grid(stuck).record(0, MaxSamples*time.Minute, time.Minute)},
		{"a second, after 4 days of flapping", flapping.record(0, 4*day, time.Second), flapping.record(4*day, 4*day+time.Second, time.Second)},
		{"a second, in the longest stay", hovering.record(0, 9900*time.Second, settlement.Tick), hovering.record(9900*time.Second, 9901*time.Second, settlement.Tick)},
		{"the most that a post may review, in full books", hovering.record(0, 5*day, settlement.Tick), grid(stuck).record(time.Millisecond, 11*time.Hour, time.Minute)},
	} {
		b.Run(c.name, func(b *testing.B) {
			g := founded(b)
			g.post(c.stored)
			snapshot, entry := g.Snapshot(), g.entry(Command{Change: &Measure{Samples: c.entry}})
			b.ResetTimer()
			for range b.N {
				b.StopTimer()
				if err := g.Restore(snapshot); err != nil {
					b.Fatal(err)
				}
				runtime.GC()
				b.StartTimer()
				if refusal := g.Apply(entry); refusal != nil {
					b.Fatal(refusal)
				}
			}
		})
	}
}

// The second recording has a sample a minute, so each is a stretch of its own.
func TestARecordingWithManyGapsDoesNotUndoAnEarlierReplacement(t *testing.T) {
	g := founded(t)
	g.post(dipAt(time.Minute))
	g.must(Command{Change: replacing(lowBetween(0, 0).record(0, 10*time.Minute, time.Second))})
	sparse := lowBetween(0, 0).record(time.Hour, time.Hour+4200*time.Minute, time.Minute)
	g.refuses(Command{Change: replacing(sparse)}, "separate stretches")
	g.post(lowBetween(time.Minute, 2*time.Minute).record(time.Second/20, 3*time.Minute, time.Second/10))
	if len(g.Meter.Events) > 0 {
		t.Errorf("the false dip is back: %+v", g.Meter.Events)
	}
}

// withFullBooks returns a group that has as many events as it may, and the next minute of its trace.
func withFullBooks(t *testing.T) (*group, settlement.Trace) {
	g := founded(t)
	g.post(grid(stuck).record(0, maxEvents*time.Minute, time.Minute))
	next := grid(calm).record(maxEvents*time.Minute, (maxEvents+1)*time.Minute, time.Second)
	return g, next
}
