package proc

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
)

// Ports hands out loopback addresses that stay free while their process is down. An ephemeral port
// would not, since any outgoing connection may be given it. So these lie below the ephemeral range, in
// blocks of 100 that a run claims by listening on the first port.
type Ports struct {
	claims    []net.Listener
	next, end int
}

const (
	blockSize = 100
	// maxBlocks keeps clear of the low ports, where a machine's own services are.
	maxBlocks      = 200
	firstPlainPort = 1024 // those below need privileges

	// ephemeralRangeFile says on Linux which ports outgoing connections are given.
	// Other systems begin at usualEphemeralPort or above.
	ephemeralRangeFile = "/proc/sys/net/ipv4/ip_local_port_range"
	usualEphemeralPort = 32_768
)

// blocksBelow returns the first port of each block under an ephemeral range,
// which is given as the kernel writes it.
func blocksBelow(ephemeralRange string) (firsts []int) {
	var limit int
	if _, err := fmt.Sscan(ephemeralRange, &limit); err != nil {
		limit = usualEphemeralPort
	}
	for first := (limit/blockSize - 1) * blockSize; first >= firstPlainPort && len(firsts) < maxBlocks; first -= blockSize {
		firsts = append(firsts, first)
	}
	return firsts
}

// Next returns an address that is free for both TCP and UDP.
func (p *Ports) Next() (string, error) {
	for {
		if p.next == p.end && !p.claim() {
			return "", errors.New("no loopback port below the kernel's ephemeral range is free: end some other runs, or raise net.ipv4.ip_local_port_range")
		}
		addr := loopback(p.next)
		p.next++
		if free(addr) {
			return addr, nil
		}
	}
}

func (p *Ports) claim() bool {
	ephemeralRange, _ := os.ReadFile(ephemeralRangeFile) // if there is none, the usual one is assumed
	firsts := blocksBelow(string(ephemeralRange))
	for _, block := range rand.Perm(len(firsts)) {
		first := firsts[block]
		if l, err := net.Listen("tcp", loopback(first)); err == nil {
			p.claims = append(p.claims, l)
			p.next = first + 1
			p.end = first + blockSize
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
