//go:build !linux

package udp

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"time"
)

// A socket moves one datagram a call, which will do for a demonstration.
type socket struct{ *net.UDPConn }

func adopt(c *net.UDPConn, _ int) (Conn, error) {
	enlarge(c)
	return socket{c}, nil
}

func (s socket) LocalAddr() netip.AddrPort { return s.UDPConn.LocalAddr().(*net.UDPAddr).AddrPort() }

func (s socket) Receive(batch []Packet, wait time.Duration) (int, error) {
	// A deadline that has passed would fail the read before trying it.
	if err := s.SetReadDeadline(time.Now().Add(max(wait, 100*time.Microsecond))); err != nil {
		return 0, err
	}
	data := batch[0].Data[:cap(batch[0].Data)]
	n, from, err := s.ReadFromUDPAddrPort(data)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	batch[0] = Packet{Data: data[:n], Addr: netip.AddrPortFrom(from.Addr().Unmap(), from.Port())}
	return 1, nil
}

func (s socket) Send(batch []Packet) {
	for _, p := range batch {
		_, _ = s.WriteToUDPAddrPort(p.Data, p.Addr)
	}
}

// Trains changes nothing but on Linux.
func Trains(c Conn) Conn { return c }
