// Package threads makes a mostly idle process cheap. Such a process spends more on
// waking threads than on its work: Go wakes a second thread whenever a goroutine
// becomes ready, and its monitor thread polls every 20 µs. journal/calm.md has the measurements.
package threads

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"prearm/internal/sys/clock"
)

const (
	// checkInterval is how often the load is measured.
	checkInterval = 200 * time.Millisecond
	// lightLoad is the CPU time in a checkInterval that needs only one thread: a fifth of
	// a core. A busy thread gets more than that even if three others compete for its core.
	lightLoad = checkInterval / 5
	// All threads are used once the CPU time beyond lightLoad adds up to busyExcess. That is more than
	// taking a snapshot needs, and a fully busy thread reaches it in one checkInterval.
	busyExcess = 100 * time.Millisecond
	// maxExcess caps that sum, so the process goes back to one thread 2 s after it becomes idle.
	maxExcess = 10 * lightLoad
)

// A gauge decides whether a process is busy.
type gauge struct {
	excess time.Duration // CPU time beyond lightLoad, less what lighter intervals have left unused
	busy   bool
}

// note takes the CPU time of one checkInterval, and whether heavy work is expected.
func (g *gauge) note(used time.Duration, expected bool) {
	g.excess = min(max(g.excess+used-lightLoad, 0), maxExcess)
	if expected {
		g.excess = maxExcess
	}
	switch {
	case g.excess >= busyExcess:
		g.busy = true
	case g.excess == 0:
		g.busy = false
	}
}

// FollowLoad runs Go code on one thread while the process is lightly loaded. It goes
// back to the present GOMAXPROCS when the load rises, while expectLoad reports true, and
// when ctx ends. Code that sizes itself by GOMAXPROCS must have read it before.
func FollowLoad(ctx context.Context, expectLoad func() bool) {
	all := runtime.GOMAXPROCS(0)
	defer runtime.GOMAXPROCS(all)
	ticker := clock.InStep(ctx, clock.System{}, checkInterval)
	defer ticker.Stop()
	load := gauge{excess: maxExcess, busy: true} // a start is heavy work
	last := cpuTime()
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		now := cpuTime()
		load.note(now-last, expectLoad())
		last = now
		// Setting the number that is already set costs nothing.
		if load.busy {
			runtime.GOMAXPROCS(all)
		} else {
			runtime.GOMAXPROCS(1)
		}
	}
}

// cpuTime returns what all the threads of this process have used.
func cpuTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // it fails only on bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
