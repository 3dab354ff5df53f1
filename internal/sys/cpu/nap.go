package cpu

import (
	"context"
	"runtime"
	"time"

	"prearm/internal/sys/clock"
)

// timerError is how late a timer may fire in a process that has a core to run on.
const timerError = 2 * time.Millisecond

// Nap sleeps, and reports whether another program then kept this one from running. A late waking is not
// counted if this process was using most of its cores itself, or if that cannot be measured.
func Nap(ctx context.Context, d time.Duration) (kept bool) {
	began := time.Now()
	before, known := used()
	clock.Sleep(ctx, d)
	took := time.Since(began)
	after, _ := used()
	cores := min(runtime.GOMAXPROCS(0), runtime.NumCPU())
	return known && took > d+timerError && after-before < took*time.Duration(cores)*2/3
}
