package settlement

import (
	"testing"

	"prearm/internal/core/filing"
	"prearm/internal/core/timeline"
	"prearm/protocol/unit"
)

// The dip is at 100 s, and lasts 4 s. Nobody read the shard's clocks, which are 1,000 s ahead. Its leader changes at 50 s.
func TestOnlyMostHomesCanShowThatADeviceWasNoMember(t *testing.T) {
	const ahead, homes = 1000, 10
	dip := square{100, 4, 49.6}
	around := surroundingsOf(dip)
	around.Clocks, around.Holes = timeline.Evidence{}, nil
	for name, c := range map[string]struct {
		enrolled, revoked float64
		honest, liars     int
		kept              bool
	}{
		"revoked just before":          {revoked: 98, honest: 6},
		"revoked by the last leader":   {revoked: 40, honest: 6},
		"enrolled just after":          {enrolled: 106, honest: 6},
		"revoked in the dip":           {revoked: 100.2, honest: 10, kept: true},
		"enrolled in the dip":          {enrolled: 103.8, honest: 10, kept: true},
		"too few have reported":        {revoked: 98, honest: 5, kept: true},
		"some say that it came later":  {revoked: 102, honest: 5, liars: 5, kept: true},
		"only those have reported yet": {revoked: 102, liars: 5, kept: true},
	} {
		var x someHomes
		for _, r := range []struct{ index, clock, second int }{{0, 1, 0}, {49, 1, 49}, {50, 2, 50}} {
			second := float64(r.second)
			x.Timeline.Advance(timeline.Reading{Index: uint64(1 + r.index), Clock: uint64(r.clock), At: unit.Instant(seconds(second)), Time: at(ahead + second)})
		}
		for i := range homes {
			report := dip.dated(ahead+dip.at, 0.1)
			if report.Dating.Era = x.Timeline.Era(); i >= c.honest {
				report.Crossing = at(ahead + 200)
			}
			if m := x.device("home"); i < c.honest+c.liars {
				x.Reports = append(x.Reports, filing.Filed{Device: m.ID, Report: report})
			}
		}
		m := x.device("in doubt")
		m.Index, m.EnrolledAhead = uint64(1+c.enrolled), at(ahead+c.enrolled)-m.Enrolled
		if c.revoked > 0 {
			m.Revoked = endOfTime
			m.RevokedIndex, m.RevokedAhead = uint64(1+c.revoked), at(ahead+c.revoked)-m.Revoked
		}

		stay := around.Dips[0].Stay
		r := &Revision{Event: Event{ID: 1, Start: stay.From, End: stay.To}, Around: around, Basis: Measured}
		tally, folded := r.NewTally(), r.Fold(&x.Extract)
		tally.Add(folded)
		if tally.Apply(folded); len(folded.Records) > homes != c.kept || len(folded.Records) < homes {
			t.Errorf("%s: there are %d records", name, len(folded.Records))
		}
	}
}
