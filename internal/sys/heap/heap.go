// Package heap paces the garbage collector for a program whose heap is nearly all long-lived.
package heap

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"prearm/internal/sys/clock"
)

// The room for garbage is leastRoom, or leastPercent of the live heap if that is more. Go's default, which is as much
// again as the live heap, has a small node collect in the middle of a storm, and doubles a large one's memory.
const (
	leastRoom    = 384 << 20
	leastPercent = 30
	// mostPercent keeps a node with few homes small.
	mostPercent = 200
)

func percentFor(live uint64) int {
	return int(min(max(100*leastRoom/max(live, 1), leastPercent), mostPercent))
}

// Pace keeps the collector's target in step with the live heap, until ctx ends. It does nothing if GOGC is set.
func Pace(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for set := 0; clock.Sleep(ctx, time.Second); {
		metrics.Read(live)
		if percent := percentFor(live[0].Value.Uint64()); percent != set {
			debug.SetGCPercent(percent)
			set = percent
		}
	}
}
