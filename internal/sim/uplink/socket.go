package uplink

import (
	"bytes"
	"errors"
	"net"
	"sync"
	"time"

	"prearm/internal/sys/udp"
)

const (
	// maxUnread is how many datagrams that have passed the link may wait to be read. More are lost,
	// as in the kernel's buffers.
	maxUnread = 1 << 18
	batchSize = 128
	// maxDatagram is more than any that a node reads.
	maxDatagram = 2048
)

// A socket is a udp.Conn behind a link.
type socket struct {
	udp.Conn
	in, out *datagrams
	closed  chan struct{} // closed once the inner socket is
}

func (l *Link) newSocket(inner udp.Conn, forHomes bool) *socket {
	s := &socket{Conn: inner, closed: make(chan struct{})}
	s.in = &datagrams{link: l, forHomes: forHomes, added: make(chan struct{}, 1), closed: s.closed}
	s.out = &datagrams{link: l, forHomes: forHomes, added: make(chan struct{}, 1), closed: s.closed}
	go s.receiveAll()
	for range l.senders {
		go s.sendAll()
	}
	return s
}

func (s *socket) Send(batch []udp.Packet) { s.out.add(batch) }

func (s *socket) Receive(batch []udp.Packet, wait time.Duration) (int, error) {
	return s.in.take(batch, wait)
}

func (s *socket) receiveAll() {
	defer close(s.closed)
	batch := udp.NewBatch(batchSize, maxDatagram)
	for {
		n, err := s.Conn.Receive(batch, time.Minute)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		s.in.add(batch[:n])
	}
}

func (s *socket) sendAll() {
	batch := udp.NewBatch(batchSize, maxDatagram)
	for {
		n, err := s.out.take(batch, time.Minute)
		if err != nil {
			return
		}
		s.Conn.Send(batch[:n])
	}
}

// datagrams are those in a link's queue that go one way through one socket.
type datagrams struct {
	link     *Link
	forHomes bool
	added    chan struct{}
	closed   <-chan struct{}

	mu      sync.Mutex
	waiting []datagram
}

type datagram struct {
	udp.Packet
	passes time.Time
}

func (d *datagrams) add(batch []udp.Packet) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	if len(batch) == 0 || len(d.waiting) > maxUnread && d.waiting[maxUnread].passes.Before(now) {
		return
	}
	weight := 1.0
	if d.forHomes {
		weight += float64(d.link.surcharge.Load()) / 100
	}
	for _, p := range batch {
		if passes, ok := d.link.enqueue(now, weight); ok {
			d.waiting = append(d.waiting, datagram{udp.Packet{Data: bytes.Clone(p.Data), Addr: p.Addr}, passes})
		}
	}
	select {
	case d.added <- struct{}{}:
	default:
	}
}

// take is as udp.Conn's Receive, for the datagrams that have passed the link.
func (d *datagrams) take(batch []udp.Packet, wait time.Duration) (int, error) {
	deadline := time.Now().Add(wait)
	for {
		select {
		case <-d.closed:
			return 0, net.ErrClosed
		default:
		}
		n, next := d.takePassed(batch)
		switch {
		case n > 0 || time.Until(deadline) <= 0:
			return n, nil
		case !next.IsZero() && next.Before(deadline):
			d.link.sleepUntil(next, d.closed)
		default:
			select {
			case <-d.added:
			case <-d.closed:
			case <-time.After(time.Until(deadline)):
			}
		}
	}
}

// takePassed fills the front of batch. It also returns when the next datagram passes, or zero if none waits.
func (d *datagrams) takePassed(batch []udp.Packet) (n int, next time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for now := time.Now(); len(d.waiting) > 0; n++ {
		first := d.waiting[0]
		if n == len(batch) || first.passes.After(now) {
			return n, first.passes
		}
		room := batch[n].Data[:cap(batch[n].Data)]
		batch[n] = udp.Packet{Data: room[:copy(room, first.Data)], Addr: first.Addr}
		d.waiting[0] = datagram{}
		d.waiting = d.waiting[1:]
	}
	return n, time.Time{}
}
