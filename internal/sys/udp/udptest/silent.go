// Package udptest has a socket for tests whose nodes need a gateway but no devices.
package udptest

import (
	"net"
	"net/netip"
	"sync"
	"time"

	"prearm/internal/sys/udp"
)

// ListenSilent opens a socket at which nothing ever arrives.
func ListenSilent(string) (udp.Conn, error) { return &silent{closed: make(chan struct{})}, nil }

type silent struct {
	closed chan struct{}
	once   sync.Once
}

func (s *silent) Receive(_ []udp.Packet, wait time.Duration) (int, error) {
	select {
	case <-s.closed:
		return 0, net.ErrClosed
	case <-time.After(wait):
		return 0, nil
	}
}

func (*silent) Send([]udp.Packet)         {}
func (*silent) LocalAddr() netip.AddrPort { return netip.AddrPort{} }

func (s *silent) Close() error {
	s.once.Do(func() { close(s.closed) })
	return nil
}
