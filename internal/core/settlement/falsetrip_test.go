package settlement

import (
	"testing"

	"prearm/internal/core/extract"
	"prearm/internal/core/filing"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// Promise 10. To a sensor that reads 0.15 Hz high, the deep dip looks just like the shallow one (B272).
func TestDepthAloneChoosesNoEventThatALooseDateAllows(t *testing.T) {
	shallow, deep := square{100, 2, 49.75}, square{120, 2, 49.6}
	around := surroundingsOf(shallow, deep)
	for _, date := range []float64{deep.at, deep.at - 7, shallow.at} {
		if p := place(around, shallow.dated(date, 40))[0]; !p.Ambiguous() {
			t.Errorf("dated %v, it is placed in event %d, with the options %v", date, p.Event, p.options)
		}
	}
}

// Promise 10. The home had no time, so no other shares its clock. A sound sensor in the deeper dip sends the very same.
func TestDepthAloneChoosesNoEventForAnUndatedReport(t *testing.T) {
	first, deeper := square{100, 6, 49.6}, square{200, 6, 49.54}
	around, readLow := surroundingsOf(first, deeper), first.between(1, 250)
	readLow.Depth += 60
	for event := EventID(1); event <= 2; event++ {
		if got := settled(around, Measured, event, alikeHomes(1, readLow))[0].String(); got != "unplaced" {
			t.Errorf("its record in event %d says %s", event, got)
		}
	}
}

// B271. A sensor that stuck in the first dip for 14 s more can send just what a sound one does in the second.
func TestARecordSaysIfOnlyItsLengthChoseItsEvent(t *testing.T) {
	first, longer := square{100, 6, 49.6}, square{200, 20, 49.6}
	for name, c := range map[string]struct {
		report checkin.Report
		want   string
	}{
		"its date has both dips": {longer.between(1, 250), "event_by_length"},
		"it has only the second": {longer.between(150, 250), ""},
		"it is good":             {longer.dated(200, 0.02), ""},
	} {
		var x someHomes
		x.device("home", c.report)
		around := surroundingsOf(first, longer)
		r := &Revision{Event: Event{ID: 2, Start: around.Dips[1].Stay.From, End: around.Dips[1].Stay.To}, Around: around}
		if row := new(Sheet).Rows(r, "north", r.Fold(&x.Extract).Records, 0)[0]; row.Activations != 1 || row.Caveats != c.want {
			t.Errorf("%s: its row is %+v", name, row)
		}
	}
}

// Promise 10. However far out a sensor is, and whichever of some dips of one length it answered, it is paid in no other.
func TestNoErrorInDepthMovesAReportToAnotherEvent(t *testing.T) {
	dips := []square{{100, 6, 49.75}, {200, 6, 49.6}, {300, 6, 49.54}, {400, 6, 49.3}}
	around := surroundingsOf(dips...)
	for i, dip := range dips {
		for depth := unit.Millihertz(1); depth < 700; depth += 7 {
			for _, r := range []checkin.Report{dip.between(1, 450), dip.between(dip.at-110, dip.at+10), dip.dated(dip.at+60, 70)} {
				r.Depth = depth
				if p := place(around, r)[0]; p.Event != 0 && p.Event != EventID(i+1) {
					t.Fatalf("a report of event %d that is %d mHz deep is placed in event %d", i+1, depth, p.Event)
				}
			}
		}
	}
}

// B271. The report's shape fits nothing, and its neighbours have narrowed a date whose guess was 20 s early.
func TestAReportIsScoredWithinTheDateThatItsNeighbourLeavesIt(t *testing.T) {
	dip := square{100, 6, 49.6}
	tooLong := changed(dip.dated(dip.at-20, 0.02), func(r *checkin.Report) { r.Duration += seconds(3) })
	narrowed := Placement{Filed: &filing.Filed{Report: tooLong}, date: date{Span: Span{at(99.5), at(100.5)}, best: tooLong.Crossing, loose: true}}
	options := NewPlacer(surroundingsOf(dip), new(extract.Extract)).options(&narrowed)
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
		this := Placement{Filed: &filing.Filed{Report: cut}, date: date{Span: Span{to.Add(-seconds(0.6)), to}, best: to, loose: true}}
		if options := NewPlacer(around, new(extract.Extract)).options(&this); len(options) != want {
			t.Errorf("with a date that ends %v s before the event, its options are %v", early, options)
		}
	}
}
