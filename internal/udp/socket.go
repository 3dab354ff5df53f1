package udp

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"
)

// bufferBytes is asked of the kernel for each socket; net.core.rmem_max caps it.
const bufferBytes = 16 << 20

type socket struct {
	*net.UDPConn
	batched *ipv4.PacketConn
	in      []ipv4.Message
}

// Listen opens a socket on addr, such as "0.0.0.0:5683" or "127.0.0.1:0".
func Listen(addr string) (Conn, error) {
	c, err := net.ListenPacket("udp", addr)
	if err != nil {
		return nil, fmt.Errorf("%w; stop what uses that port, or choose another", err)
	}
	s := &socket{UDPConn: c.(*net.UDPConn), batched: ipv4.NewPacketConn(c)}
	return s, errors.Join(s.SetReadBuffer(bufferBytes), s.SetWriteBuffer(bufferBytes))
}

func (s *socket) LocalAddr() netip.AddrPort { return s.UDPConn.LocalAddr().(*net.UDPAddr).AddrPort() }

func (s *socket) Receive(batch []Packet, wait time.Duration) (int, error) {
	for len(s.in) < len(batch) {
		s.in = append(s.in, ipv4.Message{Buffers: make([][]byte, 1)})
	}
	for i, p := range batch {
		s.in[i].Buffers[0] = p.Data[:cap(p.Data)]
	}
	flags, deadline := unix.MSG_DONTWAIT, time.Time{}
	if wait > 0 {
		flags, deadline = 0, time.Now().Add(wait)
	}
	if err := s.SetReadDeadline(deadline); err != nil {
		return 0, err
	}
	n, err := s.batched.ReadBatch(s.in[:len(batch)], flags)
	if errors.Is(err, unix.EAGAIN) || errors.Is(err, os.ErrDeadlineExceeded) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	for i, m := range s.in[:n] {
		from := m.Addr.(*net.UDPAddr).AddrPort()
		batch[i] = Packet{Data: m.Buffers[0][:m.N], Addr: netip.AddrPortFrom(from.Addr().Unmap(), from.Port())}
	}
	return n, nil
}

func (s *socket) Send(batch []Packet) {
	out := make([]ipv4.Message, len(batch))
	for i, p := range batch {
		out[i] = ipv4.Message{Buffers: [][]byte{p.Data}, Addr: net.UDPAddrFromAddrPort(p.Addr)}
	}
	for len(out) > 0 {
		n, _ := s.batched.WriteBatch(out, 0)
		out = out[max(n, 1):]
	}
}
