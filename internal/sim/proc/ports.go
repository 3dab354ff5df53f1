package proc

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
)

// Ports hands out loopback addresses that stay free while their process is
// down. A port from the kernel would not: any outgoing connection may be given
// it. So these lie below that range, in blocks that a run claims by listening
// on the first port.
type Ports struct {
	claims    []net.Listener
	next, end int
}

const (
	lowestPort = 12_000
	blockSize  = 100
	blocks     = 200
)

// Next returns an address that is free for both TCP and UDP.
func (p *Ports) Next() (string, error) {
	for {
		if p.next == p.end && !p.claim() {
			return "", errors.New("no loopback port from 12000 to 32000 is free: end some other runs")
		}
		addr := loopback(p.next)
		if p.next++; free(addr) {
			return addr, nil
		}
	}
}

func (p *Ports) claim() bool {
	for _, block := range rand.Perm(blocks) {
		first := lowestPort + block*blockSize
		if l, err := net.Listen("tcp", loopback(first)); err == nil {
			p.claims, p.next, p.end = append(p.claims, l), first+1, first+blockSize
			return true
		}
	}
	return false
}

// Close gives the blocks up.
func (p *Ports) Close() {
	for _, l := range p.claims {
		l.Close()
	}
}

func loopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

func free(addr string) bool {
	tcp, err := net.Listen("tcp", addr)
	if err != nil {
		return false
	}
	defer tcp.Close()
	udp, err := net.ListenPacket("udp", addr)
	if err != nil {
		return false
	}
	return udp.Close() == nil
}
