package sales

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

func minute(n int) unit.UTC { return unit.UTC(1_893_456_000_000).Add(time.Duration(n) * time.Minute) }

func asDated(m checkin.Moment) unit.UTC { return m.Time }

func drawSchedule(t *rapid.T) contract.Schedule {
	shares := rapid.MapOfN(rapid.SampledFrom([]string{"coast", "hill", "north"}), rapid.SampledFrom([]unit.Watts{0, 100, 200}), 1, 3)
	products := rapid.MapOf(rapid.SampledFrom([]string{"coast", "hill", "north"}), rapid.SampledFrom([]contract.Product{contract.Static, contract.Droop, contract.NordicFFR}))
	s := contract.Schedule{Standing: contract.Contract{
		Terms:  contract.Terms{Lease: time.Minute, Sustain: rapid.SampledFrom([]time.Duration{time.Minute, time.Hour}).Draw(t, "sustain")},
		Shares: shares.Draw(t, "shares"), Products: products.Draw(t, "products"), Covers: map[string]int{"north": rapid.IntRange(0, 1).Draw(t, "cover")},
	}}
	for from := 0; from < 60; from += 20 {
		if rapid.Bool().Draw(t, "booked") {
			s.Blocks = append(s.Blocks, contract.Block{From: minute(from), To: minute(from + 15), Shares: shares.Draw(t, "shares"), Products: products.Draw(t, "products")})
		}
	}
	return s
}

// The clock that dated the entries proves to have been up to ten minutes fast.
func TestTheRowsSayWhatTheScheduleOfEachMomentSold(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var l, stored Ledger
		fast, set := rapid.IntRange(0, 10).Draw(t, "fast"), make([]contract.Schedule, 70)
		for i := range set {
			if i > 0 && rapid.IntRange(0, 7).Draw(t, "kept") > 0 {
				set[i] = set[i-1]
			} else {
				set[i] = drawSchedule(t)
			}
			entries, repeated := len(l.Entries), i > 0 && fmt.Sprint(set[i]) == fmt.Sprint(set[i-1])
			if changed := l.Set(set[i], checkin.Moment{Time: minute(i + fast)}, minute(i+fast)); repeated && (changed || len(l.Entries) > entries) {
				t.Fatalf("the same schedule is recorded again")
			}
		}
		text, _ := json.Marshal(l)
		if err := json.Unmarshal(text, &stored); err != nil {
			t.Fatal(err)
		}
		h, i := stored.History(func(m checkin.Moment) unit.UTC { return m.Time.Add(-time.Duration(fast) * time.Minute) }, nil), 0
		for s := range h.Between(minute(0), minute(len(set))) {
			for ; minute(i) < s.To; i++ {
				if want := Of(set[i].At(minute(i))); !slices.Equal(s.Sales, want) || !slices.Equal(h.At(minute(i)).Sales, want) {
					t.Fatalf("minute %d has %+v, want %+v", i, s.Sales, want)
				}
			}
		}
		if i != len(set) {
			t.Fatalf("the stretches end at minute %d", i)
		}
	})
}

func TestABlockAddsRowsOnlyForItsRegionsAndLeavesNoneIfItNeverBegins(t *testing.T) {
	var l Ledger
	standing := contract.Contract{Shares: map[string]unit.Watts{"north": 1, "coast": 1}}
	for i := range 100 {
		block := contract.Block{From: minute(200), To: minute(260), Shares: map[string]unit.Watts{"north": unit.Watts(2 + i)}}
		block.Products = map[string]contract.Product{"north": contract.Presets[i%len(contract.Presets)]}
		l.Set(contract.Schedule{Standing: standing, Blocks: []contract.Block{block}}, checkin.Moment{Time: minute(i)}, minute(i))
	}
	if len(l.Open) != 3 || len(l.Ended) != 0 || len(l.Kinds) > 3 {
		t.Errorf("the ledger is %+v", l)
	}
}

// The event runs from minute 10 to 20, and the second contract is set in it.
func TestEveryRegionThatSellsInAnEventIsInAPart(t *testing.T) {
	type products = map[string]contract.Product
	selling := func(p products) contract.Schedule {
		c := contract.Contract{Shares: map[string]unit.Watts{}, Products: p}
		for region := range p {
			c.Shares[region] = 100
		}
		return contract.Schedule{Standing: c}
	}
	static, droop := contract.Static, contract.Droop
	for want, c := range map[string][2]products{
		"[] static 200;":                             {{"north": static, "south": static}, {"north": droop, "south": droop, "hill": droop}},
		"[north] static 100;[hill] droop 0;":         {{"north": static}, {"north": static, "hill": droop}},
		"[north hill] static 100;[south] droop 100;": {{"north": static, "south": droop}, {"north": static, "south": droop, "hill": static}},
		"[north] static 100;[south] static 100;":     {{"north": static, "south": static}, {"north": static, "south": droop}},
		"[hill north] static 200;[south] droop 100;": {{"hill": static, "north": static, "south": droop}, {"north": static, "south": droop}},
	} {
		var l Ledger
		l.Set(selling(c[0]), checkin.Moment{Time: minute(0)}, 0)
		l.Set(selling(c[1]), checkin.Moment{Time: minute(15)}, 0)
		got, last := "", unit.Watts(0)
		for _, p := range l.History(asDated, nil).Terms(minute(10), minute(10), minute(20)).Parts {
			got, last = got+fmt.Sprint(p.Regions, " ", p.At(minute(10)).Product, " ", p.At(minute(10)).Watts, ";"), last+p.At(minute(20)).Watts
		}
		if got != want || last != unit.Watts(100*len(c[1])) {
			t.Errorf("the parts are %s, and end with %d W; want %s", got, last, want)
		}
	}
}

func TestEndlessChangesInAnEventAreCutShortAndSaidToBe(t *testing.T) {
	var l Ledger
	for i := range 3 * MaxChanges {
		c := contract.Contract{Terms: contract.Terms{Lease: time.Hour}, Shares: map[string]unit.Watts{"north": unit.Watts(i)}}
		l.Set(contract.Schedule{Standing: c}, checkin.Moment{Time: minute(0) + unit.UTC(i)}, 0)
	}
	crossing := minute(0) + MaxChanges + 100
	terms := l.History(asDated, nil).Terms(crossing, crossing, minute(1))
	if steps := terms.Parts[0].Steps; !terms.Overrun || len(steps) != 2*MaxChanges+1 || terms.Parts[0].At(crossing).Watts != MaxChanges+100 {
		t.Errorf("there are %d steps, and they are said to overrun: %v", len(steps), terms.Overrun)
	}
}

// BenchmarkAYearOfHours reads an event's terms from the ledger of a hundred regions that have each bid by the hour for a year.
func BenchmarkAYearOfHours(b *testing.B) {
	var l Ledger
	s := contract.Schedule{Standing: contract.Contract{Terms: contract.Terms{Lease: time.Minute}, Shares: map[string]unit.Watts{}}}
	for day := range 365 {
		s.Blocks = s.Blocks[max(len(s.Blocks)-24, 0):]
		for hour := 24 * day; hour < 24*day+24; hour++ {
			block := contract.Block{From: minute(60 * hour), To: minute(60*hour + 60), Shares: map[string]unit.Watts{}}
			for region := range 100 {
				s.Standing.Shares[fmt.Sprint("region-", region)], block.Shares[fmt.Sprint("region-", region)] = 0, unit.Watts(1000*hour+region+1)
			}
			s.Blocks = append(s.Blocks, block)
		}
		l.Set(s, checkin.Moment{Time: minute(24 * 60 * day)}, minute(24*60*day))
	}
	for b.Loop() {
		l.History(asDated, nil).Terms(minute(300_000), minute(300_000), minute(300_001))
	}
	text, _ := json.Marshal(l)
	b.ReportMetric(float64(len(text))/1e6, "MB")
}

func TestRegionsThatAreDeclaredForAnOldTotalTakeThePresentCovers(t *testing.T) {
	var l Ledger
	l.Record(contract.Contract{Shares: map[string]unit.Watts{"": 100}}, nil, checkin.Moment{Time: minute(0)}, 0)
	l.Record(contract.Contract{Shares: map[string]unit.Watts{"north": 100}, Covers: map[string]int{"north": 40}}, nil, checkin.Moment{Time: minute(20)}, 0)
	l.Declare(Stretch{Period: contract.Period{From: minute(0), To: minute(10)}, Sales: []Sale{{Region: "north", Duty: Duty{Watts: 100}, Cover: Unstated}}}, 0)
	if sale := l.History(asDated, nil).At(minute(5)).SaleOf("north"); sale.Watts != 100 || sale.Cover != 40 {
		t.Errorf("the north sold %+v", sale)
	}
}

// B1704. A share is raised again just after a restore. If it was first raised long before, the homes have had their lease of grace.
func TestADipInTheLeaseAfterAForgottenChangeIsOnlyAssumed(t *testing.T) {
	var l Ledger
	for at, watts := range []unit.Watts{100, 200} {
		standing := contract.Contract{Terms: contract.Terms{Lease: time.Minute, Sustain: time.Hour}, Shares: map[string]unit.Watts{"north": watts}}
		l.Set(contract.Schedule{Standing: standing}, checkin.Moment{Time: minute(10 * at)}, minute(10*at))
	}
	h := l.History(asDated, []contract.Period{{From: minute(1), To: minute(10)}})
	for after, want := range map[time.Duration]Source{30 * time.Second: Assumed, 90 * time.Second: ""} {
		crossing := minute(10).Add(after)
		if got := h.Terms(crossing, crossing, crossing.Add(5*time.Second)).Source; got != want {
			t.Errorf("%v after the change, the source is %q, want %q", after, got, want)
		}
	}
}

// B1704. The contract that is set again is the backup's, so the ledger has no change.
func TestAForgottenSaleMayExcuseADipInTheNextLease(t *testing.T) {
	var l Ledger
	standing := contract.Contract{Terms: contract.Terms{Lease: time.Minute, Sustain: time.Hour}, Shares: map[string]unit.Watts{"north": 100}}
	l.Set(contract.Schedule{Standing: standing}, checkin.Moment{Time: minute(0)}, minute(0))
	h := l.History(asDated, []contract.Period{{From: minute(1), To: minute(10)}})
	for after, want := range map[time.Duration]bool{30 * time.Second: true, 90 * time.Second: false} {
		crossing := minute(10).Add(after)
		if got := h.Terms(crossing, crossing, crossing.Add(5*time.Second)); got.MayExcuse != want || got.Source != "" {
			t.Errorf("%v after the forgotten time, the terms are %+v", after, got)
		}
		if got := h.Terms(minute(10), crossing, crossing.Add(5*time.Second)); got.MayExcuse != want || !got.MayExcuseExcess {
			t.Errorf("%v after it, with an earlier dip in its lease, the terms are %+v", after, got)
		}
	}
}

func TestCorrectingTheCutKeepsAPriceThatWasCorrectedBefore(t *testing.T) {
	var l Ledger
	l.Record(contract.Contract{Shares: map[string]unit.Watts{"north": 100}, Prices: map[string]contract.Price{"north": "1 EUR"}, Cut: 10}, nil, checkin.Moment{Time: minute(0)}, 0)
	for _, step := range []struct {
		to             int
		price, want    contract.Price
		cut, wantedCut int
	}{
		{10, "2 EUR", "2 EUR", Unstated, 10}, {10, "", "2 EUR", 20, 20}, {6, "3 EUR", "3 EUR", Unstated, 20}, {12, "", "3 EUR", Unstated, 20}, {12, "4 EUR", "4 EUR", 0, 0},
	} {
		sale := Sale{Region: "north", Duty: Duty{Watts: 100}, Cover: Unstated, Price: step.price, Cut: step.cut}
		l.Declare(Stretch{Period: contract.Period{From: minute(0), To: minute(step.to)}, Sales: []Sale{sale}}, minute(step.to))
		if got := l.History(asDated, nil).At(minute(5)).SaleOf("north"); got.Price != step.want || got.Cut != step.wantedCut || got.PayAssumed {
			t.Errorf("after %+v the north sold %+v", step, got)
		}
	}
	if len(l.Declared) != 1 {
		t.Errorf("%d declarations are kept, though the last says all", len(l.Declared))
	}
}
