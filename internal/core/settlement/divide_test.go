package settlement

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// restingMeter has three dips, each deeper than the last, and frequency rests just above the release between them.
func restingMeter() *Meter {
	return metered(corners(0, 50, 20, 50, 20.1, 49.75, 30, 49.75, 30.1, 49.852, 50, 49.852, 50.1, 49.6, 56, 49.6, 56.1, 49.852,
		80, 49.852, 80.1, 49.4, 90, 49.4, 90.1, 50, 200, 50).sampled(Tick))
}

// throughAll is the report of a home that did not release between those dips.
func throughAll(m *Meter, joules float64, power ...checkin.Breakpoint) checkin.Report {
	r := step(1, 7, 3000, m.Events[0].Crossing.Sub(zero).Seconds(), 0)
	r.Duration, r.Depth, r.Energy, r.Power = 71*time.Second, 400, unit.FromJoules(joules), power
	r.Notes = checkin.Notes{Given: true, WayBack: 10 * time.Second, WayBackPower: 500}
	return r
}

// settledIn returns a home's record in each of a meter's events, and the revisions.
func settledIn(m *Meter, edit func(*Revision), reports ...checkin.Report) (records []Record, revisions []*Revision) {
	for _, e := range m.Events {
		var x someHomes
		x.device("home", reports...).Rating = 3000
		spell := m.Spell(e)
		r := &Revision{Event: e, Around: m.Surroundings(Span{0, endOfTime}), Since: spell.Since, Until: spell.Until, Next: spell.Next, Longest: spell.Longest(0)}
		edit(r)
		tally, folded := r.NewTally(), r.Fold(&x.Extract)
		tally.Add(folded)
		tally.Apply(folded)
		records, revisions = append(records, folded.Records[0]), append(revisions, r)
	}
	return records, revisions
}

func wattsAt(seconds float64, watts unit.Watts) checkin.Breakpoint {
	return checkin.Breakpoint{After: time.Duration(seconds * float64(time.Second)), Watts: watts}
}

// L3550. The home gives 1 kW for 10 s, 2 kW for 6 s and 3 kW for 11 s.
func TestEachEventHasTheEnergyThatWasGivenInIt(t *testing.T) {
	m := restingMeter()
	report := throughAll(m, 55_000, wattsAt(0, 1000), wattsAt(10, 1000), wattsAt(10, 0), wattsAt(30, 0), wattsAt(30, 2000),
		wattsAt(36, 2000), wattsAt(36, 0), wattsAt(60, 0), wattsAt(60, 3000))
	for _, basis := range []Basis{Measured, Recording} {
		records, revisions := settledIn(m, func(r *Revision) { r.Basis = basis }, report)
		for i, want := range []struct {
			joules, wayBack float64
			peak            int64
		}{{10_000, 0, 1000}, {12_000, 0, 2000}, {33_000, 5000, 3000}} {
			row := new(Sheet).Rows(revisions[i], "north", records[i:i+1], plan.Low)[0]
			if row.Status != "delivered" || row.Caveats != "divided" || (row.ToFull == nil) != (i > 0) {
				t.Fatalf("by a %v clock, the record of event %d is %+v", basis, i+1, row)
			}
			if *row.Energy < want.joules-1 || *row.Energy > want.joules+1 || *row.Peak != want.peak || *row.WayBackEnergy != want.wayBack {
				t.Errorf("by a %v clock, event %d has %v J, a peak of %d W and %v J on the way back", basis, i+1, *row.Energy, *row.Peak, *row.WayBackEnergy)
			}
		}
	}
}

func TestThePartsOfAReportAddUpToIt(t *testing.T) {
	m := restingMeter()
	rapid.Check(t, func(t *rapid.T) {
		times := rapid.SliceOfN(rapid.IntRange(0, 80_000), 0, 12).Draw(t, "times")
		slices.Sort(times)
		report := throughAll(m, 0)
		for _, ms := range times {
			report.Power = append(report.Power, checkin.Breakpoint{After: time.Duration(ms) * time.Millisecond, Watts: unit.Watts(rapid.IntRange(0, 2900).Draw(t, "watts"))})
		}
		report.Energy = unit.FromJoules(1.01 * area(&report, report.Duration, checkin.MaxWatts))
		records, revisions := settledIn(m, func(*Revision) {}, report)
		if all := Total(records); all.Energy != report.Energy || all.Devices[Delivered] != len(records) {
			t.Fatalf("%d mJ were reported, and the events have %+v", report.Energy, all)
		}
		for i := 1; i < len(records); i++ {
			if revisions[i].Pays(&records[i], 0).Overlaps(revisions[i-1].Pays(&records[i-1], 0)) {
				t.Fatalf("events %d and %d are said to pay for the same time", i, i+1)
			}
		}
	})
}

func TestAReportWithOnlyItsMeanPowerSaysHowItWasDivided(t *testing.T) {
	m := restingMeter()
	report := throughAll(m, 71_000, wattsAt(0, 1000))
	report.Flattened = true
	records, revisions := settledIn(m, func(*Revision) {}, report)
	for i, record := range records {
		if !slices.Contains(record.caveats(revisions[i]), "divided_by_mean") || Total(records).Energy != report.Energy {
			t.Errorf("event %d has %v J, with the caveats %q", i+1, record.energy().Joules(), record.caveats(revisions[i]))
		}
	}
}

// The first event was closed before the meter had posted the second, so it paid for all of the activation.
func TestAPartOverlapsAReportThatWasPaidWhole(t *testing.T) {
	m := restingMeter()
	records, revisions := settledIn(m, func(r *Revision) { r.Next = 0 }, throughAll(m, 71_000, wattsAt(0, 1000)))
	if !revisions[0].Pays(&records[0], 0).Overlaps(revisions[1].Pays(&records[1], 0)) {
		t.Error("the second event could be closed too")
	}
}

func TestARevisionFromBeforeTheUpgradeDividesNoReport(t *testing.T) {
	m := restingMeter()
	records, _ := settledIn(m, func(r *Revision) { r.Stored, r.Next, r.Basis = new(Stored), 0, Measured }, throughAll(m, 71_000, wattsAt(0, 1000)))
	if records[0].energy().Joules() != 71_000 || records[1].Status() != Unplaced {
		t.Errorf("the first event has %v J, and the second's record is %v", records[0].energy().Joules(), records[1].Status())
	}
}

// V2232. After the release a battery holds an earlier dip's 1,000 W for 10 s, and then its own 500 W for 30 s.
func TestAWayBackThatStepsDownHasTheEnergyOfThePartThatLasted(t *testing.T) {
	for _, c := range []struct {
		lasted float64
		left   unit.Watts
		joules float64
	}{{6, 1000, 6000}, {20, 500, 15_000}, {25, 500, 17_500}, {50, 0, 25_000}} {
		next := 26 + c.lasted
		m := metered(corners(0, 50, 19.9, 50, 20.1, 49.6, 24.9, 49.6, 25.1, 50, next-0.1, 50, next+0.1, 49.6, next+4.9, 49.6, next+5.1, 50, 200, 50).sampled(Tick))
		first, second := step(1, 7, 1000, 20, 0), step(2, 7, 1000, next, 0)
		first.Duration, first.Power, first.Notes = 6*time.Second, []checkin.Breakpoint{{Watts: 1000}}, checkin.Notes{Given: true, WayBack: 40 * time.Second, WayBackPower: 625}
		second.Duration, second.Power = 6*time.Second, []checkin.Breakpoint{{Watts: c.left}, wattsAt(0.3, 1000)}
		records, _ := settledIn(m, func(r *Revision) { r.Basis = Measured }, first, second)
		if got := records[0].notes().WayBack.Joules(); got < 0.99*c.joules || got > 1.01*c.joules {
			t.Errorf("a way back that lasted %v s has %v J, and gave %v J", c.lasted, got, c.joules)
		}
	}
}
