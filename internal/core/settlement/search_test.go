package settlement

import (
	"slices"
	"testing"

	"prearm/protocol/checkin"
)

// Promise 10. A recording has a deep dip and then a shallow one, and no report is dated in the second.
func TestAReportOfAnImportsShapeAtAnotherTimeMakesItsRecordUnplaced(t *testing.T) {
	deep, shallow := square{100, 3, 49.6}, square{113, 3, 49.75}
	some := func(n int, r checkin.Report) []checkin.Report { return slices.Repeat([]checkin.Report{r}, n) }
	homes := func(n int, r ...checkin.Report) [][]checkin.Report { return slices.Repeat([][]checkin.Report{r}, n) }
	likeDeep, likeShallow := deep.dated(100, 0.05), shallow.dated(100, 0.05)
	likeBoth := changed(likeShallow, func(r *checkin.Report) { r.EarlyEnd, r.PowerLost = true, true })
	for name, c := range map[string]struct {
		homes    [][]checkin.Report
		unplaced int
	}{
		"homes had no power in the second":          {homes(10, likeDeep), 0},
		"the recording is 13 s fast":                {homes(10, likeShallow), 10},
		"and most homes were off":                   {slices.Concat(homes(1, likeShallow), homes(9)), 1},
		"and most lost power in the dip":            {slices.Concat(homes(1, likeShallow), homes(9, likeBoth)), 1},
		"and two liars say otherwise":               {slices.Concat(homes(1, likeShallow), homes(2, likeDeep), homes(9)), 1},
		"and nine do, or its own sensor reads high": {slices.Concat(homes(9, likeDeep), homes(1, likeShallow)), 1},
		"and a liar says otherwise, many times":     {slices.Concat(homes(1, likeShallow), homes(1, some(20, likeDeep)...)), 1},
	} {
		var x someHomes
		for _, reports := range c.homes {
			x.device("home", reports...)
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
		tally.Apply(folded)
		if got := Total(folded.Records).Devices; got[Unplaced] != c.unplaced || got[Missing] != len(c.homes)-c.unplaced {
			t.Errorf("%s: %d records are unplaced and %d missing, want %d unplaced", name, got[Unplaced], got[Missing], c.unplaced)
		}
	}
}

// Promises 8 and 10. The recording is 13 s fast, so the honest report of the second dip is dated in the first.
func TestFiveLiarsDoNotMakeASavedReportMissing(t *testing.T) {
	deep, shallow := square{100, 3, 49.6}, square{113, 3, 49.75}
	var x someHomes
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
	if tally.Apply(folded); folded.Records[0].Status().String() != "unplaced" {
		t.Errorf("the honest home's record says %v", folded.Records[0].Status())
	}
}
