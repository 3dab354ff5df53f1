package armed

import (
	"slices"
	"testing"
	"time"

	"prearm/internal/core/timeline"
	"prearm/protocol/unit"
)

const noon = unit.UTC(1_800_000_000_000)

func TestFiguresFallOnlyInANewRevisionThatSaysWhy(t *testing.T) {
	const minute = 60_000
	static := func(from, to unit.UTC) Sold { return Sold{From: noon + from, To: noon + to} }
	dated, sold := []Dating{{Era: 1, Length: 15 * minute}}, []Sold{static(0, minute)}
	first := Figures{From: noon, Mean: 500, Basis: Basis{Until: noon + 15*minute, Datings: dated, Sold: sold}}
	redated := func(mean unit.Watts, d ...Dating) Figures {
		return Figures{Mean: mean, Basis: Basis{Datings: d, Sold: sold}}
	}
	resold := func(s ...Sold) Figures { return Figures{Mean: 490, Basis: Basis{Datings: dated, Sold: s}} }
	for name, c := range map[string]struct {
		then  Figures
		mean  unit.Watts
		cause Cause
	}{
		"a looser bound":                  {resold(sold...), 500, ""},
		"static is sold from later on":    {resold(sold[0], static(15*minute, 30*minute)), 500, ""},
		"static proves to be sold":        {resold(sold[0], static(15*minute-1, 30*minute)), 490, Product},
		"as much static, at another time": {resold(static(minute, 2*minute)), 490, Product},
		"another product was sold":        {resold(Sold{noon, noon + minute, 7}), 490, Product},
		"a correction that takes none":    {redated(510, Dating{1, minute, 15 * minute}), 510, ""},
		"a clock is corrected":            {redated(490, Dating{1, minute, 15 * minute}), 490, Clock},
		"a clock is only read again":      {redated(490, Dating{1, 2, 15*minute - 2}), 500, ""},
		"a new era adds time":             {redated(490, dated[0], Dating{2, minute, minute}), 500, ""},
		"some of it proves to be earlier": {redated(490, Dating{1, 0, 14 * minute}), 490, Clock},
		"all of it proves to be earlier":  {Figures{}, 0, Clock},
		"and the true half hour follows":  {redated(300, Dating{2, 0, 30 * minute}), 300, Clock},
		"a device is disowned":            {Figures{Mean: 400, Basis: Basis{Datings: dated, Disownings: 200}}, 400, Disowning},
	} {
		var r Record
		r.Add(first, 1, nil)
		c.then.From = noon
		for range 2 {
			r.Add(c.then, 2, nil)
		}
		latest := r[len(r)-1]
		if latest.Mean != c.mean || latest.Cause != c.cause || latest.Number != len(r) || (len(r) == 2) != (c.cause != "") || r[0].Mean < first.Mean {
			t.Errorf("%s: the record is %+v", name, r)
		}
		if r.Changes(c.then, nil) {
			t.Errorf("%s: the same figures would be recorded again and again", name)
		}
	}
}

func TestTheFirstAndLatestRevisionsAreKept(t *testing.T) {
	var r Record
	for i := range unit.Watts(20) {
		r.Add(Figures{From: noon, Mean: 100 - i, Basis: Basis{Disownings: i}}, 0, nil)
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
		r.Add(Figures{From: noon + i, Mean: 1}, 0, nil)
	}
	if len(r) != maxHalfHours || !r.Dropped(noon+1) || r.Dropped(noon+2) || r.Changes(Figures{From: noon, Mean: 1}, nil) {
		t.Errorf("the record has %d half hours, from %v", len(r), r[0].From)
	}
}

func TestNoForgottenRevisionsNumberIsGivenToOtherFigures(t *testing.T) {
	gaps := Gaps{{From: noon, To: noon.Add(2 * time.Hour), Number: 500}}
	for name, c := range map[string]struct {
		begins       time.Duration
		backedUp, is unit.Watts
		want         int
	}{
		"long before the backup":   {-3 * time.Hour, 7, 7, 1},
		"the same, but it rises":   {-3 * time.Hour, 7, 8, 500},
		"running at the backup":    {0, 7, 7, 500},
		"in the forgotten time":    {time.Hour, 0, 7, 500},
		"wholly after the restore": {2 * time.Hour, 0, 7, 1},
	} {
		var r Record
		f := Figures{From: noon.Add(c.begins), Mean: c.backedUp}
		r.Add(f, 0, nil)
		f.Mean = c.is
		if r.Add(f, 1, gaps); r[len(r)-1].Number != c.want || r.Changes(f, gaps) {
			t.Errorf("%s: the record is %+v", name, r)
		}
	}
}

// Sixty corrections, of 0.9 s each, move 54 s of armed time into the half hour before.
func TestManySmallCorrectionsOfAClockCountNoTimeTwice(t *testing.T) {
	var r Record
	for moved := timeline.Millis(0); moved <= 54_000; moved += 900 {
		left := 60_000 - moved
		r.Add(Figures{From: noon, Mean: unit.Watts(left / 100), Basis: Basis{Datings: []Dating{{Era: 1, Ahead: moved, Length: left}}}}, 1, nil)
	}
	if mean := r[len(r)-1].Mean; mean > 70 {
		t.Errorf("the half hour still has %d W, where 60 W are left, and a second is worth 10", mean)
	}
}

// The mean goes on rising, as in a half hour that is still running.
func TestManySmallCorrectionsLowerTheLowestFigureToo(t *testing.T) {
	var r Record
	for i := range 4 {
		f := Figures{From: noon, Mean: unit.Watts(100 + i), Lowest: unit.Watts(50 - i)}
		f.Datings = []Dating{{Era: 1, Ahead: timeline.Millis(400 * i), Length: 60_000}}
		if r.Add(f, 1, nil); r.Changes(f, nil) {
			t.Error("the same figures would be recorded again and again")
		}
	}
	if len(r) != 2 || r[1].Lowest != 47 || r[1].Cause != Clock {
		t.Errorf("the record is %+v", r)
	}
}

// Format 2 did not say until when static time had been counted.
func TestAnOldHalfHourFallsOnceALongerSustainTimeIsDeclared(t *testing.T) {
	var r Record
	half := Sold{From: noon, To: noon.Add(30 * time.Minute)}
	r.Add(Figures{From: noon, Mean: 861, Basis: Basis{Sold: []Sold{half}}}, 1, nil)
	half.Mark = 7
	if r.Add(Figures{From: noon, Mean: 431, Basis: Basis{Until: half.To, Sold: []Sold{half}}}, 2, nil); len(r) != 2 || r[1].Mean != 431 || r[1].Cause != Product {
		t.Errorf("the record is %+v", r)
	}
}
