package settlement

import (
	"testing"
	"time"

	"prearm/internal/core/extract"
	"prearm/internal/core/filing"
	"prearm/protocol/checkin"
)

// Promise 10. The home answers the first dip with no time, the second on a spare card, and is off in the third.
func TestAReportOnACardThatIsPutBackStaysOutOfALaterEvent(t *testing.T) {
	first, second, third := square{100, 4, 49.6}, square{200, 20, 49.6}, square{300, 4, 49.6}
	onSpare, putBack := second.dated(200, 0.1), first.seen()
	onSpare.Nonce, putBack.Nonce, putBack.Dating.NotAfter.Time = 2, 1, at(400)
	wantOnlyInTheFirst(t, surroundingsOf(first, second, third), 3, onSpare, putBack)
}

// Promise 10. The undated report is of one of two like dips, and was saved after a report of the dip between them.
func TestBootsAreInOrderOnlyIfOneDiskCanHaveHeldBoth(t *testing.T) {
	twin, between := square{100, 4, 49.6}, square{200, 20, 49.6}
	around := surroundingsOf(twin, between, square{300, 4, 49.6})
	for name, c := range map[string]struct {
		before checkin.Report
		number checkin.ReportNumber
		want   EventID
	}{
		"one boot found both":                  {between.between(40, 384), 6, 3},
		"its number was used":                  {between.between(40, 384), 5, 0},
		"it knows nothing of the other's boot": {between.between(40, 250), 6, 0},
		"it knows nothing of the other's date": {between.dated(200, 0.1), 6, 0},
	} {
		undated := twin.between(50, 400)
		c.before.Nonce, c.before.Number, undated.Nonce, undated.Number = 1, 5, 2, c.number
		got := NewPlacer(around, new(extract.Extract)).Place([]*filing.Filed{{Report: c.before}, {Report: undated}})[1]
		if got.Event != c.want || c.want == 0 && !got.Ambiguous() {
			t.Errorf("%s: it is in event %d, want %d", name, got.Event, c.want)
		}
	}
}

// Promise 10. The home's own card has a dated report of one of two like dips. A blank card has the other's, with no date.
func TestABlankCardsReportIsNotOfADipThatTheHomeHasReported(t *testing.T) {
	for _, length := range []float64{0.5, 1, 2, 5, 60} {
		dips := []square{{100, length, 49.6}, {300, length, 49.6}}
		for own, dip := range dips {
			dated, blank := dip.dated(dip.at, 0.1), dips[1-own].between(10, 400)
			dated.Nonce, dated.Number, blank.Nonce, blank.Number = 1, 2, 2, 1
			for _, saved := range [][]*filing.Filed{{{Report: dated}, {Report: blank}}, {{Report: blank}, {Report: dated}}} {
				got := NewPlacer(surroundingsOf(dips...), new(extract.Extract)).Place(saved)
				if got[0].Event+got[1].Event != 3 {
					t.Errorf("dips of %v s, with dip %d dated: they are in events %d and %d", length, own+1, got[0].Event, got[1].Event)
				}
			}
		}
	}
}

// Promise 10. The blank card's report fits both dips, and the other card's leaves room for it in each.
func TestAReportRulesOutOnlyTheTimeThatItSurelyTook(t *testing.T) {
	first, second := square{100, 20, 49.6}, square{300, 20, 49.6}
	part := func(r checkin.Report, late, early bool) checkin.Report {
		r.Duration, r.LateStart, r.EarlyEnd, r.PowerLost = 5*time.Second, late, early, early
		return r
	}
	for name, reports := range map[string][2]checkin.Report{
		"the card was changed in the dip": {part(first.dated(100, 0.1), false, true), part(first.between(10, 400), true, false)},
		"the other may be of either too":  {first.between(10, 390), first.between(10, 400)},
		"the other may be a false trip":   {changed(first.between(10, 150), func(r *checkin.Report) { r.LateStart, r.EarlyEnd = true, true }), first.between(10, 400)},
	} {
		reports[0].Nonce, reports[0].Number, reports[1].Nonce, reports[1].Number = 1, 2, 2, 1
		got := NewPlacer(surroundingsOf(first, second), new(extract.Extract)).Place([]*filing.Filed{{Report: reports[0]}, {Report: reports[1]}})[1]
		if !got.Ambiguous() {
			t.Errorf("%s: it is in event %d", name, got.Event)
		}
	}
}

// wantOnlyInTheFirst checks the records of a home that answered the first event, and missed another.
func wantOnlyInTheFirst(t *testing.T, around Surroundings, missed EventID, reports ...checkin.Report) {
	t.Helper()
	home := alikeHomes(1, reports...)
	first, other := settled(around, Wall, 1, home)[0], settled(around, Wall, missed, home)[0]
	if first == Missing || other != Missing && other != Unplaced {
		t.Errorf("the home is %v in the first event, and %v in the one that it missed", first, other)
	}
}
