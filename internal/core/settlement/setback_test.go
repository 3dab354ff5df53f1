package settlement

import (
	"slices"
	"testing"
	"time"

	"prearm/internal/core/timeline"
)

// The meter is 50 s fast until its clock is set, at a true 100 s. The dip begins 30 s later.
func TestADipSoonAfterAFastMeterIsSetHasItsTrueTime(t *testing.T) {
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

// A meter is out by some time from 100 s to 140 s, and posts every second. Four dips begin 25 s apart, the first of them while it is out.
func TestDipsHaveTheirTrueTimesOnceAMeterIsSet(t *testing.T) {
	points := []float64{1, 50}
	starts := []float64{120, 145, 170, 195}
	for _, s := range starts {
		points = append(points, s-0.05, 50, s+0.05, 49.6, s+3.95, 49.6, s+4.05, 50)
	}
	truth := corners(append(points, 220, 50)...).sampled(Tick)
	for _, out := range []timeline.Millis{3000, 50_000, -3000, -50_000} {
		var m Meter
		for samples := range slices.Chunk(truth, 20) {
			run, now := boot(1), samples.span().To
			if at(100) < now && now <= at(140) {
				run.Stepped = out
			}
			_ = m.AddLive(run, samples.shifted(at(float64(run.Stepped)/1000)-at(0)), nil, now) // a slow clock's calm is refused
		}
		if len(m.Events) != len(starts) {
			t.Fatalf("out by %d ms, the events are %+v", out, m.Events)
		}
		for i, e := range m.Events {
			// A slow meter's dip keeps its clock, if the trace had taken that.
			if (out > 0 || i > 0) && e.Start.Sub(at(starts[i])).Abs() > grain || e.ID != EventID(i+1) || (e.stay().length()-4*time.Second).Abs() > grain || m.Basis(e) != Measured {
				t.Errorf("out by %d ms, the dip at %v s is %+v, by the clock %v", out, starts[i], e, m.Basis(e))
			}
		}
	}
}

func TestSettingAMeterMovesNoClosedEvent(t *testing.T) {
	var m Meter
	_ = m.AddLive(boot(1), corners(51, 50, 80, 50, 80.05, 49.6, 85, 49.6, 85.05, 50, 200, 50).sampled(Tick), nil, at(150))
	m.Close(&m.Events[0])
	closed, trace := m.Events[0], m.Trace.Around(m.Events[0].Shown()).Sum()
	dip := corners(151, 50, 160, 50, 160.05, 49.6, 165, 49.6, 165.05, 50, 175, 50).sampled(Tick)
	if err := m.AddLive(timeline.RunID{Boot: 1, Stepped: -50_000}, dip, nil, at(175)); err != nil || len(m.Events) != 2 {
		t.Fatalf("got %v, and the events %+v", err, m.Events)
	}
	if m.Events[0] != closed || m.Trace.Around(closed.Shown()).Sum() != trace || m.Events[1].Start.Sub(at(160)).Abs() > grain {
		t.Errorf("the events are %+v", m.Events)
	}
}

// The meter was right. It goes 20 s slow just after two dips, and so has cluster time.
func TestAStepThatUndoesNoLeapMovesNoEvent(t *testing.T) {
	var m Meter
	_ = m.AddLive(boot(1), corners(1, 50, 30, 50, 30.05, 49.6, 36, 49.6, 36.05, 50, 50, 50, 50.05, 49.6, 56, 49.6, 56.05, 50, 58, 50).sampled(Tick), nil, at(38))
	before := slices.Clone(m.Events)
	_ = m.AddLive(timeline.RunID{Boot: 1, Stepped: -20_000}, calmFrom(38.5, 40), nil, at(40))
	if len(before) != 2 || !slices.Equal(m.Events, before) {
		t.Errorf("the events were %+v, and are %+v", before, m.Events)
	}
}
