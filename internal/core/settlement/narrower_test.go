package settlement

import (
	"testing"

	"prearm/protocol/checkin"
	"prearm/protocol/contract"
)

// Promise 10. The events begin at 49.9 Hz, but the home still counts its depth from 49.8 Hz.
func TestAHomeThatMissedAWideningIsPaidInNoOtherEvent(t *testing.T) {
	m := metered()
	m.Watches = Watches{{Band: contract.FCRDUp.Rules.Band()}}
	m.Add(corners(0, 50, 99.95, 50, 100.05, 49.7, 103.95, 49.7, 104.05, 50, 199.95, 50, 200.05, 49.82, 203.95, 49.82, 204.05, 50, 400, 50).sampled(Tick))
	wantOnlyInTheFirst(t, m.Surroundings(Span{0, endOfTime}), 2, square{100, 4, 49.7}.between(50, 250))
}

// Promise 10. The events begin at 49.9 Hz. The last falls slowly, so it is 10 s shorter under 49.8 Hz.
func TestAReportIsFittedInItsHomesOwnBand(t *testing.T) {
	m := metered()
	m.Watches = Watches{{Band: contract.FCRDUp.Rules.Band()}}
	m.Add(corners(0, 50, 99.95, 50, 100.05, 49.7, 103.95, 49.7, 104.05, 50, 199.95, 50, 200.05, 49.8, 203.95, 49.8, 204.05, 50,
		290, 50, 310, 49.8, 310.1, 49.4, 329.95, 49.4, 330.05, 50, 500, 50).sampled(Tick))
	around := m.Surroundings(Span{0, endOfTime})
	// Its length is that of the last dip under 49.8 Hz, and of no dip under 49.9 Hz.
	slow, shallow := square{310, 20, 49.4}.between(50, 450), square{100, 4, 49.7}
	unwidened, widened := func(r *checkin.Report) { r.Unwidened = true }, func(r *checkin.Report) { r.Widened = true }
	for name, c := range map[string]struct {
		report checkin.Report
		want   EventID
	}{
		"it was not widened":                 {changed(slow, unwidened), 3},
		"it was widened":                     {changed(slow, widened), 0},
		"it does not say, but just one fits": {slow, 3},
		"its depth fits the usual band":      {changed(shallow.between(50, 150), unwidened), 1},
		"and not the wider one":              {changed(shallow.between(50, 150), widened), 0},
		"where it fits the shallower dip":    {changed(shallow.between(150, 250), widened), 2},
		"it does not say, and both fit":      {shallow.between(50, 450), 0},
	} {
		if got := place(around, c.report)[0]; got.Event != c.want {
			t.Errorf("%s: it is in event %d, want %d", name, got.Event, c.want)
		}
	}
	if both := place(around, shallow.between(50, 450))[0]; !both.Ambiguous() {
		t.Errorf("a report that fits in both bands has the options %v", both.options)
	}
}
