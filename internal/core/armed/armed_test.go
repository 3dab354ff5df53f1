package armed

import (
	"slices"
	"testing"
	"time"

	"prearm/protocol/unit"
)

const noon = unit.UTC(1_800_000_000_000)

// staticFrom has the static product as sold from a time on.
func staticFrom(t unit.UTC) StaticTime {
	return func(from, to unit.UTC) time.Duration { return to.Sub(min(max(from, t), to)) }
}

func TestFiguresFallOnlyInANewRevisionThatSaysWhy(t *testing.T) {
	first := Figures{From: noon, Mean: 500, Basis: Basis{Until: noon.Add(15 * time.Minute), Dating: 1}}
	for name, c := range map[string]struct {
		then   Figures
		static unit.UTC
		mean   unit.Watts
		cause  Cause
	}{
		"a looser bound":                 {Figures{Mean: 490, Basis: Basis{Dating: 1}}, unit.LastUTC, 500, ""},
		"static is sold from later on":   {Figures{Mean: 490, Basis: Basis{Dating: 1}}, first.Until, 500, ""},
		"a correction that takes none":   {Figures{Mean: 510, Basis: Basis{Dating: 2}}, unit.LastUTC, 510, ""},
		"static proves to be sold":       {Figures{Mean: 490, Basis: Basis{Dating: 1}}, first.Until - 1, 490, Product},
		"a device is disowned":           {Figures{Mean: 400, Basis: Basis{Dating: 1, Disownings: 200}}, unit.LastUTC, 400, Disowning},
		"all of it proves to be earlier": {Figures{}, unit.LastUTC, 0, Clock},
	} {
		var r Record
		r.Add(first, staticFrom(unit.LastUTC), 1)
		c.then.From = noon
		for range 2 {
			r.Add(c.then, staticFrom(c.static), 2)
		}
		latest := r[len(r)-1]
		if latest.Mean != c.mean || latest.Cause != c.cause || latest.Number != len(r) || (len(r) == 2) != (c.cause != "") || r[0].Mean < first.Mean {
			t.Errorf("%s: the record is %+v", name, r)
		}
		if r.Changes(c.then, staticFrom(c.static)) {
			t.Errorf("%s: the same figures would be recorded again and again", name)
		}
	}
}

func TestTheFirstAndLatestRevisionsAreKept(t *testing.T) {
	var r Record
	for i := range unit.Watts(20) {
		r.Add(Figures{From: noon, Mean: 100 - i, Basis: Basis{Disownings: i}}, staticFrom(0), 0)
	}
	var numbers []int
	for _, v := range r.Of(noon) {
		numbers = append(numbers, v.Number)
	}
	if want := []int{1, 14, 15, 16, 17, 18, 19, 20}; !slices.Equal(numbers, want) {
		t.Errorf("kept revisions %v, want %v", numbers, want)
	}
}

func TestTheOldestHalfHoursAreDroppedForGood(t *testing.T) {
	var r Record
	for i := range unit.UTC(maxHalfHours + 2) {
		r.Add(Figures{From: noon + i, Mean: 1}, staticFrom(0), 0)
	}
	if len(r) != maxHalfHours || !r.Dropped(noon+1) || r.Dropped(noon+2) || r.Changes(Figures{From: noon, Mean: 1}, staticFrom(0)) {
		t.Errorf("the record has %d half hours, from %v", len(r), r[0].From)
	}
}
