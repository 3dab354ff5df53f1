// Package overlap paces work that is cheaper in batches, such as syncs and calls. Batches begin a
// short gap apart, so that work gathers. They may overlap, so that a slow one does not hold up the next.
package overlap

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minGap is the least time between the starts of two batches.
	minGap = time.Millisecond
	// While a batch runs, the next waits for one part in gapRatio of what a batch takes.
	gapRatio = 8
	// regulars is how many goroutines are kept between batches. A new one must grow its stack, which can cost more than its batch.
	regulars = 4
)

// Limits bound the batches of one [Run].
type Limits struct {
	Running int           // how many may run at once
	Gap     time.Duration // the longest that work is left to gather
}

// Run calls next after each signal on wake, and runs the batch that it returns, unless nil, on a
// goroutine of its own. It returns when ctx has ended and no batch is running.
func Run(ctx context.Context, wake <-chan struct{}, limits Limits, next func() (batch func())) {
	var running sync.WaitGroup
	defer running.Wait()
	idle, kept := make(chan func()), 0
	defer close(idle)
	slots := make(chan struct{}, limits.Running)
	var took atomic.Int64
	var began time.Time
	var ended chan struct{}
	for {
		select {
		case <-wake:
		case <-ctx.Done():
			return
		}
		await(began.Add(min(time.Duration(took.Load())/gapRatio, limits.Gap)), ended)
		await(began.Add(minGap), nil)
		select {
		case slots <- struct{}{}:
		case <-ctx.Done():
			return
		}
		batch := next()
		if batch == nil {
			<-slots
			continue
		}
		start, end := time.Now(), make(chan struct{})
		began, ended = start, end
		job := func() {
			batch()
			took.Store(int64(time.Since(start)))
			close(end)
			<-slots
		}
		select {
		case idle <- job:
		default:
			if kept < regulars {
				kept++
				running.Go(func() { stay(job, idle) })
			} else {
				running.Go(job)
			}
		}
	}
}

func stay(first func(), later <-chan func()) {
	first()
	for job := range later {
		job()
	}
}

func await(deadline time.Time, sooner <-chan struct{}) {
	if rest := time.Until(deadline); rest > 0 {
		select {
		case <-time.After(rest):
		case <-sooner:
		}
	}
}
