package tally

import (
	"math/rand/v2"
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

var noon = unit.FromTime(time.Date(2027, 1, 10, 12, 0, 0, 0, time.UTC))

func at(number uint32, after, length time.Duration, up unit.Watts) checkin.Tally {
	return checkin.Tally{Number: number, From: checkin.Moment{Era: 7, Time: noon.Add(after)}, Length: length, Means: checkin.Means{Up: up}}
}

// out returns the locator of a clock that is known to be behind by between two times.
func out(least, most time.Duration) Locator {
	return func(m checkin.Moment) (from, to unit.UTC) { return m.Time.Add(least), m.Time.Add(most) }
}

func TestEachHomeHasOneRecordInAQuarterHour(t *testing.T) {
	const minute, quarter = time.Minute, plan.Quarter
	right, whole := out(-time.Second, time.Second), at(1, 0, quarter, 100)
	for name, c := range map[string]struct {
		tallies []checkin.Tally
		locate  Locator
		held    Fit
		want    Status
		up      unit.Watts
	}{
		"one tally":                      {[]checkin.Tally{whole, at(2, quarter, quarter, 9)}, right, Within, Reported, 100},
		"sent twice":                     {[]checkin.Tally{whole, whole}, right, Within, Reported, 100},
		"its beginning, by an old disk":  {[]checkin.Tally{at(1, 0, minute, 7), whole}, right, Within, Reported, 100},
		"two boots":                      {[]checkin.Tally{at(1, 0, 5*minute, 30), at(2, 6*minute, 9*minute, 50)}, right, Within, Reported, 80},
		"a clock that went back":         {[]checkin.Tally{at(1, 0, 5*minute, 30), at(2, 0, 5*minute, 50)}, right, Within, Reported, 80},
		"none":                           {nil, right, Within, Missing, 0},
		"none, and no share":             {nil, right, Outside, "", 0},
		"only an offer":                  {[]checkin.Tally{at(1, 0, quarter, 0)}, right, Outside, Reported, 0},
		"the second before":              {[]checkin.Tally{at(1, -time.Second, time.Second, 1)}, right, Outside, "", 0},
		"a clock an hour behind":         {[]checkin.Tally{at(1, -time.Hour, quarter, 40), whole}, out(time.Hour, time.Hour), Within, Reported, 40},
		"five minutes behind":            {[]checkin.Tally{whole}, out(5*minute, 5*minute), Within, Unplaced, 0},
		"by an unknown time":             {[]checkin.Tally{at(1, -time.Hour, minute, 5)}, out(0, 2*time.Hour), Within, Unplaced, 0},
		"a share at an unknown time":     {nil, right, Perhaps, Unplaced, 0},
		"with no date at all":            {[]checkin.Tally{whole}, out(-999*time.Hour, 999*time.Hour), Outside, Unplaced, 0},
		"with none, and of another time": {[]checkin.Tally{at(1, quarter, minute, 5)}, out(-999*time.Hour, 999*time.Hour), Outside, "", 0},
		"a liar":                         {[]checkin.Tally{at(1, 0, quarter, 9000), at(2, 0, quarter, 9000)}, right, Within, Reported, 3000},
		"a liar in a minute":             {[]checkin.Tally{at(1, 0, minute, 9000)}, right, Within, Reported, 200},
	} {
		var page Page
		page.Add(2, []checkin.Tally{whole})
		page.Add(1, c.tallies)
		q := NewQuarter(noon.Add(minute), c.locate)
		if err := ReadPage(page.Data, q.Add); err != nil {
			t.Fatal(name, err)
		}
		if r, found := q.Record(Home{ID: 1, Rating: 3000, Held: c.held}); found != (c.want != "") || r.Status != c.want || r.Up != c.up {
			t.Errorf("%s: got %+v, and want %q with %d W", name, r, c.want, c.up)
		}
	}
}

func TestAPageThatIsCutShortIsAnError(t *testing.T) {
	var page Page
	page.Add(1, []checkin.Tally{at(1, 0, plan.Quarter, 100), at(2, plan.Quarter, time.Minute, 5)})
	if ReadPage(page.Data[:len(page.Data)-1], func(checkin.DeviceID, checkin.Tally) { t.Error("a tally was made up") }) == nil {
		t.Error("it was read")
	}
}

func TestAHomeStoresNoMoreThanItsQuota(t *testing.T) {
	var q Quota
	stored := 0
	for age := time.Duration(0); age <= 24*time.Hour; age += time.Second {
		if q.Take(age, checkin.MaxTallies) {
			stored += checkin.MaxTallies
		}
	}
	if stored != quotaBurst+3*96 {
		t.Errorf("it stored %d in a day", stored)
	}
}

// The figures are drawn, with every one changing in every quarter-hour, which is worse than real ones do.
func TestThirteenMonthsOfAMillionHomesTakeUnderAThreeQuarterTerabyte(t *testing.T) {
	const homes, hours = 5000, 396 * 24
	dice := rand.New(rand.NewPCG(1, 2))
	upTo := func(w int) unit.Watts { return unit.Watts(dice.IntN(w)) }
	var page Page
	for range homes {
		var hour []checkin.Tally
		reach := 1500 + upTo(2500)
		for i := range 4 {
			t := at(uint32(20_000+i), time.Duration(i)*plan.Quarter, plan.Quarter, 0)
			t.From.Era = 1 << 31
			t.Means = checkin.Means{Offered: reach + upTo(20), Held: reach*2/3 + upTo(40), OwedUp: upTo(700), OwedDown: upTo(700), Error: upTo(60), Baseline: upTo(4000) - 2000}
			t.Up, t.Down = t.OwedUp-upTo(30), t.OwedDown-upTo(30)
			hour = append(hour, t)
		}
		page.Add(checkin.DeviceID(dice.Uint64()), hour)
	}
	each := float64(len(page.Data)) / homes
	t.Logf("%.1f bytes a tally, and %.2f TB", each/4, each*hours/1e6)
	if each*hours/1e6 > 0.75 {
		t.Error("that is too much")
	}
}
