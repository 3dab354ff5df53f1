package settlement

import (
	"testing"

	"prearm/internal/sys/known"
)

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
