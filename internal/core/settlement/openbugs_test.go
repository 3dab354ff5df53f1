package settlement

import (
	"fmt"
	"testing"
	"time"

	"prearm/internal/core/shard"
	"prearm/internal/sys/known"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Promises 8 and 10. The recording is 13 s fast, so the honest report of the second dip is dated in the first.
func TestFiveLiarsDoNotMakeASavedReportMissing(t *testing.T) {
	if known.Bug(t, "B305", "the honest home is missing") {
		return
	}
	deep, shallow := square{100, 3, 49.6}, square{113, 3, 49.75}
	var x extract
	x.device("honest", shallow.dated(100, 0.05))
	for range 5 {
		x.device("liar", deep.dated(100, 0.05))
	}
	around := surroundingsOf(deep, shallow)
	around.Clocks.TrustWall = true
	second := around.Dips[1]
	r := &Revision{Event: Event{ID: second.Event, Start: second.Stay.From, End: second.Stay.To}, Around: around, Basis: Wall}
	tally, folded := r.NewTally(), r.Fold(&x.Extract)
	tally.Add(folded)
	search := tally.Search()
	search.Add(&x.Extract)
	search.Finish()
	if tally.Apply(folded); folded.Records[0].Status() == Missing {
		t.Error("the honest home is missing")
	}
}

// Promise 10. The home had no time, so no other shares its clock. A sound sensor in the deeper dip sends the very same.
func TestDepthAloneChoosesNoEventForAnUndatedReport(t *testing.T) {
	if known.Bug(t, "B271", "is placed in event 2") {
		return
	}
	first, deeper := square{100, 6, 49.6}, square{200, 6, 49.54}
	readLow := first.between(1, 250)
	readLow.Depth += 60
	if p := place(surroundingsOf(first, deeper), readLow)[0]; p.Event == 2 {
		t.Error("a report of event 1 is placed in event 2")
	}
}

// Line 112. The home was moved before the dip, and again after the restore. It has no report.
func TestASilentHomeIsNotMissingInARegionThatItMayHaveLeft(t *testing.T) {
	if known.Bug(t, "O1041", "it is missing in its old region") {
		return
	}
	restored := theDip.End.Add(time.Hour)
	r, extracts := jointRevision(), moveOf(restored.Add(time.Minute))
	for i := range extracts {
		era := extracts[i].Timeline.Era()
		extracts[i].Gaps = []shard.Gap{{After: 5, From: checkin.Moment{Era: era, Time: theDip.Start.Add(-time.Hour)}, To: checkin.Moment{Era: era, Time: restored}}}
	}
	for _, x := range r.GatherMovers(1, extracts).Extracts {
		if Total(r.Fold(x).Records).Devices[Missing] > 0 {
			t.Error("it is missing in its old region")
		}
	}
}

// Line 112. The home was moved before the dip, and its new shard then had a new leader, whose era is forgotten. Both regions sold one product.
func TestAMoversEnergyIsNotBookedUnsaidInARegionThatItMayHaveLeft(t *testing.T) {
	if known.Bug(t, "B1213", "nothing says so") {
		return
	}
	restored := theDip.End.Add(time.Hour)
	r, extracts := jointRevision(), moveOf(restored.Add(time.Minute))
	r.Sale = Sale{Shares: map[string]unit.Watts{"1": 1000, "2": 1000}}
	for i := range extracts {
		era := extracts[i].Timeline.Era()
		extracts[i].Gaps = []shard.Gap{{After: 5, From: checkin.Moment{Era: era, Time: theDip.Start.Add(-time.Hour)}, To: checkin.Moment{Era: era, Time: restored}}}
	}
	forgotten := checkin.Date{Moment: checkin.Moment{Era: 99, Time: theDip.Crossing}}
	extracts[0].Reports = []shard.Filed{{Index: 7, Device: traveller, Report: checkin.Report{
		Number: 1, Version: 1, Curve: plan.Curve{Watts: 1000}, Crossing: theDip.Crossing, Duration: theDip.End.Sub(theDip.Crossing),
		Power: []checkin.Breakpoint{{Watts: 1000}}, Dating: checkin.Dating{Era: extracts[0].Timeline.Era(), Uncertainty: time.Second, Others: []checkin.Date{forgotten}},
	}}}
	movers := r.GatherMovers(1, extracts)
	for _, x := range movers.Extracts {
		own, fleet := NewSeries(theDip), NewSeries(theDip)
		own.Region = "1"
		records := movers.Post(r.Fold(x), func(id shard.ID) string { return fmt.Sprint(id) }).Records
		own.Add(records)
		if r.Merge(fleet, own); Total(records).Devices[Delivered] > 0 && fleet.Estimated == 0 {
			t.Error("it is booked in its old region, and nothing says so")
		}
	}
}
