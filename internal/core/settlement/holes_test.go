package settlement

import (
	"testing"
	"time"

	"prearm/protocol/contract"
)

// Frequency crosses at 20.1 s, at the end of a silence of 1.4 s.
func TestACrossingInAMetersRestartIsDatedTrulyOrCalledUnmeasured(t *testing.T) {
	m := metered(corners(0, 50, 20, 50, 20.2, 49.6, 28, 49.6, 29, 50, 50, 50).sampled(Tick).silenced(18.8, 20.2))
	e := m.Events[0]
	r := scored(m, e, contract.Static, 0, aMegawatt(20.4, 29))
	if out := e.Crossing.Sub(at(20.1)); out.Abs() > 100*time.Millisecond && len(r.Gaps()) == 0 {
		t.Errorf("the crossing is out by %v, and nothing is called unmeasured", out)
	}
}

// Frequency passes the release at 10.1 s and 30.1 s, and the trigger at 20 s.
func TestEachEdgeThatABriefGapHidesIsCalledUnmeasured(t *testing.T) {
	whole := corners(0, 50, 10, 50, 10.1, 49.83, 20, 49.83, 20.1, 49.6, 30, 49.6, 30.2, 50, 60, 50).sampled(Tick)
	for from, hides := range map[float64]bool{5: false, 9: true, 15: false, 19: true, 25: false, 29.9: true} {
		m := metered(whole.silenced(from, from+1.4))
		r := scored(m, m.Events[0], contract.Static, 0, aMegawatt(20.2, 31))
		if gaps := r.Gaps(); anyHolds(gaps, at(from+0.7)) != hides || len(gaps) > 1 || !r.Scored() {
			t.Errorf("with a gap from %v s, %v is unmeasured, and %v unscored", from, gaps, r.Unscored)
		}
	}
}

func TestARecordingIsScoredAlikeThoughItIsCutAtItsHole(t *testing.T) {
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
