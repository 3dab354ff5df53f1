// Package race shows whether Go's race detector survives virtual timers.
// Without ./overlay, Go 1.26.8 does not: see journal/bugs.md.
package race

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestTicksThatFellDueUnwatchedAreTakenSideBySide(t *testing.T) {
	const workers, each, rounds = 8, 500, 100
	synctest.Test(t, func(t *testing.T) {
		var ticks atomic.Int64
		var all sync.WaitGroup
		for range workers {
			all.Go(func() {
				var tickers [each]<-chan time.Time
				for i := range tickers {
					tickers[i] = time.Tick(time.Second)
				}
				for range rounds {
					time.Sleep(time.Second)
					for _, ticker := range tickers {
						select {
						case <-ticker:
							ticks.Add(1)
						default:
						}
					}
				}
			})
		}
		all.Wait()
		if got := ticks.Load(); got != workers*each*rounds {
			t.Errorf("took %d ticks, want %d", got, workers*each*rounds)
		}
	})
}
