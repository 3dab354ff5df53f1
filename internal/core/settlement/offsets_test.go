package settlement

import (
	"slices"
	"testing"

	"prearm/internal/core/extract"
	"prearm/internal/core/filing"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
)

// settled folds an event's records as a settler does.
func settled(around Surroundings, basis Basis, event EventID, homes [][]checkin.Report) (statuses []Status) {
	dip := around.Dips[event-1]
	r := &Revision{Event: Event{ID: event, Start: dip.Stay.From, End: dip.Stay.To}, Around: around, Basis: basis}
	read := func() *extract.Extract {
		var x someHomes
		for _, reports := range homes {
			reports = slices.Clone(reports)
			for i := range reports {
				reports[i].Number = checkin.ReportNumber(i + 1)
			}
			x.device("home", reports...)
		}
		return &x.Extract
	}
	tally := r.NewTally()
	tally.Add(r.Fold(read()))
	r.Around.Offsets = tally.Offsets()
	tally, folded := r.NewTally(), r.Fold(read())
	tally.Add(folded)
	if c := tally.Compare(); c != nil {
		c.Add(read())
		c.Finish()
	}
	tally.Apply(folded)
	for _, record := range folded.Records {
		statuses = append(statuses, record.Status())
	}
	return statuses
}

func alikeHomes(n int, reports ...checkin.Report) [][]checkin.Report {
	return slices.Repeat([][]checkin.Report{reports}, n)
}

// Promises 8 and 10. No meter read the clock that dated the reports, and it was 70 s fast. The first home's sensor is faulty.
func TestMostHomesDateTheReportOfAFaultySensor(t *testing.T) {
	dip, deeper := square{100, 6, 49.6}, square{200, 6, 49.3}
	around := surroundingsOf(dip, deeper)
	around.Holes, around.Clocks.TrustWall = nil, false
	unread := func(s square, date float64) checkin.Report {
		return changed(s.dated(date, 0.02), func(r *checkin.Report) { r.Dating.Era = 7 })
	}
	sound, stuck := unread(dip, 170), square{0, 30, 49.6}
	for name, c := range map[string]struct {
		own    checkin.Report
		others [][]checkin.Report
		want   EventID
	}{
		"it reads just like the deeper dip": {unread(deeper, 170), alikeHomes(5, sound), 1},
		"it sticks in the dip":              {unread(stuck, 170), alikeHomes(5, sound), 1},
		"it sticks before the dip":          {unread(stuck, 167), alikeHomes(5, sound), 0},
		"one other home is not enough":      {unread(stuck, 170), alikeHomes(1, sound), 0},
		"a liar moves no sound report":      {sound, append(alikeHomes(1, unread(deeper, 170)), alikeHomes(2, sound)...), 1},
		"nor one that is alone with it":     {sound, alikeHomes(1, unread(deeper, 170)), 0},
	} {
		for event := EventID(1); event <= 2; event++ {
			if got := settled(around, Measured, event, append(alikeHomes(1, c.own), c.others...))[0]; (got == Fallback) != (event == c.want) {
				t.Errorf("%s: its record in event %d is %v", name, event, got)
			}
		}
	}
}

// Shards with one leader share an era. Each found its own offset, or none, and the revision holds them all.
func TestAnEraThatShardsShareDatesAReportAsItsStatementDid(t *testing.T) {
	dip := square{100, 6, 49.6}
	around := surroundingsOf(dip, square{200, 6, 49.3})
	around.Holes, around.Clocks.TrustWall = nil, false
	r := changed(square{0, 30, 49.6}.dated(170, 0.02), func(r *checkin.Report) { r.Dating.Era = 7 })
	by := around.Dips[0].Stay.From - r.Crossing
	told := Span{r.Crossing - 1000, r.Crossing + 1000}
	// The first leaves the report only just in the event, and the second does not.
	all := Offsets{{7, 1, told, Span{by - 850, by - 300}, 1}, {7, 1, told, Span{by - 950, by - 300}, 2}}
	around.Offsets = all
	for name, c := range map[string]struct {
		savedIn shard.ID
		guests  Guests
		want    EventID
	}{
		"by its own shard's":                       {1, nil, 1},
		"in the other shard":                       {2, nil, 0},
		"in a shard that has none":                 {3, nil, 0},
		"unless it came from one":                  {3, Guests{{9, 1, 1}}, 1},
		"which counts over that which saved it":    {2, Guests{{9, 1, 1}}, 1},
		"even if that leaves it out":               {1, Guests{{9, 1, 2}}, 0},
		"or has none":                              {1, Guests{{9, 1, 3}}, 0},
		"but not for another home, or another dip": {1, Guests{{8, 1, 2}, {9, 2, 2}}, 1},
	} {
		around.Guests = c.guests
		placer := NewPlacer(around, new(extract.Extract))
		placer.SavedIn = func(*filing.Filed) shard.ID { return c.savedIn }
		if got := placer.Place([]*filing.Filed{{Device: 9, Report: r}})[0].Event; got != c.want {
			t.Errorf("%s: it is placed in event %d", name, got)
		}
	}
}
