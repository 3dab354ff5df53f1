package settlement

import (
	"testing"
	"time"

	"prearm/internal/core/timeline"
	"prearm/internal/sys/known"
)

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
