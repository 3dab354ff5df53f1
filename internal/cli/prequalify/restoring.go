package prequalify

import (
	"context"
	"fmt"
	"slices"
	"time"

	"prearm/api"
	"prearm/internal/core/nordic"
	"prearm/protocol/unit"
)

// longestGap is the longest that a test of energy may go without a reading of the restoring. That ramps over five minutes.
const longestGap = time.Minute

// lastLook is how long before a test's end its last reading is taken. Each home ends the test by its own clock, and at once checks
// in with no restoring. A reading that had some of those would look like a fall within the test.
const lastLook = 10 * time.Second

// A restoringLog is a region's restoring as its telemetry showed it. No report has that, since it is part of the baseline.
// It has at most one reading for each watchInterval of a test.
type restoringLog []restoringReading

type restoringReading struct {
	// at is the mean time of the check-ins that it sums, from the test's start.
	at    time.Duration
	watts unit.Watts
}

// read adds a reading, if the whole region is heard. One that fails only leaves a gap.
func (l *restoringLog) read(ctx context.Context, p *Player, test api.Test) {
	t, err := p.Client.Telemetry(ctx)
	i := slices.IndexFunc(t.Regions, func(r api.RegionTelemetry) bool { return r.Region == test.Region && r.Whole })
	if err == nil && i >= 0 {
		l.add(test, t.Time, &t.Regions[i])
	}
}

func (l *restoringLog) add(test api.Test, now time.Time, r *api.RegionTelemetry) {
	if test.End.Sub(now) < lastLook {
		return
	}
	if at := now.Sub(test.Start) - r.BaselineAge.Duration(); len(*l) == 0 || at > (*l)[len(*l)-1].at {
		*l = append(*l, restoringReading{at, r.Restoring})
	}
}

// steps returns the restoring at each of so many steps, by straight lines between the readings.
func (l restoringLog) steps(n int) (powers []unit.Watts, _ error) {
	var before restoringReading
	for i := range n {
		at := time.Duration(i) * nordic.Step
		for len(l) > 0 && l[0].at <= at {
			before, l = l[0], l[1:]
		}
		next := restoringReading{time.Duration(n) * nordic.Step, before.watts}
		if len(l) > 0 {
			next = l[0]
		}
		if gap := next.at - max(before.at, 0); gap > longestGap {
			return nil, fmt.Errorf("the region's telemetry could not be read whole for %v, so its restoring is not known", gap.Round(time.Second))
		}
		powers = append(powers, before.watts+(next.watts-before.watts)*unit.Watts((at-before.at)/time.Millisecond)/unit.Watts(max((next.at-before.at)/time.Millisecond, 1)))
	}
	return powers, nil
}
