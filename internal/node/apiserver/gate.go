package apiserver

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// A gate limits concurrency. It lets a fixed number of each token's requests run and a fixed number more wait, and
// refuses the rest. A few more may run in all, so that no token can keep the others out.
type gate struct {
	name             string
	working, waiting int
	running          chan struct{}
	turnedAway       atomic.Uint64

	mu    sync.Mutex
	lanes map[string]*lane // by the token's name, while it has a request here
}

// A lane is one token's requests at a gate.
type lane struct {
	admitted int
	working  chan struct{}
}

func newGate(name string, working, waiting int) *gate {
	return &gate{name: name, working: working, waiting: waiting, running: make(chan struct{}, working+max(working/4, 1)), lanes: make(map[string]*lane)}
}

// enter waits for the turn of the request that ctx belongs to. Those that a node makes or relays share one lane.
func (g *gate) enter(ctx context.Context) (leave func(), _ error) {
	who, _ := ctx.Value(callerKey{}).(principal)
	if l := g.admit(who.Name); l != nil {
		if take(ctx, l.working) {
			if take(ctx, g.running) {
				return func() {
					<-g.running
					<-l.working
					g.dismiss(who.Name)
				}, nil
			}
			<-l.working
		}
		g.dismiss(who.Name)
	}
	g.turnedAway.Add(1)
	return nil, fmt.Errorf("this node is busy with other %s", g.name)
}

// admit returns nil if the token's lane is full.
func (g *gate) admit(token string) *lane {
	g.mu.Lock()
	defer g.mu.Unlock()
	l := g.lanes[token]
	if l == nil {
		l = &lane{working: make(chan struct{}, g.working)}
		g.lanes[token] = l
	}
	if l.admitted == g.working+g.waiting {
		return nil
	}
	l.admitted++
	return l
}

func (g *gate) dismiss(token string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.lanes[token].admitted--; g.lanes[token].admitted == 0 {
		delete(g.lanes, token)
	}
}

func take(ctx context.Context, places chan<- struct{}) bool {
	select {
	case places <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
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

func (w *work[V]) await(ctx context.Context) (V, error) {
	select {
	case <-w.done:
		return w.value, w.err
	case <-ctx.Done():
		return *new(V), ctx.Err()
	}
}

// shared returns the work that a caller may take for its own, if any. The caller holds m.mu.
func (m *memo[K, V]) shared(key K) *work[V] {
	if w := m.latest; w != nil && m.key == key && (w.expires.IsZero() || w.err == nil && time.Now().Before(w.expires)) {
		return w
	}
	return nil
}

// getInTurn is get, for work that must pass a gate. It is shared only once it has, so nobody waits in another token's lane.
func (m *memo[K, V]) getInTurn(ctx context.Context, g *gate, key K, keep time.Duration, compute func(context.Context) (V, error)) (V, error) {
	m.mu.Lock()
	w := m.shared(key)
	m.mu.Unlock()
	if w != nil {
		return w.await(ctx)
	}
	leave, err := g.enter(ctx)
	if err != nil {
		return *new(V), err
	}
	defer leave()
	return m.get(ctx, key, keep, compute)
}

// get returns compute's result for key, or a cached one that is at most keep old. compute goes on even
// if the caller that started it gives up, since others may be waiting for it.
func (m *memo[K, V]) get(ctx context.Context, key K, keep time.Duration, compute func(context.Context) (V, error)) (V, error) {
	m.mu.Lock()
	if w := m.shared(key); w != nil {
		m.mu.Unlock()
		return w.await(ctx)
	}
	w := &work[V]{done: make(chan struct{})}
	m.key, m.latest = key, w
	m.mu.Unlock()

	defer close(w.done)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), longTimeout)
	defer cancel()
	value, err := compute(ctx)
	m.mu.Lock()
	defer m.mu.Unlock()
	w.value, w.err, w.expires = value, err, time.Now().Add(keep)
	return value, err
}
