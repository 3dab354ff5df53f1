// Package udp sends and receives datagrams in batches.
package udp

import (
	"fmt"
	"net"
	"net/netip"
	"time"
)

// A Packet is a datagram, with the address that it came from or goes to.
type Packet struct {
	Data []byte
	Addr netip.AddrPort
	// Local is the address that it came to, if its socket listens on all of them. A reply must carry the
	// same, or it may leave from another address, and the home's router would drop it.
	Local Local
}

// A Local is one of this machine's addresses, as one socket numbers them, and is for that socket alone. Zero leaves the choice to the system.
type Local uint8

// A Conn is a UDP socket. One goroutine at a time may receive; any may send.
type Conn interface {
	// Receive fills the front of batch, reading into the capacity of each
	// Data. It waits up to wait for the first packet, and returns 0 if none
	// came. After Close it returns net.ErrClosed.
	Receive(batch []Packet, wait time.Duration) (int, error)
	// Send sends every packet. One that cannot be sent is lost, like any other.
	Send(batch []Packet)
	LocalAddr() netip.AddrPort
	Close() error
}

// bufferBytes is asked of the kernel for each socket; net.core.rmem_max caps it.
const bufferBytes = 16 << 20

// wideSockets is how many sockets share a server's port.
const wideSockets = 16

// Listen opens a socket on addr, such as "127.0.0.1:0".
func Listen(addr string) (Conn, error) { return listen(addr, 1) }

// ListenWide is Listen for a server that many send to at once. Where it can, it
// puts several sockets behind the port, since each brings a buffer of its own.
func ListenWide(addr string) (Conn, error) { return listen(addr, wideSockets) }

func listen(addr string, sockets int) (Conn, error) {
	listener, err := net.ListenPacket("udp", addr)
	if err != nil {
		return nil, fmt.Errorf("%w; stop what uses that port, or choose another", err)
	}
	return adopt(listener.(*net.UDPConn), sockets)
}

// Resolve looks up a host and port. It gives the address in the form that a received packet has.
func Resolve(addr string) (netip.AddrPort, error) {
	found, err := net.ResolveUDPAddr("udp", addr)
	if err != nil {
		return netip.AddrPort{}, err
	}
	return netip.AddrPortFrom(found.AddrPort().Addr().Unmap(), found.AddrPort().Port()), nil
}

// enlarge asks for large buffers. If that is refused, a burst costs resends.
func enlarge(c *net.UDPConn) { _, _ = c.SetReadBuffer(bufferBytes), c.SetWriteBuffer(bufferBytes) }

// NewBatch returns n packets, each with room for size bytes.
func NewBatch(n, size int) []Packet {
	batch, memory := make([]Packet, n), make([]byte, n*size)
	for i := range batch {
		batch[i].Data = memory[i*size : i*size : (i+1)*size]
	}
	return batch
}
