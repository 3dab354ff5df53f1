package door

import (
	"sync"
	"time"

	"prearm/internal/unit"
)

// backlogBatches bounds a backlog. It takes a whole storm: the kernel's buffer
// is far smaller, and a packet dropped there costs its device a resend.
const backlogBatches = 4096

// A backlog is a queue of batches that turns into a stack under overload. Served
// in order, a long queue yields only replies that come too late: each device has
// by then sent copies, and at last a new request. Served newest first, a device
// that is answered gets its next request through too, and the old packets have
// whatever time is left. journal/overload.md has the measurements.
type backlog[T any] struct {
	// ready holds a token for each batch.
	ready chan struct{}

	mu      sync.Mutex
	batches []arrival[T]
}

type arrival[T any] struct {
	items []T
	at    unit.Instant
}

func newBacklog[T any]() *backlog[T] { return &backlog[T]{ready: make(chan struct{}, backlogBatches)} }

// put takes over a batch. A full backlog drops its oldest, and returns that.
func (b *backlog[T]) put(items []T, now unit.Instant) (dropped []T) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if last := len(b.batches) - 1; last >= 0 && len(b.batches[last].items)+len(items) <= batchSize {
		b.batches[last].items = append(b.batches[last].items, items...) // or a trickle would fill it
		return nil
	}
	b.batches = append(b.batches, arrival[T]{items, now})
	if len(b.batches) > backlogBatches {
		return b.takeOldest()
	}
	b.ready <- struct{}{} // there are never more tokens than batches
	return nil
}

// take returns the oldest batch or, if that has waited too long, the newest.
// The caller must have had a token.
func (b *backlog[T]) take(now unit.Instant, tooLong time.Duration) (items []T) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if now.Sub(b.batches[0].at) <= tooLong {
		return b.takeOldest()
	}
	last := len(b.batches) - 1
	items, b.batches[last] = b.batches[last].items, arrival[T]{}
	b.batches = b.batches[:last]
	return items
}

func (b *backlog[T]) takeOldest() (items []T) {
	items, b.batches[0] = b.batches[0].items, arrival[T]{}
	b.batches = b.batches[1:]
	return items
}
