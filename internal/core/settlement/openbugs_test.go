package settlement

import (
	"testing"
	"time"

	"prearm/internal/core/shard"
	"prearm/internal/core/timeline"
	"prearm/internal/sys/known"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
)

// Frequency crosses at 20.1 s, at the end of a silence of 1.4 s.
func TestACrossingInAMetersRestartIsDatedTrulyOrCalledUnmeasured(t *testing.T) {
	if known.Bug(t, "K15", "nothing is called unmeasured") {
		return
	}
	m := metered(corners(0, 50, 20, 50, 20.2, 49.6, 28, 49.6, 29, 50, 50, 50).sampled(Tick).silenced(18.8, 20.2))
	e := m.Events[0]
	r := scored(m, e, contract.Static, 0, aMegawatt(20.4, 29))
	if out := e.Crossing.Sub(at(20.1)); out.Abs() > 100*time.Millisecond && len(r.Gaps()) == 0 {
		t.Errorf("the crossing is out by %v, and nothing is called unmeasured", out)
	}
}

func TestARecordingIsScoredAlikeThoughItIsCutAtItsHole(t *testing.T) {
	if known.Bug(t, "K23", "in two files: true") {
		return
	}
	trace := corners(0, 50, 100, 50, 100.5, 49.6, 120, 49.6, 121, 50, 200, 50).sampled(Tick).silenced(58, 98)
	isScored := func(files ...Trace) bool {
		m := metered()
		for _, file := range files {
			m.Import(file)
		}
		return scored(m, m.Events[0], contract.Static, 15*time.Minute, aMegawatt(100.5, 121)).Scored()
	}
	if whole, cut := isScored(trace), isScored(trace.during(Span{at(0), at(60)}), trace.during(Span{at(60), at(200)})); whole != cut {
		t.Errorf("it is scored in one file: %v, and in two files: %v", whole, cut)
	}
}

// Promises 8 and 10. The recording is 13 s fast, so the honest report of the second dip is dated in the first.
func TestFiveLiarsDoNotMakeASavedReportMissing(t *testing.T) {
	if known.Bug(t, "B305", "the honest home is missing") {
		return
	}
	deep, shallow := square{100, 3, 49.6}, square{113, 3, 49.75}
	var x extract
	x.device("honest", shallow.dated(100, 0.05))
	for range 5 {
		x.device("liar", deep.dated(100, 0.05))
	}
	around := surroundingsOf(deep, shallow)
	around.Clocks.TrustWall = true
	second := around.Dips[1]
	r := &Revision{Event: Event{ID: second.Event, Start: second.Stay.From, End: second.Stay.To}, Around: around, Basis: Wall}
	tally, folded := r.NewTally(), r.Fold(&x.Extract)
	tally.Add(folded)
	search := tally.Search()
	search.Add(&x.Extract)
	search.Finish()
	if tally.Apply(folded); folded.Records[0].Status() == Missing {
		t.Error("the honest home is missing")
	}
}

// Promise 10. The meter was 20 s fast, and a true recording has replaced its trace until 77.45 s. The home crossed at 77.2 s,
// and each of its two dates allows that.
func TestTwoSoundDatesNearARecordingsEndStillAllowTheTrueTime(t *testing.T) {
	if known.Bug(t, "B442", "the report is dated") {
		return
	}
	var x shard.Extract
	x.Timeline.Advance(timeline.Reading{Clock: 7, Time: at(0)})
	var m Meter
	_ = m.AddLive(boot(1), calmFrom(20, 150), []timeline.Tie{trip(7, 20, 30), trip(7, 20, 140)}, LastTime)
	around := Surroundings{Clocks: m.Evidence()}
	around.Clocks.Redated = []timeline.Break{{Range: timeline.Range{From: at(0), To: at(77.45)}, Slow: 20_000}}
	r := square{77.2, 4, 49.6}.dated(77.2, 0.3)
	r.Dating.Era = x.Timeline.Era()
	r.Dating.Others = []checkin.Date{{Moment: checkin.Moment{Era: r.Dating.Era, Time: at(78.4)}, Uncertainty: 1600 * time.Millisecond}}
	if d := NewPlacer(around, &x).dateOf(&r); !d.Holds(at(77.2)) {
		t.Errorf("the report is dated from %v to %v", d.From.Sub(zero), d.To.Sub(zero))
	}
}
