// Package udp sends and receives datagrams in batches.
package udp

import (
	"net/netip"
	"time"
)

// A Packet is a datagram, with the address that it came from or goes to.
type Packet struct {
	Data []byte
	Addr netip.AddrPort
}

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

// NewBatch returns n packets, each with room for size bytes.
func NewBatch(n, size int) []Packet {
	batch, memory := make([]Packet, n), make([]byte, n*size)
	for i := range batch {
		batch[i].Data = memory[i*size : i*size : (i+1)*size]
	}
	return batch
}
