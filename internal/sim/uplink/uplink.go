// Package uplink gives a node's machine a link that carries only so many packets a second. All that
// the node sends and receives, to homes and to peers, waits in one queue. The model wraps the node's
// World, so it is the same in virtual time and in real processes, and the node is not told of it.
package uplink

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"prearm/internal/node"
	"prearm/internal/sys/udp"
)

const (
	// maxQueue is the longest that a packet waits for the link. One that would wait longer is lost.
	maxQueue = 2 * time.Second
	// BytesPerPacket is how much of a stream counts as one packet.
	BytesPerPacket = 1400
	// timerError is how late a timer of Go's may fire in an idle process.
	timerError = 2 * time.Millisecond
)

// A Link is one machine's queue of packets.
type Link struct {
	// nap waits for up to timerError.
	nap func(time.Duration)
	// senders is how many goroutines hand each socket's datagrams to the network.
	senders   int
	surcharge atomic.Int64

	mu   sync.Mutex
	rate int       // packets a second; zero is no limit
	free time.Time // when the last packet in the queue will have passed
}

// NewVirtual returns a link with no limit yet, for use in virtual time.
func NewVirtual() *Link { return &Link{nap: time.Sleep, senders: 1} }

// NewReal returns a link with no limit yet, for use in real time. Go's timers would let packets pass in
// bursts a millisecond apart, so its short waits are the kernel's. One sender alone would itself
// limit the link, to some 250,000 packets a second.
func NewReal() *Link {
	return &Link{senders: 4, nap: func(d time.Duration) {
		timeout := unix.NsecToTimeval(int64(d))
		_, _ = unix.Select(0, nil, nil, nil, &timeout) // if it is interrupted, the caller waits again
	}}
}

// SetRate sets the packets a second, or lifts the limit if that is zero. Packets that are already in
// the queue pass when they would have.
func (l *Link) SetRate(packetsPerS int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.rate = packetsPerS
}

// SetSurcharge has each datagram to or from a home take so many percent longer than a packet between nodes.
// A tunnel that batches by peer does that, and nodes cannot measure it among themselves.
func (l *Link) SetSurcharge(percent int) { l.surcharge.Store(int64(percent)) }

// Wrap puts a world's datagrams, and the streams of its mesh, behind the link. The node listens for
// its peers at the address mesh. Its API is left as it is.
func (l *Link) Wrap(w node.World, mesh string) node.World {
	wrapped := w
	wrapped.ListenUDP = func(addr string) (udp.Conn, error) {
		conn, err := w.ListenUDP(addr)
		if err != nil {
			return nil, err
		}
		return l.newSocket(conn, addr != mesh), nil
	}
	wrapped.Dial = func(ctx context.Context, addr string) (net.Conn, error) { return l.newStream(w.Dial(ctx, addr)) }
	wrapped.Listen = func(addr string) (net.Listener, error) {
		inner, err := w.Listen(addr)
		if err != nil || addr != mesh {
			return inner, err
		}
		return listener{inner, l}, nil
	}
	return wrapped
}

// enqueue puts packets that come now at the back of the queue, and returns when they will have
// passed. It reports false if the queue is full. Each time follows from the one before, and not from
// when a goroutine woke, so the rate is exact however coarse the timers are.
func (l *Link) enqueue(now time.Time, packets float64) (passed time.Time, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.free.Sub(now) >= maxQueue {
		return time.Time{}, false
	}
	if l.free.Before(now) {
		l.free = now
	}
	if l.rate > 0 {
		l.free = l.free.Add(time.Duration(packets * float64(time.Second) / float64(l.rate)))
	}
	return l.free, true
}

// sleepUntil returns at a time, or reports false soon after stop is closed.
func (l *Link) sleepUntil(t time.Time, stop <-chan struct{}) bool {
	if wait := time.Until(t); wait > timerError {
		select {
		case <-time.After(wait - timerError):
		case <-stop:
			return false
		}
	}
	for wait := time.Until(t); wait > 0; wait = time.Until(t) {
		l.nap(wait)
	}
	return true
}
