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

// A sensor that reads low crosses before the meter does, and is never released. Its home then loses power.
func TestAPartOfADipIsOfTheEventThatItsLooseDateAllButMeets(t *testing.T) {
	dip := square{100, 6, 49.6}
	around := surroundingsOf(dip)
	cut := changed(dip.dated(dip.at, 0.02), func(r *checkin.Report) { r.Duration, r.EarlyEnd, r.PowerLost = seconds(21), true, true })
	for early, want := range map[float64]int{0.05: 1, 0.45: 0} {
		to := around.Dips[0].Stay.From.Add(-seconds(early))
		this := Placement{Filed: &shard.Filed{Report: cut}, date: date{Span: Span{to.Add(-seconds(0.6)), to}, best: to, loose: true}}
		if options := NewPlacer(around, new(shard.Extract)).options(&this); len(options) != want {
			t.Errorf("with a date that ends %v s before the event, its options are %v", early, options)
		}
	}
}
