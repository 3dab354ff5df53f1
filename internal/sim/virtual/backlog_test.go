package virtual

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"prearm/device"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
)

// The south is cut off through more dips than its homes can keep apart. They come in bursts, each of which
// is one event. The fourth burst is brief and shallow, so it is its reports that are merged.
func TestAFullBacklogIsMergedSavedAndSettled(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	const south, bursts, dips, slight = 6, 36, 30, 3
	s := parsed(t, fmt.Sprintf(`
name: full-backlog
duration: 1h
contract: {product: droop, lease: 120s}
regions: [{name: north, devices: 4, mw: 0.002}, {name: south, devices: %d, mw: 0.003}]
fleet: {mix: {battery: 1, water_heater: 0, ev_charger: 0}}
faults: [{at: 1s, do: cut_region, region: south, for: 1s}]`, south))
	end := 5 * time.Second
	for burst := range bursts {
		low, hz := 500*time.Millisecond, 49.6
		if burst == slight {
			low, hz = 300*time.Millisecond, 49.78
		}
		for range dips {
			s.Frequency.Points = append(s.Frequency.Points,
				scenario.Point{At: end, Hz: 50}, scenario.Point{At: end + 50*time.Millisecond, Hz: hz},
				scenario.Point{At: end + low, Hz: hz}, scenario.Point{At: end + low + 50*time.Millisecond, Hz: 50})
			end += low + 1500*time.Millisecond
		}
		end += 8 * time.Second
	}
	s.Faults[0].For = &end
	s.Duration = end + 2*time.Minute

	o := play(t, s, crash, at(s.Duration-5*time.Second), expectMerged(south, bursts*dips-device.MaxBacklog+1))
	o.demandRecovery(t)
	o.demand(t, o.Events == bursts && o.MissingRecords == 0 && o.UnplacedRecords > 0,
		"%d events have %d records missing and %d unplaced", o.Events, o.MissingRecords, o.UnplacedRecords)
}

// expectMerged demands that the API lists so many merged reports, each of so many activations.
func expectMerged(reports, activations int) chore {
	return func(o *operator) error {
		strays, err := o.client.Strays(o.ctx, o.zero, time.Now())
		found := 0
		for _, a := range strays.Activations {
			if a.Stray == "merged" && int(a.Merged) == activations {
				found++
			}
		}
		if found != reports {
			err = errors.Join(err, fmt.Errorf("the reports in no record are %+v", strays.Activations))
		}
		return err
	}
}
