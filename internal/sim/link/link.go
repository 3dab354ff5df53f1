// Package link carries one node's connections to another, so that a fault can
// cut them from outside, and distance can delay them.
package link

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"
)

// A Gate lets through what one node sends to another, or holds it back.
//
// TCP resends whatever a partition loses. So the two ends see a cut as silence, with no error, and
// what was sent meanwhile arrives late unless they have given up. A shut gate behaves the same way.
type Gate struct {
	// Delay is how long bytes take to get through. Set it before the gate is used.
	Delay time.Duration

	mu     sync.Mutex
	opened chan struct{} // nil while the gate is open
}

// Shut shuts the gate, or opens it.
func (g *Gate) Shut(shut bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if shut && g.opened == nil {
		g.opened = make(chan struct{})
	} else if !shut && g.opened != nil {
		close(g.opened)
		g.opened = nil
	}
}

// pass waits until the gate is open, and reports false if ctx ends first.
func (g *Gate) pass(ctx context.Context) bool {
	g.mu.Lock()
	opened := g.opened
	g.mu.Unlock()
	if opened == nil {
		return true
	}
	select {
	case <-opened:
		return true
	case <-ctx.Done():
		return false
	}
}

// Serve joins each caller of the listener to target until ctx ends. What
// callers send passes through out, and the answers through back.
func Serve(ctx context.Context, listener net.Listener, target string, out, back *Gate) {
	var calls sync.WaitGroup
	defer calls.Wait()
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		caller, err := listener.Accept()
		if err != nil {
			return
		}
		calls.Go(func() { join(ctx, caller, target, out, back) })
	}
}

func join(ctx context.Context, caller net.Conn, target string, out, back *Gate) {
	defer caller.Close()
	// A handshake needs both directions, and so does a refusal.
	if !out.pass(ctx) || !back.pass(ctx) {
		return
	}
	called, err := new(net.Dialer).DialContext(ctx, "tcp", target)
	if err != nil {
		return
	}
	defer context.AfterFunc(ctx, func() { caller.Close(); called.Close() })()
	var both sync.WaitGroup
	both.Go(func() { relay(ctx, called, caller, out) })
	both.Go(func() { relay(ctx, caller, called, back) })
	both.Wait()
}

// maxChunks bounds what is on its way through a gate, as TCP's window would.
const maxChunks = 1024

// A chunk is the bytes of one read. An empty one marks the end of the stream.
type chunk struct {
	data []byte
	due  time.Time
}

// relay copies one direction of a connection through a gate. It holds back the end of the stream too,
// so that a node which dies behind a partition is not seen to die.
func relay(ctx context.Context, to, from net.Conn, gate *Gate) {
	defer to.Close()
	parcels := make(chan chunk, maxChunks)
	go collect(ctx, from, gate.Delay, parcels)
	for p := range parcels {
		time.Sleep(time.Until(p.due))
		if !gate.pass(ctx) {
			return
		}
		// If the receiver has gone, the sender learns it through the other gate.
		_, _ = to.Write(p.data)
	}
}

// collect reads a stream into parcels until it ends, and then closes the channel.
func collect(ctx context.Context, from net.Conn, delay time.Duration, parcels chan<- chunk) {
	defer close(parcels)
	buf := make([]byte, 64<<10)
	for {
		n, err := from.Read(buf)
		select {
		case parcels <- chunk{data: slices.Clone(buf[:n]), due: time.Now().Add(delay)}:
		case <-ctx.Done():
			return
		}
		if err != nil {
			return
		}
	}
}
