package settlement

import (
	"slices"
	"testing"

	"prearm/protocol/checkin"
)

// Promises 8 and 10. The recording has like dips at 100 s and 130 s, and ends at 150 s unless it is long.
func TestAClockThatIsOutByTheTimeBetweenLikeDipsPaysNoReportInTheOther(t *testing.T) {
	twin := square{100, 4, 49.6}
	dated := func(n int, dates ...float64) [][]checkin.Report {
		var reports []checkin.Report
		for _, date := range dates {
			reports = append(reports, twin.dated(date, 0.05))
		}
		return alikeHomes(n, reports...)
	}
	for name, c := range map[string]struct {
		homes      [][]checkin.Report
		event      EventID
		long, paid bool
	}{
		"it is right":                        {dated(5, 100, 130), 2, false, true},
		"it is 3 s out":                      {dated(5, 103, 133), 2, true, true},
		"it is 30 s slow":                    {dated(5, 130, 160), 2, false, false},
		"and this home missed the second":    {append(dated(1, 130), dated(5, 130, 160)...), 2, false, false},
		"it is 30 s fast":                    {dated(5, 70, 100), 1, false, false},
		"a third dip is yet to be imported":  {dated(5, 100, 130, 160), 2, false, true},
		"or came at another distance":        {dated(5, 130, 175), 2, false, true},
		"its sensor once tripped alike":      {append(dated(1, 130, 160), dated(5, 130)...), 2, true, true},
		"two liars are most of those heard":  {slices.Concat(dated(1, 130), dated(2, 130, 160), dated(9)), 2, true, true},
		"calm is recorded where they dipped": {dated(5, 130, 400), 2, true, false},
	} {
		around := surroundingsOf(twin, square{130, 4, 49.6})
		if around.Clocks.TrustWall = true; !c.long {
			around.Holes = Holes{{at(150), endOfTime}}
		}
		if got := settled(around, Wall, c.event, c.homes)[0]; got != map[bool]Status{true: Fallback, false: Unplaced}[c.paid] {
			t.Errorf("%s: the first home's record is %v", name, got)
		}
	}
}

// Promise 10. The recording is true, but has no samples of the first of two like dips.
func TestADipInASilenceCastsNoDoubtOnARecordingsClock(t *testing.T) {
	m := metered(corners(70, 50, 134.95, 50, 135.05, 49.6, 138.95, 49.6, 139.05, 50, 150, 50).sampled(Tick).silenced(92, 112))
	around, twin := m.Surroundings(m.Events[0].Shown()), square{135, 4, 49.6}
	around.Clocks.TrustWall = true
	if got := settled(around.Within(Span{at(0), at(300)}), Wall, 1, alikeHomes(5, twin.dated(100, 0.05), twin.dated(135, 0.05))); got[0] != Fallback {
		t.Errorf("the records are %v", got)
	}
}
