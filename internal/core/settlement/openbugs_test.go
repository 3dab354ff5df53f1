package settlement

import (
	"testing"
	"time"

	"prearm/internal/core/timeline"
	"prearm/internal/sys/known"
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

// The meter is 50 s fast until its clock is set, at a true 100 s. The dip begins 30 s later.
func TestADipSoonAfterAFastMeterIsSetHasItsTrueTime(t *testing.T) {
	if known.Bug(t, "B1493", "the dip is 50s late") {
		return
	}
	var m Meter
	_ = m.AddLive(boot(1), calmFrom(50, 150), nil, LastTime)
	dip := corners(101, 50, 130, 50, 130.05, 49.6, 135, 49.6, 135.05, 50, 145, 50).sampled(Tick)
	if err := m.AddLive(timeline.RunID{Boot: 1, Stepped: -50_000}, dip, nil, LastTime); err != nil || len(m.Events) != 1 {
		t.Fatalf("got %v, and the events %+v", err, m.Events)
	}
	if late := m.Events[0].Start.Sub(at(130)); late.Abs() > grain {
		t.Errorf("the dip is %v late", late.Round(time.Second))
	}
}
