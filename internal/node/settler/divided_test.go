package settler

import (
	"errors"
	"testing"
	"time"

	"prearm/internal/core/settlement"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Each home gives 1 kW for 46 s, right through two dips. The first event may have been closed before the meter posted the second.
func TestTwoEventsMayShareAReportButNoneOfItsTime(t *testing.T) {
	for closedEarly, want := range map[bool]error{false: nil, true: ErrPaidTwice} {
		f := &madeUpFleet{homes: 10, deposits: 10}
		f.deposit = func(n int, add func(int, *checkin.Report)) {
			add(n, &checkin.Report{
				Number: 1, Version: 1, Curve: plan.Curve{Watts: 1000}, Crossing: crossing - 500, Duration: 46 * time.Second,
				Energy: 46_000 * unit.Joule, Power: []checkin.Breakpoint{{Watts: 1000}},
			})
		}
		var trace settlement.Trace
		for second := -60; second < 120; second++ {
			hz := plan.Nominal
			if 0 <= second && second < 20 || 35 <= second && second < 45 {
				hz = 49_600
			} else if 0 <= second && second < 45 {
				hz = 49_852
			}
			trace = append(trace, settlement.Sample{At: crossing.Add(time.Duration(second) * time.Second), Frequency: hz})
		}
		f.meter.TrustWall = true
		s := f.settler(1)
		draft := func(event int) *settlement.Revision {
			d, err := s.Draft(t.Context(), f.caseOf(f.meter.Events[event], settlement.Measured), nil)
			if err != nil || delivered(&d.Revision) != 10 {
				t.Fatalf("%d homes delivered in event %d: %v", delivered(&d.Revision), event+1, err)
			}
			return &d.Revision
		}
		if f.meter.Add(trace[:90]); !closedEarly {
			f.meter.Add(trace[90:])
		}
		f.closed = append(f.closed, *draft(0))
		f.meter.Add(trace[90:])
		second := draft(1)
		if err := s.CheckPaidOnce(t.Context(), second); !errors.Is(err, want) {
			t.Errorf("the error is %v, and not %v", err, want)
		}
		if paid := f.closed[0].Cuts[0].Totals.Energy + second.Cuts[0].Totals.Energy; !closedEarly && paid != 10*46_000*unit.Joule {
			t.Errorf("the two events pay for %v J", paid.Joules())
		}
	}
}
