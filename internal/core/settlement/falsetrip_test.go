package settlement

import (
	"testing"

	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
)

// Promise 10. To a sensor that reads 0.15 Hz high, the deep dip looks just like the shallow one (B272).
func TestDepthAloneMovesNoReportFromTheEventThatItsDateNames(t *testing.T) {
	shallow, deep := square{100, 2, 49.75}, square{120, 2, 49.6}
	around := surroundingsOf(shallow, deep)
	for date, want := range map[float64]EventID{deep.at: 0, deep.at - 7: 1, shallow.at: 1} {
		if p := place(around, shallow.dated(date, 40))[0]; p.Event != want || p.Ambiguous() != (want == 0) {
			t.Errorf("dated %v, it is placed in event %d, with the options %v", date, p.Event, p.options)
		}
	}
}

// B271. The report's shape fits nothing, and its neighbours have narrowed a date whose guess was 20 s early.
func TestAReportIsScoredWithinTheDateThatItsNeighbourLeavesIt(t *testing.T) {
	dip := square{100, 6, 49.6}
	tooLong := changed(dip.dated(dip.at-20, 0.02), func(r *checkin.Report) { r.Duration += seconds(3) })
	narrowed := Placement{Filed: &shard.Filed{Report: tooLong}, date: date{Span: Span{at(99.5), at(100.5)}, best: tooLong.Crossing, loose: true}}
	options := NewPlacer(surroundingsOf(dip), new(shard.Extract)).options(&narrowed)
	if len(options) != 1 || !narrowed.date.Holds(options[0].best) {
		t.Errorf("its options are %v, and its date %v", options, narrowed.date.Span)
	}
}
