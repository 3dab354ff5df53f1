package virtual

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/sys/depth"
	"prearm/protocol/unit"
)

const slightlyWrong = `
name: slightly-wrong%s
duration: 45s
contract: {lease: 12s}
regions: [{name: north, devices: 100, mw: 0.05}]
frequency: {points: [[25s, 50], [25.5s, 49.6], [30s, 49.6], [30.5s, 50]]}
faults: [{at: 1s, do: clock, node: all, by: %[1]s}]`

// Chaos moves clocks by 3 s or more, which the cluster notices. A smaller error
// must not shift the power that is scored either.
func TestClocksThatAreSlightlyWrongShiftNoScore(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	for _, by := range []string{"350ms", "-350ms", "900ms", "-900ms", "1800ms", "-1800ms"} {
		t.Run(by, func(t *testing.T) {
			t.Parallel()
			play(t, parsed(t, fmt.Sprintf(slightlyWrong, by)), crash, at(40*time.Second), expectHalfPowerOnTime).demandRecovery(t)
		})
	}
}

// expectHalfPowerOnTime is stricter than the checker, which allows a series to be 250 ms out.
func expectHalfPowerOnTime(o *operator) error {
	// With true clocks, the series reaches half of its peak this long after the crossing.
	const usualDelay, tolerance = 300 * time.Millisecond, 150 * time.Millisecond
	var series api.Series
	if err := o.client.Call(o.ctx, http.MethodGet, "/v1/events/1/statements/draft/series", nil, &series); err != nil {
		return err
	}
	peak := slices.Max(series.Response)
	crossing := slices.IndexFunc(series.Hz, func(hz float64) bool { return hz <= 49.8 })
	halfPower := slices.IndexFunc(series.Response, func(w unit.Watts) bool { return w >= peak/2 })
	delay := time.Duration(halfPower-crossing) * series.Step.Duration()
	if (delay - usualDelay).Abs() > tolerance {
		return fmt.Errorf("the series reaches half power %v after the crossing, want about %v", delay, usualDelay)
	}
	return nil
}
