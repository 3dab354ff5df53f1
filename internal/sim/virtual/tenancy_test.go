package virtual

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"prearm/internal/node"
	"prearm/internal/sys/udp"
)

const (
	// rented begins the name of a scenario whose machines each have a [tenancy] in place of a link.
	rented = brief + "-rented-"
	// entryBytesPerPacket is how much of the log takes as long to fetch, store and apply as a home's packet takes.
	entryBytesPerPacket = 400
	// trainCost is what a datagram between nodes takes, against a home's. Nodes therefore measure too high a rate.
	trainCost = 0.6
	// unreadFor is how many seconds of packets may wait to be received. More are lost.
	unreadFor = 2
)

// A tenancy is a rented machine, as journal/where-the-time-goes.md found them. Its processor is its link: receiving, sending
// and applying take turns on it, and calls between nodes are prompt. Other tenants take a part of it, which is drawn for each second.
type tenancy struct {
	seed uint64
	rate int // packets a second, with nothing taken
	// Whoever holds one of these has the turn of all senders, or of all groups.
	sending, applying chan struct{}

	mu          sync.Mutex
	least, most float64 // that is taken
	free        time.Time
}

func newTenancy(seed uint64, rate int) *tenancy {
	return &tenancy{seed: seed, rate: rate, most: 0.5, sending: make(chan struct{}, 1), applying: make(chan struct{}, 1)}
}

// lose sets the range of the part that other tenants take.
func (t *tenancy) lose(least, most float64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.least, t.most = least, most
}

// taken returns the part that they take now.
func (t *tenancy) taken() float64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.least + (t.most-t.least)*rand.New(rand.NewPCG(t.seed, uint64(time.Now().Unix()))).Float64()
}

// spend returns when the processor has done the work of so many packets, one at a time, among its other work.
func (t *tenancy) spend(packets float64) {
	for ; packets > 0; packets-- {
		cost := time.Duration(min(packets, 1) * float64(time.Second) / (float64(t.rate) * (1 - t.taken())))
		t.mu.Lock()
		wait := max(time.Until(t.free), 0) + cost
		t.free = time.Now().Add(wait)
		t.mu.Unlock()
		time.Sleep(wait)
	}
}

func (t *tenancy) apply(entry []byte) {
	t.applying <- struct{}{}
	t.spend(float64(len(entry)) / entryBytesPerPacket)
	<-t.applying
}

// wrap puts a world's datagrams behind the processor.
func (t *tenancy) wrap(w node.World, mesh string) node.World {
	listen := w.ListenUDP
	w.ListenUDP = func(addr string) (udp.Conn, error) {
		conn, err := listen(addr)
		if err != nil {
			return nil, err
		}
		s := &tenantSocket{Conn: conn, tenancy: t, cost: 1, unread: make(chan udp.Packet, unreadFor*t.rate), read: make(chan udp.Packet, 1<<14)}
		if addr == mesh {
			s.cost = trainCost
		}
		go s.collect()
		go s.receive()
		return s, nil
	}
	return w
}

type tenantSocket struct {
	udp.Conn
	tenancy      *tenancy
	cost         float64
	unread, read chan udp.Packet
}

func offer(queue chan<- udp.Packet, p udp.Packet) {
	select {
	case queue <- p:
	default:
	}
}

func (s *tenantSocket) collect() {
	defer close(s.unread)
	for batch := udp.NewBatch(128, 2048); ; {
		n, err := s.Conn.Receive(batch, time.Minute)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		for _, p := range batch[:n] {
			offer(s.unread, udp.Packet{Data: bytes.Clone(p.Data), Addr: p.Addr})
		}
	}
}

func (s *tenantSocket) receive() {
	defer close(s.read)
	for p := range s.unread {
		s.tenancy.spend(s.cost)
		offer(s.read, p)
	}
}

func (s *tenantSocket) Receive(batch []udp.Packet, wait time.Duration) (n int, err error) {
	for timeout := time.After(wait); n < len(batch) && (n == 0 || len(s.read) > 0); n++ {
		select {
		case <-timeout:
			return n, nil
		case p, open := <-s.read:
			if !open {
				return n, net.ErrClosed
			}
			room := batch[n].Data[:cap(batch[n].Data)]
			batch[n] = udp.Packet{Data: room[:copy(room, p.Data)], Addr: p.Addr}
		}
	}
	return n, nil
}

func (s *tenantSocket) Send(batch []udp.Packet) {
	s.tenancy.sending <- struct{}{}
	for i := range batch {
		s.tenancy.spend(s.cost)
		s.Conn.Send(batch[i : i+1])
	}
	<-s.tenancy.sending
}
