package driver

import (
	"context"
	"fmt"
	"time"

	"prearm/internal/sys/clock"
	"prearm/protocol/unit"
)

const (
	// stuckTimeout is how long a sensor may give the same value before it counts as stuck. On a live
	// grid, a sensor that passed the probe changes far sooner.
	stuckTimeout = 5 * time.Minute
	// retryDelay is the wait after a failed reading, so that a failing sensor is not polled in a tight loop.
	retryDelay = 100 * time.Millisecond
)

// Watch passes on each of a sensor's readings or errors until ctx ends. A
// sensor that answers, but always with the same value, counts as failing.
func Watch(ctx context.Context, read func(context.Context) (unit.Millihertz, error), each func(unit.Millihertz, error)) {
	var last unit.Millihertz
	var since time.Time
	for {
		f, err := read(ctx)
		switch {
		case ctx.Err() != nil:
			return
		case err != nil:
		case f != last:
			last = f
			since = time.Now()
		case time.Since(since) > stuckTimeout:
			err = fmt.Errorf("the sensor has said %v for over %v: it is stuck", f, stuckTimeout)
		}
		each(f, err)
		if err != nil {
			clock.Sleep(ctx, retryDelay)
		}
	}
}
