package virtual

import (
	"fmt"
	"math"
	"testing"
	"time"

	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
)

// L3555, K3008. A leader dies in the middle of a sale, and its heir just before the end. Homes take up a sale as they check in, so its first 30 s are left out.
func TestPayAndTheLogOfFCRNOutlastTheirLeaders(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s, err := scenario.Load("testdata/fcr-n.yaml")
	must(t, err)
	const begins, ends, sold = 80 * time.Second, 200 * time.Second, 20_000
	s.Name, s.Contract.Lease, s.Duration, s.Frequency.Points = "fcr-n-lost-leaders", 2*time.Minute, 290*time.Second, swaying
	s.Continuous.Sales = []scenario.ContinuousSale{{At: begins, For: ends - begins, MW: map[string]float64{"north": sold / 1e6}}}
	s.Faults = parsed(t, `{name: faults, duration: 290s, regions: [{name: north, devices: 1, mw: 0}], faults: [
		{at: 130s, do: kill, node: "leader:north", for: 40s}, {at: 198.6s, do: kill, node: "leader:north", for: 40s}]}`).Faults
	read := func(o *operator) error {
		log, err := o.client.MeasuredLog(o.ctx, "north", o.zero.Add(begins).Truncate(time.Second), o.zero.Add(ends).Truncate(time.Second))
		if err != nil {
			return err
		}
		var gaps, short int
		var wattHours float64
		for i, second := range log {
			if wattHours += float64(second.Armed) / 3600; i >= 30 && second.Draw == nil {
				gaps++
			}
			if i >= 30 && second.Armed < sold*97/100 {
				short++
			}
		}
		if t.Logf("%d s of gaps, %d s short", gaps, short); gaps > 2 || short > 2 { // rounding may leave a second between two leaders
			t.Errorf("the log has %d s of gaps, and %d s that were not armed", gaps, short)
		}
		month, err := o.client.Month(o.ctx, o.zero.Format("2006-01"))
		for _, r := range month.Revenue {
			if r.Region == "north" && r.Product == s.Continuous.Product && math.Abs(float64(r.Payable)-wattHours) < 0.02*wattHours {
				return nil
			}
		}
		return fmt.Errorf("%.0f Wh were armed, and the month has %+v: %w", wattHours, month.Revenue, err)
	}
	play(t, s, crash, at(285*time.Second), read).demandTimelyRecovery(t)
}
