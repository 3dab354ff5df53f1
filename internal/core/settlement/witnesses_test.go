package settlement

import (
	"slices"
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

func TestOnlyManyHomesTogetherTellOfAMissedDip(t *testing.T) {
	minute := unit.FromTime(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))
	for name, c := range map[string]struct {
		homes, trips, fleet int
		apart               time.Duration
		want                bool
	}{
		"three homes, across a minute's end": {3, 1, 9, time.Second, true},
		"two homes that keep tripping":       {2, 50, 9, 0, false},
		"homes that trip minutes apart":      {9, 1, 9, 2 * time.Minute, false},
		"a fleet of two":                     {2, 1, 2, 0, true},
		"one home of three":                  {1, 1, 3, 0, false},
		"a street in a large fleet":          {239, 1, 240_000, 0, false},
		"a town in a large fleet":            {240, 1, 240_000, 0, true},
	} {
		dips, began := MissedDips{}, minute.Add(-time.Second)
		for home := range c.homes {
			for trip := range c.trips {
				dips.Note(checkin.DeviceID(home+1), began.Add(time.Duration(home)*c.apart+time.Duration(trip)*time.Second))
			}
		}
		if dip, ok := dips.First(c.fleet, nil); ok != c.want || ok && (dip.From != began || dip.Homes != c.homes) {
			t.Errorf("%s: got %+v, %v", name, dip, ok)
		}
	}
}

func TestDatedAndUndatedReportsTellOfADipTogether(t *testing.T) {
	dated := MissedDips{}
	dated.Note(1, 500)
	dated.Note(2, 510)
	for when, want := range map[Span]bool{{10, 499}: false, {10, 500}: true, {510, 900}: true, {511, 900}: false} {
		if dip, ok := dated.First(9, UndatedDips{3: when}); ok != want {
			t.Errorf("with a third home at %v: got %+v, %v", when, dip, ok)
		}
	}
}

func TestUndatedReportsTellOfADipFromWhenEnoughCanHaveBeenTogether(t *testing.T) {
	for name, c := range map[string]struct {
		homes UndatedDips
		want  MissedDip
	}{
		"homes that came back one by one": {
			UndatedDips{1: {10, 500}, 2: {20, 9000}, 3: {30, 70}, 4: {40, 80}, 5: {1, 5}},
			MissedDip{Span: Span{30, 9000}, Homes: 4},
		},
		"two homes":                {homes: UndatedDips{1: {10, 500}, 2: {20, 9000}}},
		"never three of them away": {homes: UndatedDips{1: {10, 900}, 2: {20, 29}, 3: {30, 70}, 4: {71, 80}}},
	} {
		if dip, ok := c.homes.First(9); dip != c.want || ok != (c.want.Homes > 0) {
			t.Errorf("%s: got %+v, %v", name, dip, ok)
		}
	}
}

// Five homes report a shallow dip at 100 s. The trace has since been thinned.
func TestOnlyANearMissThatWasMeasuredExplainsReports(t *testing.T) {
	fall := func(hz float64) Trace {
		return corners(0, 50, 99.95, 50, 100.05, hz, 103.95, hz, 104.05, 50, 2000, 50).sampled(Tick)
	}
	shallow := square{100, 4, 49.795}
	for name, c := range map[string]struct {
		trace  Trace
		report checkin.Report
		missed bool
	}{
		"it is 6 mHz short":                {fall(49.806), shallow.dated(100, 0.05), false},
		"and the homes have no date":       {fall(49.806), shallow.between(50, 150), false},
		"but theirs was a deep dip":        {fall(49.806), square{100, 4, 49.6}.between(50, 150), true},
		"or at another time":               {fall(49.806), shallow.dated(130, 0.05), true},
		"it is further than a sensor errs": {fall(49.84), shallow.dated(100, 0.05), true},
		"the meter stopped in the fall":    {fall(49.806).during(Span{0, at(102)}), shallow.dated(100, 0.05), true},
	} {
		var m Meter
		for post := range slices.Chunk(c.trace, 200) {
			m.Add(post)
		}
		span := Span{at(1), at(300)}
		around := m.Surroundings(span)
		around.Clocks.TrustWall = true
		w := NewWitnesses(around, span)
		for home := range checkin.DeviceID(5) {
			p := place(around, c.report)[0]
			p.Device = home + 1
			w.Note(&p)
		}
		if dip := w.First(9, at(2000)); (dip.Homes > 0) != c.missed {
			t.Errorf("%s: got %+v", name, dip)
		}
	}
}
