package settlement

import (
	"testing"

	"prearm/protocol/checkin"
)

// Promise 10. To a sensor that reads 0.15 Hz high, the deep dip looks just like the shallow one (B270).
func TestDepthAloneMovesNoReportFromTheEventThatItsDateNames(t *testing.T) {
	shallow, deep := square{100, 2, 49.75}, square{120, 2, 49.6}
	around := surroundingsOf(shallow, deep)
	for date, want := range map[float64]EventID{deep.at: 0, deep.at - 7: 1, shallow.at: 1} {
		if p := place(around, shallow.dated(date, 40))[0]; p.Event != want || p.Ambiguous() != (want == 0) {
			t.Errorf("dated %v, it is placed in event %d, with the options %v", date, p.Event, p.options)
		}
	}
}

// B271. The first report's shape fits nothing, so only its distance from the second says when it was.
func TestAReportIsScoredWithinTheDateThatItsNeighbourLeavesIt(t *testing.T) {
	first, second := square{100, 6, 49.6}, square{140, 6, 49.6}
	tooLong := changed(first.dated(first.at-20, 40), func(r *checkin.Report) { r.Duration += seconds(3) })
	next := changed(second.dated(second.at, 0.02), func(r *checkin.Report) { r.Dating.Gap = seconds(second.at - first.at) })
	if p := place(surroundingsOf(first, second), tooLong, next)[0]; p.Event != 1 || p.Crossing.Sub(at(first.at)).Abs() > seconds(1) {
		t.Errorf("it is placed in event %d at %v, and began at %v", p.Event, p.Crossing, at(first.at))
	}
}
