package apiserver

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// A gate limits concurrency. It lets a fixed number of requests run and a fixed number more wait, and
// refuses the rest.
type gate struct {
	name       string
	working    chan struct{}
	admitted   chan struct{}
	turnedAway atomic.Uint64
}

func newGate(name string, working, waiting int) *gate {
	return &gate{name: name, working: make(chan struct{}, working), admitted: make(chan struct{}, working+waiting)}
}

func (g *gate) enter(ctx context.Context) error {
	select {
	case g.admitted <- struct{}{}:
		select {
		case g.working <- struct{}{}:
			return nil
		case <-ctx.Done():
			<-g.admitted
		}
	default:
	}
	g.turnedAway.Add(1)
	return fmt.Errorf("this node is busy with other %s", g.name)
}

func (g *gate) leave() {
	<-g.working
	<-g.admitted
}

// A memo caches the result for the latest key. Callers that want that key while it is being computed
// wait for the same result.
type memo[K comparable, V any] struct {
	mu     sync.Mutex
	key    K
	latest *work[V]
}

type work[V any] struct {
	done    chan struct{}
	value   V
	err     error
	expires time.Time // zero until done
}

// get returns compute's result for key, or a cached one that is at most keep old. compute goes on even
// if the caller that started it gives up, since others may be waiting for it.
func (m *memo[K, V]) get(ctx context.Context, key K, keep time.Duration, compute func(context.Context) (V, error)) (V, error) {
	m.mu.Lock()
	w := m.latest
	shared := w != nil && m.key == key && (w.expires.IsZero() || w.err == nil && time.Now().Before(w.expires))
	if !shared {
		w = &work[V]{done: make(chan struct{})}
		m.key = key
		m.latest = w
	}
	m.mu.Unlock()

	if shared {
		select {
		case <-w.done:
			return w.value, w.err
		case <-ctx.Done():
			return *new(V), ctx.Err()
		}
	}
	defer close(w.done)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), longTimeout)
	defer cancel()
	value, err := compute(ctx)
	m.mu.Lock()
	defer m.mu.Unlock()
	w.value, w.err, w.expires = value, err, time.Now().Add(keep)
	return value, err
}
