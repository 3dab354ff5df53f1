package settlement

import (
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/internal/core/roster"
	"prearm/internal/core/sales"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// heldOn is a report of 3 kW for 9 s, from a home that is to be handed back 40 s after the release.
func heldOn(number checkin.ReportNumber, crossing float64) checkin.Report {
	r := step(number, 7, 3000, crossing, 200*time.Millisecond)
	r.Notes = checkin.Notes{Given: true, Assumed: 5600 * unit.Joule, WayBack: 40 * time.Second, WayBackPower: 3000}
	return r
}

// Promises 8 and 10.
func TestARecordSaysWhatWasAssumedOrNotMeasured(t *testing.T) {
	var x someHomes
	var want []string
	for _, c := range []struct {
		name   string
		change func(*checkin.Report)
		want   string
	}{
		{"sound", func(*checkin.Report) {}, "5600,0,40000,120000,"},
		{"gives no notes", func(r *checkin.Report) { r.Notes = checkin.Notes{} }, ",,,,"},
		{"lost power", func(r *checkin.Report) { r.EarlyEnd, r.Notes.WayBack = true, 0 }, "5600,0,0,0,cut_short"},
		{"had a gap", func(r *checkin.Report) { r.Notes.Unmeasured = time.Second }, "5600,1000,40000,120000,"},
		{"was on a ramp", func(r *checkin.Report) { r.Notes.Unsettled = true }, "5600,0,40000,120000,unsettled_baseline"},
		{"lies", func(r *checkin.Report) {
			r.Notes.Assumed, r.Notes.Unmeasured, r.Notes.WayBackPower = checkin.MaxEnergy, time.Hour, checkin.MaxWatts
		}, "24000,9000,40000,160000,"},
	} {
		report := heldOn(1, 21)
		c.change(&report)
		x.device(c.name, report).Rating = 4000
		want = append(want, ",24000,0,,"+c.want)
	}
	revision, records := &Revision{Event: theDip, Longest: time.Minute}, fold(x.Extract)
	revision.Limit(records)
	lines := strings.Split(string(export(t, CSV, new(Sheet).Rows(revision, "north", records, plan.Low))), "\n")[1:]
	for i := range want {
		if !strings.HasSuffix(lines[i], want[i]) {
			t.Errorf("%s should end in %s", lines[i], want[i])
		}
	}
	var totals Totals
	totals.Add(Total(records))
	if sum := (Notes{Records: 5, Assumed: 46_400 * unit.Joule, WayBack: 520_000 * unit.Joule, UnmeasuredMillis: 10_000}); totals.Notes != sum {
		t.Errorf("the totals have %+v", totals.Notes)
	}
}

// Promise 10.
func TestTheSeriesShowsTheWayBackAndTheScoreLeavesItOut(t *testing.T) {
	plain, held := chartOf(contract.Static, step(1, 7, 3000, 21, 200*time.Millisecond)), chartOf(contract.Static, heldOn(1, 21))
	var b strings.Builder
	if err := held.WriteCSV(&b, plan.Low); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{",-0.000700,0.002300,1,0.000000\n2027-01-15T08:00:30.000Z,", ":30.000Z,50.000,-0.000700,0.002300,1,0.003000\n"} {
		if !strings.Contains(b.String(), want) {
			t.Errorf("the file lacks %q", want)
		}
	}
	if !strings.HasSuffix(b.String(), ",0.002300,1,0.003000\n") || !slices.Equal(held.Response, plain.Response) {
		t.Error("the way back ends early, or is part of what is scored")
	}
}

// Promise 10. From the second crossing on, the second report counts that power.
func TestAWayBackEndsWhereTheNextActivationBegins(t *testing.T) {
	around := surroundingsOf(square{100, 8, 49.6}, square{130, 8, 49.6}, square{900, 8, 49.6})
	for i, c := range []struct {
		crossing, wayBack float64
		before            unit.Watts
		neighbour         float64
	}{{100, 63_000, 0, 130}, {130, 120_000, 3000, 100.5}, {900, 120_000, 0, 0}} {
		var x someHomes
		x.device("thrice", heldOn(1, 100), heldOn(2, 130), heldOn(3, 900))
		stay := around.Dips[i].Stay
		e := Event{ID: around.Dips[i].Event, Start: stay.From, Crossing: at(c.crossing), End: stay.To}
		records := (&Revision{Event: e, Around: around}).Fold(&x.Extract).Records
		series := NewSeries(e)
		series.Add(records)
		power := series.WayBack()
		if got := Total(records).Notes.WayBack.Joules(); got != c.wayBack || power[0] != c.before || power[series.tickFrom(e.Crossing)] != 0 {
			t.Errorf("event %d has %v J on the way back, and its series begins with %d W", e.ID, got, power[0])
		}
		if near := around.Neighbours(e); near.Holds(at(c.neighbour)) != (c.neighbour > 0) {
			t.Errorf("the neighbours of event %d are %v", e.ID, near)
		}
	}
}

func TestARecordOfSeveralResponsesSaysWhatEachGave(t *testing.T) {
	mixed, carried, lie := heldOn(1, 21), heldOn(1, 21), heldOn(1, 21)
	mixed.Notes.Other, mixed.Notes.Rebased = 4000*unit.Joule, true
	carried.Version, carried.Notes.Other = 0, 4000*unit.Joule
	lie.Version, lie.Notes.Other = 0, checkin.MaxEnergy
	var x someHomes
	for _, report := range []checkin.Report{mixed, carried, lie} {
		x.device("home", report)
	}
	rows := new(Sheet).Rows(&Revision{Event: theDip}, "north", fold(x.Extract), plan.Low)
	for i, want := range []float64{4000, 20_000, 0} {
		if row := rows[i]; *row.Energy != 24_000 || *row.FallbackEnergy != want || (row.Caveats == "several_baselines") != (i == 0) {
			t.Errorf("record %d has %v J, %v J of them the fallback's, and the caveats %q", i, *row.Energy, *row.FallbackEnergy, row.Caveats)
		}
	}
}

func TestARecordSaysThatItsResponseWasLate(t *testing.T) {
	var x someHomes
	for _, toFull := range []time.Duration{time.Second, 1001 * time.Millisecond} {
		report := heldOn(1, 21)
		report.ToFull = toFull
		x.device("home", report)
	}
	for want, revision := range map[string]*Revision{"late": {Event: theDip}, "": {Event: theDip, Stored: new(Stored)}} {
		if rows := new(Sheet).Rows(revision, "north", fold(x.Extract), plan.Low); rows[0].Caveats != "" || rows[1].Caveats != want {
			t.Errorf("the caveats are %q and %q, want none and %q", rows[0].Caveats, rows[1].Caveats, want)
		}
	}
}

func TestLateGoesByTheRegionsProduct(t *testing.T) {
	const ms = time.Millisecond
	sold := func(p contract.Product, regions ...string) sales.Part {
		return sales.Part{Regions: regions, Steps: []sales.Step{{Duties: []sales.Duty{{Product: p}}}}}
	}
	revision := Revision{Event: theDip, Terms: sales.Terms{Parts: []sales.Part{
		sold(contract.Static, "static"), sold(contract.Droop, "droop"), sold(contract.NordicFFR, "ffr"), sold(contract.FCRDUp, "fcr-d"),
	}}}
	for _, c := range []struct {
		region        string
		shape         plan.Shape
		first, toFull time.Duration
		late          bool
	}{
		{"static", plan.Step, 200 * ms, 1001 * ms, true},
		{"ffr", plan.Step, 200 * ms, 1300 * ms, false},
		{"ffr", plan.Step, 200 * ms, 1301 * ms, true},
		{"fcr-d", plan.Line, 2000 * ms, 2500 * ms, false},
		{"fcr-d", plan.Line, 7600 * ms, 7600 * ms, true},
		{"droop", plan.Line, 300 * ms, 3000 * ms, false}, // frequency fell slowly
		{"droop", plan.Line, 1100 * ms, 3000 * ms, true},
	} {
		revision.Due = revision.DueIn(c.region)
		report := checkin.Report{Curve: plan.Curve{Shape: c.shape}, ToFull: c.toFull, Power: []checkin.Breakpoint{{After: c.first / 2}, {After: c.first, Watts: 100}}}
		if revision.late(&report) != c.late {
			t.Errorf("%+v is judged otherwise", c)
		}
	}
}

func TestOnlyAReportThatWasCutShortHasUnmeasuredTimeAfterItsEnd(t *testing.T) {
	for _, c := range []struct {
		cut          bool
		stored       *Stored
		stated, want time.Duration
	}{
		{true, nil, 20 * time.Second, 20 * time.Second},
		{true, nil, time.Hour, 9*time.Second + checkin.MaxOutlast},
		{false, nil, 20 * time.Second, 9 * time.Second},
		{true, new(Stored), 20 * time.Second, 9 * time.Second},
	} {
		var x someHomes
		report := heldOn(1, 21)
		report.EarlyEnd, report.Notes.Unmeasured = c.cut, c.stated
		x.device("heater", report).Rating = 4000
		revision, records := &Revision{Event: theDip, Longest: time.Minute, Stored: c.stored}, fold(x.Extract)
		revision.Limit(records)
		if got := records[0].notes().UnmeasuredMillis; got != c.want.Milliseconds() {
			t.Errorf("%+v: %d ms are unmeasured", c, got)
		}
	}
}

// Promise 10.
func TestARecordSaysThatItsBaselineIsOldOrMovesWithTheSun(t *testing.T) {
	for want, notes := range map[string]checkin.Notes{
		"":               {Given: true, BaselineAge: 1200 * time.Millisecond},
		"old_baseline":   {Given: true, BaselineAge: 2 * time.Second},
		"solar_baseline": {Given: true, Solar: true},
	} {
		record := Record{Reports: []*checkin.Report{{Notes: notes}}}
		if got := strings.Join(record.caveats(new(Revision)), " "); got != want {
			t.Errorf("with %+v it says %q", notes, got)
		}
	}
}

// A home that has power for only the middle of a dip is placed in the series by its date alone.
func TestARecordSaysThatOnlyASlowRoundTripDatesItsPower(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*checkin.Report)
		loose  bool
	}{
		"it saw neither end":      {func(*checkin.Report) {}, true},
		"it saw the crossing":     {func(r *checkin.Report) { r.LateStart = false }, false},
		"it saw the release":      {func(r *checkin.Report) { r.EarlyEnd = false }, false},
		"its round trip was fast": {func(r *checkin.Report) { r.Dating.Uncertainty = 250 * time.Millisecond }, false},
		"it gave nothing":         {func(r *checkin.Report) { r.Energy = 0 }, false},
	} {
		report := &checkin.Report{LateStart: true, EarlyEnd: true, Duration: 2 * time.Second, Energy: 100_000}
		report.Dating.Uncertainty = 700 * time.Millisecond
		c.change(report)
		record := Record{Member: new(roster.Member), Reports: []*checkin.Report{report}}
		if got := record.caveats(new(Revision)); slices.Contains(got, "loose_crossing") != c.loose {
			t.Errorf("%s: it says %q", name, got)
		}
	}
}

// B760. In a quarter of an hour, a home's clock can drift by 0.45 s.
func TestARecordSaysThatALongActivationWasDatedFromItsEnd(t *testing.T) {
	for name, c := range map[string]struct {
		lasts, uncertainty time.Duration
		loose              bool
	}{
		"dated at its end":      {15 * time.Minute, 510 * time.Millisecond, true},
		"a minute before that":  {15 * time.Minute, 430 * time.Millisecond, true},
		"dated at its crossing": {15 * time.Minute, 90 * time.Millisecond, false},
		"a short one":           {9 * time.Second, 510 * time.Millisecond, false},
	} {
		report := &checkin.Report{Duration: c.lasts}
		report.Dating.Uncertainty = c.uncertainty
		record := Record{Reports: []*checkin.Report{report}}
		if got := record.caveats(new(Revision)); slices.Contains(got, "loose_crossing") != c.loose {
			t.Errorf("%s: it says %q", name, got)
		}
	}
}
