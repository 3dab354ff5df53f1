package settlement

import (
	"testing"

	"prearm/internal/core/shard"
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
		got := NewPlacer(around, new(shard.Extract)).Place([]*shard.Filed{{Report: c.before}, {Report: undated}})[1]
		if got.Event != c.want || c.want == 0 && !got.Ambiguous() {
			t.Errorf("%s: it is in event %d, want %d", name, got.Event, c.want)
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
