package virtual

import (
	"bytes"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"prearm/internal/sys/udp"
	"prearm/protocol/handshake"
	"prearm/protocol/seal"
)

// socketBuffer is how many datagrams wait at a socket; more are lost.
const socketBuffer = 4096

// homes is where the devices are.
var homes = netip.MustParseAddr("127.0.2.1")

// datagrams is a network for UDP that loses nothing, and delays only what passes between nodes. For
// the homes, the host's own model of the network does both.
type datagrams struct {
	sockets sync.Map // netip.AddrPort to *socket
	wiretap atomic.Pointer[wiretap]
	// dropsHellos is the one exception, for a test to set.
	dropsHellos atomic.Bool
	// delays has the time from one node's mesh address to another's. It is filled before any node starts.
	delays map[[2]netip.AddrPort]time.Duration
}

type socket struct {
	net    *datagrams
	addr   netip.AddrPort
	inbox  chan udp.Packet
	closed chan struct{}
	close  sync.Once
	// running returns once the socket's process is not paused. It may be nil.
	running func()
}

func (d *datagrams) listen(addr netip.AddrPort, running func()) *socket {
	s := &socket{net: d, addr: addr, inbox: make(chan udp.Packet, socketBuffer), closed: make(chan struct{}), running: running}
	d.sockets.Store(addr, s)
	return s
}

func (s *socket) Receive(batch []udp.Packet, wait time.Duration) (int, error) {
	var first udp.Packet
	select {
	case first = <-s.inbox:
	case <-s.closed:
		return 0, net.ErrClosed
	case <-time.After(wait):
		return 0, nil
	}
	if s.running != nil {
		s.running()
	}
	for n, p := 0, first; ; p = <-s.inbox {
		batch[n] = udp.Packet{Data: append(batch[n].Data[:0], p.Data...), Addr: p.Addr}
		n++
		if n == len(batch) || len(s.inbox) == 0 {
			return n, nil
		}
	}
}

func (s *socket) Send(batch []udp.Packet) {
	if s.running != nil {
		s.running()
	}
	for _, p := range batch {
		if tap := s.net.wiretap.Load(); tap != nil && s.addr.Addr() != attacker {
			tap.hear(p)
		}
		if _, message, err := seal.ParsePost(p.Data); s.net.dropsHellos.Load() && err == nil && handshake.IsHello(message) {
			continue
		}
		from, _ := s.net.sockets.Load(s.addr)
		if to, ok := s.net.sockets.Load(p.Addr); ok && from == s {
			to.(*socket).deliver(udp.Packet{Data: bytes.Clone(p.Data), Addr: s.addr})
		}
	}
}

func (s *socket) deliver(p udp.Packet) {
	arrive := func() {
		select {
		case s.inbox <- p:
		default:
		}
	}
	if delay := s.net.delays[[2]netip.AddrPort{p.Addr, s.addr}]; delay > 0 {
		time.AfterFunc(delay, arrive)
	} else {
		arrive()
	}
}

func (s *socket) LocalAddr() netip.AddrPort { return s.addr }

func (s *socket) Close() error {
	s.close.Do(func() {
		s.net.sockets.CompareAndDelete(s.addr, s)
		close(s.closed)
	})
	return nil
}
