package availability

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"prearm/internal/core/armed"
	"prearm/internal/core/timeline"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// An armedRun feeds an availability by a cluster's clock, beside a meter that is silent or right.
type armedRun struct {
	Record
	timeline timeline.Timeline
	truth    unit.UTC
	ahead    time.Duration // of cluster time
	metered  bool
	at       unit.Instant
	ties     timeline.Ties
	sold     contract.Product // as the shard has heard
	sustain  time.Duration    // likewise
	static   SoldTimes
	record   armed.Record
}

func (r *armedRun) pass(d time.Duration, floor unit.Watts) {
	r.truth = r.truth.Add(d)
	r.at = r.at.Add(d)
	reading := timeline.Reading{Time: r.truth.Add(r.ahead), Clock: 1, At: r.at}
	if at := timeline.MillisOf(r.at); r.metered {
		r.ties = r.ties.With(timeline.Tie{Clock: 1, From: at, To: at, Zero: timeline.Range{From: r.truth - unit.UTC(at), To: r.truth - unit.UTC(at)}})
	}
	elapsed := r.timeline.Advance(reading)
	r.Note(&r.timeline, 0, elapsed, floor, r.sold, r.sustain)
}

func (r *armedRun) all() []PeriodFloor {
	floors := r.spans.periods(r.timeline.Map(timeline.Evidence{Ties: r.ties}), 0, unit.LastUTC, r.static)
	for i := range floors {
		floors[i].Basis = armed.Basis{}
	}
	return floors
}

func (r *armedRun) marks() (marks []armed.Sold) {
	for _, s := range r.static {
		marks = append(marks, armed.Sold{From: s.From, To: s.To})
	}
	return marks
}

// answer returns what a caller is told of a period, which is recorded first.
func (r *armedRun) answer(period unit.UTC) armed.Revision {
	q := Query{From: period, To: period, Clocks: timeline.Evidence{Ties: r.ties}, Sold: r.static}
	r.record.Add(SumFloors(q, r.marks(), r.Answer(&r.timeline, q, nil))[0], r.truth, nil)
	revisions := r.record.Of(period)
	return revisions[len(revisions)-1]
}

func TestAvailabilityIsTheFloorSecondBySecond(t *testing.T) {
	const lease = 10 * time.Minute
	rapid.Check(t, func(t *rapid.T) {
		r := armedRun{truth: unit.UTC(1_800_000_000_000).Add(17 * time.Minute)}
		r.pass(0, 0)
		seconds := map[unit.UTC][]unit.Watts{} // the floor in each, by period
		for range 40 {
			gap := time.Duration(rapid.SampledFrom([]int{1, 60, 420, 600, 601, 9000}).Draw(t, "seconds")) * time.Second
			floor := unit.Watts(rapid.IntRange(0, 1e9).Draw(t, "floor"))
			if gap > lease {
				floor = 0 // no plan lasts so long
			}
			for at := r.truth; at < r.truth.Add(gap); at += 1000 {
				seconds[PeriodOf(at)] = append(seconds[PeriodOf(at)], floor)
			}
			r.pass(gap, floor)
		}
		got := map[unit.UTC]PeriodFloor{}
		for _, p := range r.all() {
			got[p.From] = p
		}
		for from, floors := range seconds {
			var integral int64
			for _, floor := range floors {
				integral += 1000 * int64(floor)
			}
			p := got[from]
			wholeAndArmed := len(floors) == 1800 && slices.Min(floors) > 0
			if p.WattMillis != integral || wholeAndArmed && !p.Whole() || p.Covered == Period && p.Lowest != slices.Min(floors) {
				t.Fatalf("the period is %+v, want an integral of %d and a lowest floor of %d", p, integral, slices.Min(floors))
			}
		}
	})
}

func TestAvailabilityIsInItsTrueHalfHourOnceTheClockIsRight(t *testing.T) {
	const start = unit.UTC(1_800_000_000_000) // of a period
	for _, wrong := range []time.Duration{-24 * time.Hour, -time.Hour, -10 * time.Minute, 10 * time.Minute, 24 * time.Hour} {
		r := armedRun{truth: start, metered: true}
		r.pass(0, 0)
		var want []PeriodFloor
		for period := range 5 {
			// The meter is silent, and the clock wrong, for the third and fourth.
			r.metered = period < 2 || period == 4
			r.ahead = 0
			if !r.metered {
				r.ahead = wrong
			}
			want = append(want, PeriodFloor{From: r.truth, Covered: Period, WattMillis: 1000 * Period.Milliseconds(), Lowest: 1000})
			for range 30 {
				r.pass(time.Minute, 1000)
			}
		}
		if got := r.all(); !reflect.DeepEqual(got, want) {
			t.Errorf("with a clock %v ahead the periods are %+v, want %+v", wrong, got, want)
		}
	}
}

func TestArmedTimeThatIsMovedAcrossTwoHalfHoursOverstatesNeither(t *testing.T) {
	const start = unit.UTC(1_800_000_000_000) // of a period
	// The wrong clock puts the last 15 minutes of one half hour and the first 15 of the next together.
	r := armedRun{truth: start.Add(15 * time.Minute), ahead: -15 * time.Minute}
	r.pass(0, 0)
	r.pass(15*time.Minute, 100)
	r.pass(15*time.Minute, 1000)
	r.ahead = 0
	r.metered = true
	r.pass(0, 0)

	quarter := (15 * time.Minute).Milliseconds()
	got := r.all()
	if len(got) != 2 || got[0].From != start || got[0].WattMillis != 100*quarter || got[1].WattMillis > 1000*quarter || got[1].WattMillis < 100*quarter {
		t.Errorf("the periods are %+v, want 100 W for a quarter of an hour, and then 100 to 1000 W", got)
	}
}

func TestDroopPlansCountForNothingWhileTheBooksHaveStaticAsSold(t *testing.T) {
	const start = unit.UTC(1_800_000_000_000) // of a period
	r := armedRun{truth: start, metered: true, sold: contract.Droop}
	r.pass(0, 0)
	r.pass(20*time.Minute, 1000)
	r.sold = contract.Static // ten minutes late
	r.pass(5*time.Minute, 10)
	r.pass(5*time.Minute, 900)
	r.static = SoldTimes{{From: start.Add(10 * time.Minute), To: start.Add(Period)}}

	want := (10*1000 + 5*10 + 5*900) * time.Minute.Milliseconds()
	if got := r.all(); len(got) != 1 || got[0].WattMillis != want || got[0].Whole() {
		t.Errorf("the periods are %+v, want one of %d watt-milliseconds that is not whole", got, want)
	}
}

func TestAProductThatChangesWithoutEndTakesFewSpansAndOverstatesNothing(t *testing.T) {
	const start = unit.UTC(1_800_000_000_000) // of a period
	r := armedRun{truth: start, metered: true, static: SoldTimes{{From: start, To: start.Add(Period)}}}
	r.pass(0, 0)
	for range 500 {
		r.sold = contract.Static
		r.pass(time.Second, 1)
		r.sold = contract.Droop
		r.pass(time.Second, 1000)
	}
	if got := r.all(); len(r.spans) > crowdedSpans+1 || got[0].WattMillis > 500*1000 {
		t.Errorf("%d spans give %+v", len(r.spans), got)
	}
}

// The floor has fallen to a tenth by the time that static is sold, and the shard hears of that five minutes late.
func TestAvailabilityDoesNotFallWhenAShardHearsLateOfAStaticContract(t *testing.T) {
	const start = unit.UTC(1_800_000_000_000) // of a period
	r := armedRun{truth: start, metered: true, sold: contract.Droop}
	r.pass(0, 0)
	r.pass(10*time.Minute, 1000)
	r.pass(10*time.Minute, 100)
	before := r.all()[0].WattMillis

	r.static = SoldTimes{{From: start.Add(20 * time.Minute), To: start.Add(Period)}}
	r.pass(5*time.Minute, 100)
	if after := r.all()[0].WattMillis; after < before {
		t.Errorf("availability has fallen from %d to %d watt-milliseconds", before, after)
	}
}

func TestAStaticBlockWithNothingArmedTakesNoDroopTimeBack(t *testing.T) {
	const start = unit.UTC(1_800_000_000_000) // of a period
	r := armedRun{truth: start, metered: true, sold: contract.Droop}
	r.static = SoldTimes{{From: start.Add(10 * time.Minute), To: start.Add(15 * time.Minute)}}
	r.pass(0, 0)
	r.pass(9*time.Minute, 1000)
	r.pass(time.Minute, 0)
	r.sold = contract.Static
	r.pass(5*time.Minute, 0)
	r.sold = contract.Droop
	r.pass(time.Minute, 0)
	r.pass(4*time.Minute, 1000)

	if got, want := r.all(), 13*1000*time.Minute.Milliseconds(); len(got) != 1 || got[0].WattMillis != want {
		t.Errorf("the periods are %+v, want one of %d watt-milliseconds", got, want)
	}
}

func TestAvailabilityNeverFallsHoweverOftenTheProductChanges(t *testing.T) {
	const start, each = unit.UTC(1_800_000_000_000), 10 * time.Second
	r := armedRun{truth: start, metered: true}
	r.pass(0, 0)
	var armed, answered int64
	for i := range 150 {
		floor := unit.Watts(1000)
		if r.sold = contract.Droop; i%2 == 0 {
			r.sold, floor = contract.Static, 200
			r.static = append(r.static, SoldTime{From: r.truth, To: r.truth.Add(each)})
		}
		r.pass(each, floor)
		armed += int64(floor) * each.Milliseconds()
		got := r.all()[0].WattMillis
		if got < answered || got > armed || i < crowdedSpans && got != armed {
			t.Fatalf("after %d changes the answer is %d: it was %d, and %d were armed", i, got, answered, armed)
		}
		answered = got
	}
}

// lateStatic plays a floor for each second under droop, though static is sold from one of them on. It returns the answer
// at that moment, which is exact, and the answer at the end.
func lateStatic(floors []unit.Watts, static int) (before, after int64) {
	const start = unit.UTC(1_800_000_000_000) // of a period
	r := armedRun{truth: start, metered: true, sold: contract.Droop}
	r.pass(0, 0)
	for i, floor := range floors {
		if i == static {
			before = r.all()[0].WattMillis
			r.static = SoldTimes{{From: r.truth, To: start.Add(Period)}}
		}
		r.pass(time.Second, floor)
	}
	return before, r.all()[0].WattMillis
}

func TestLateNewsOfStaticNeverRaisesAvailabilityAndIsExactIfTheFloorSeldomMoves(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		floors := []unit.Watts{1}
		moves := rapid.IntRange(1, 100).Draw(t, "moves")
		for range moves {
			floor := rapid.SampledFrom([]unit.Watts{0, 1, 990, 1000, 1e9}).Draw(t, "floor")
			floors = append(floors, slices.Repeat([]unit.Watts{floor}, rapid.IntRange(1, 15).Draw(t, "seconds"))...)
		}
		before, after := lateStatic(floors, rapid.IntRange(1, len(floors)-1).Draw(t, "static"))
		if after > before || moves < maxArmedParts && !reflect.DeepEqual(after, before) {
			t.Fatalf("availability went from %d to %d watt-milliseconds", before, after)
		}
	})
}

func TestAvailabilityDoesNotFallWhenLateNewsOfStaticMeetsARestlessFloor(t *testing.T) {
	const start = unit.UTC(1_800_000_000_000) // of a period
	r := armedRun{truth: start, metered: true, sold: contract.Droop}
	r.pass(0, 0)
	var before armed.Revision
	for i, floor := range slices.Repeat([]unit.Watts{1000e3, 970e3}, 600) {
		if i == 902 { // at the quarter itself the bound is exact
			before = r.answer(start)
			r.static = SoldTimes{{From: r.truth, To: start.Add(Period)}}
		}
		r.pass(time.Second, floor)
	}
	if bound := r.all()[0].WattMillis / Period.Milliseconds(); bound >= int64(before.Mean) {
		t.Fatalf("the shard's own bound of %d W is no looser, so this shows nothing", bound)
	}
	if after := r.answer(start); after.Mean != before.Mean || after.Number != 1 {
		t.Errorf("availability has gone from %+v to %+v", before, after)
	}

	r.static[0].From = start.Add(10 * time.Minute) // as a declaration has it
	if declared := r.answer(start); declared.Mean > 985_000/3 || declared.Number != 2 || declared.Cause != armed.Product {
		t.Errorf("with static sold from five minutes earlier, availability is %+v", declared)
	}
}

func TestAnAnswerInTheLastSecondRecordsNoLowestFloor(t *testing.T) {
	const start = unit.UTC(1_800_000_000_000) // of a period
	r := armedRun{truth: start, metered: true}
	r.pass(0, 0)
	r.pass(Period-900*time.Millisecond, 1000)
	r.answer(start)
	r.pass(time.Second, 100)
	if ended := r.answer(start); ended.Lowest != 100 || ended.Number != 1 {
		t.Errorf("the floor fell to 100 W just before the end, and the answer is %+v", ended)
	}
}

func TestAnAnswerByAWrongClockIsRevisedOnceTheClockIsRight(t *testing.T) {
	const start = unit.UTC(1_800_000_000_000) // of a period
	r := armedRun{truth: start, ahead: -time.Hour}
	r.pass(0, 0)
	r.pass(15*time.Minute, 1000)
	wrong := r.answer(start.Add(-time.Hour))
	r.ahead, r.metered = 0, true
	r.pass(0, 0)
	if revised, right := r.answer(wrong.From), r.answer(start); wrong.Mean != 500 || revised.Mean != 0 || revised.Cause != armed.Clock || right.Mean != 500 {
		t.Errorf("the answer was %+v, and is now %+v, with %+v in the true half hour", wrong, revised, right)
	}
}

// The shard has no quorum throughout a static block, so it never hears of it.
func TestAvailabilityDoesNotFallLongAfterAStaticBlockThatAShardMissed(t *testing.T) {
	const start = unit.UTC(1_800_000_000_000) // of a period
	r := armedRun{truth: start, metered: true, sold: contract.Droop}
	r.static = SoldTimes{{From: start.Add(10 * time.Minute), To: start.Add(15 * time.Minute)}}
	r.pass(0, 0)
	r.pass(9*time.Minute, 1000)
	r.pass(7*time.Minute, 0)
	r.pass(14*time.Minute, 1000)
	for later := range 4 {
		if got, want := r.all()[0].WattMillis, 23*1000*time.Minute.Milliseconds(); got != want {
			t.Fatalf("%d half hours later the answer is %d watt-milliseconds, want %d", later, got, want)
		}
		r.pass(Period, 1000)
	}
}

// checkFinishedHalfHour lets the floor fall ten minutes after a half hour, with cluster time so far ahead of the meter's.
func checkFinishedHalfHour(t *testing.T, ahead time.Duration) {
	t.Helper()
	const start = unit.UTC(1_800_000_000_000) // of a period
	r := armedRun{truth: start.Add(-time.Minute), ahead: ahead, metered: true}
	r.pass(0, 0)
	for range 40 {
		r.pass(time.Minute, 1000)
	}
	before := r.all()[1]
	if before.From != start || !before.Whole() || before.Lowest != 1000 {
		t.Fatalf("with the clocks %v ahead the half hour is %+v", ahead, before)
	}
	answered := r.answer(start)
	r.pass(time.Minute, 100)
	if after := r.answer(start); !reflect.DeepEqual(after, answered) || after.Mean != 1000 || after.Lowest != 1000 {
		t.Errorf("with the clocks %v ahead the answer went from %+v to %+v", ahead, answered, after)
	}
	if after := r.all()[1]; !reflect.DeepEqual(after, before) && ahead <= openingLength(openings-1) {
		t.Errorf("with the clocks %v ahead the half hour went from %+v to %+v", ahead, before, after)
	}
}

func TestAFinishedHalfHourDoesNotFallWhenTheNodesAreSlightlyAheadOfTheMeter(t *testing.T) {
	for _, ahead := range []time.Duration{-time.Second, 0, 100 * time.Millisecond, time.Second} {
		checkFinishedHalfHour(t, ahead)
	}
}

func TestAFinishedHalfHourDoesNotFallWhenTheNodesAreSecondsAheadOfTheMeter(t *testing.T) {
	for _, ahead := range []time.Duration{5 * time.Second, 30 * time.Second, time.Minute} {
		checkFinishedHalfHour(t, ahead)
	}
}

func TestAFinishedHalfHourDoesNotFallWhenTheNodesAreMinutesAheadOfTheMeter(t *testing.T) {
	for _, ahead := range []time.Duration{2 * time.Minute, 20 * time.Minute} {
		checkFinishedHalfHour(t, ahead)
	}
}

func TestAHalfHourIsNeverOverstatedHoweverFarTheNodesAreAhead(t *testing.T) {
	const start = unit.UTC(1_800_000_000_000) // of a period
	const low = 100 * time.Millisecond
	for ahead := time.Duration(0); ahead < 70*time.Second; ahead += 500 * time.Millisecond {
		for _, early := range []time.Duration{low, low + ahead/2, low + ahead} {
			r := armedRun{truth: start.Add(-2 * time.Minute), ahead: ahead, metered: true}
			r.pass(0, 0)
			r.pass(2*time.Minute+Period-early, 1000)
			r.pass(low, 100)
			r.pass(3*time.Minute, 1000)
			got := r.all()[1]
			if got.From != start || got.Lowest != 100 || got.WattMillis > 1000*Period.Milliseconds()-900*low.Milliseconds() {
				t.Fatalf("with the clocks %v ahead, and 100 W from %v before its end, the half hour is %+v", ahead, early, got)
			}
			snapshot := wire.NewReader(r.Append(nil))
			if r.Read(&snapshot); !reflect.DeepEqual(r.all()[1], got) {
				t.Fatalf("with the clocks %v ahead a snapshot turned %+v into %+v", ahead, got, r.all()[1])
			}
		}
	}
}

func TestAFallJustBeforeTheEndOfAHalfHourCountsThoughTheNodesAreAhead(t *testing.T) {
	const start = unit.UTC(1_800_000_000_000) // of a period
	r := armedRun{truth: start.Add(-time.Minute), ahead: 500 * time.Millisecond, metered: true}
	r.pass(0, 0)
	r.pass(time.Minute+Period-200*time.Millisecond, 1000)
	r.pass(100*time.Millisecond, 100)
	r.pass(time.Minute, 1000)
	if got := r.all()[1]; got.From != start || got.Lowest != 100 {
		t.Errorf("the half hour is %+v, want a lowest floor of 100 W", got)
	}
}

func TestArmedTimeCountsOnlyForAProductThatItMeets(t *testing.T) {
	const start = unit.UTC(1_800_000_000_000) // of a period
	for _, counted := range contract.Presets {
		for _, sold := range contract.Presets {
			r := armedRun{truth: start, metered: true, sold: counted, static: SoldTimes{{From: start, To: start.Add(Period / 2), Product: sold}}}
			r.pass(0, 0)
			r.pass(Period, 1000)
			stored := wire.NewReader(r.Append(nil))
			r.Read(&stored)
			want := unit.Watts(500)
			if counted == sold || counted == contract.Static && sold == contract.Droop {
				want = 1000
			}
			if got := r.answer(start).Mean; got != want {
				t.Errorf("armed for %v, and half sold as %v, it has %d W", counted, sold, got)
			}
		}
	}
}

// Zero is a sustain time that is not known.
func TestArmedTimeCountsOnlyForASustainTimeThatItLasts(t *testing.T) {
	const start, short, long = unit.UTC(1_800_000_000_000), time.Minute, 15 * time.Minute
	for _, c := range []struct {
		counted, scheduled, due time.Duration
		want                    unit.Watts
	}{
		{short, short, long, 500},
		{short, long, long, 500},
		{0, short, long, 500},
		{long, short, long, 1000},
		{long, long, short, 1000},
		{0, long, long, 1000},
		{short, short, 0, 1000},
		{0, 0, long, 1000},
	} {
		for _, product := range []contract.Product{contract.Static, contract.Droop} {
			r := armedRun{truth: start, metered: true, sold: product, sustain: c.counted}
			r.static = SoldTimes{{From: start, To: start.Add(Period), Product: product, Sustain: c.due, Scheduled: c.scheduled}}
			r.pass(0, 0)
			r.pass(Period/2, 1000)
			r.sustain = long
			r.pass(Period/2, 1000)
			stored := wire.NewReader(r.Append(nil))
			r.Read(&stored)
			if got := r.answer(start).Mean; got != c.want {
				t.Errorf("%v, %+v: it has %d W", product, c, got)
			}
		}
	}
}

func TestEndlessChangesOfSustainTimeCannotCrowdOutOldSpans(t *testing.T) {
	r := armedRun{truth: 1_800_000_000_000}
	r.pass(0, 0)
	for i := range 1000 {
		r.sustain = time.Duration(i+1) * time.Second
		r.pass(time.Second, 1000)
	}
	if len(r.spans) > crowdedSpans {
		t.Errorf("a half hour has %d spans", len(r.spans))
	}
}
