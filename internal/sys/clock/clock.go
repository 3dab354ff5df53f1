// Package clock is where the shells read the time. The cores never do.
package clock

import (
	"context"
	"time"

	"prearm/protocol/unit"
)

// A Clock gives a machine's two times.
type Clock interface {
	// Now never goes back, and keeps counting while the machine is suspended.
	Now() unit.Instant
	// Wall is the machine's idea of UTC, which may jump.
	Wall() time.Time
}

// System is this machine's clock.
type System struct{}

// Wall implements Clock.
func (System) Wall() time.Time { return time.Now() }

// Runtime is the Go runtime's clock, which testing/synctest makes virtual.
type Runtime struct{ start time.Time }

// NewRuntime returns a clock that reads one second now, so that no reading is zero.
func NewRuntime() Runtime { return Runtime{start: time.Now().Add(-time.Second)} }

// Now implements Clock.
func (r Runtime) Now() unit.Instant { return unit.Instant(time.Since(r.start)) }

// Wall implements Clock.
func (Runtime) Wall() time.Time { return time.Now() }

// Sleep reports whether d passed before ctx ended.
func Sleep(ctx context.Context, d time.Duration) bool {
	if d <= 0 {
		// Under testing/synctest, a timer that is already due when it is made crashes Go's race detector.
		return ctx.Err() == nil
	}
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
		return true
	case <-ctx.Done():
		return false
	}
}

// Ticks yields once in each period, until ctx ends. Unlike a loop round [Sleep], it keeps its pace however long a turn takes.
func Ticks(ctx context.Context, period time.Duration) func(yield func() bool) {
	return func(yield func() bool) {
		ticker := time.NewTicker(period)
		defer ticker.Stop()
		for {
			select {
			case <-ctx.Done():
				return
			case <-ticker.C:
			}
			if !yield() {
				return
			}
		}
	}
}
