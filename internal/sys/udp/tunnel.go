package udp

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

const (
	// packetsPerCheck is how many packets are sent between two reads of the drop counter. If it has
	// changed they are all sent again, since it does not say which were lost.
	packetsPerCheck = 32
	maxSendTries    = 4
	// drainDelay lets a tunnel's queue drain. It doubles with each try.
	drainDelay = 4 * time.Millisecond
	// Drops that go on for dropRunTimeout are not caused by a storm, and pausing for each would
	// silence the gateway. They are then ignored, until there has been none for dropRunResetDelay.
	dropRunTimeout, dropRunResetDelay = 30 * time.Second, time.Second
)

// A dropCount is the text of the kernel's counter. Only whether it changes matters.
type dropCount [24]byte

type tunnelConn struct {
	Conn
	counter *os.File

	mu          sync.Mutex
	first, last time.Time // of the latest run of drops
}

// HeedTunnel makes conn resend the packets that a tunnel drops. A TUN or TAP interface whose reader is
// behind drops packets and reports success, so each of those devices would have to time out and
// resend. HeedTunnel returns conn unchanged unless such an interface has the address public, a host
// and port. It does so too, with the reason, if it cannot tell. journal/packet-rate.md has the measurements.
func HeedTunnel(conn Conn, public string) (_ Conn, untold error) {
	marks, _ := filepath.Glob("/sys/class/net/*/tun_flags") // the pattern is well formed
	for _, mark := range marks {
		dir := filepath.Dir(mark)
		has, err := hasAddress(filepath.Base(dir), public)
		if has {
			var counter *os.File
			if counter, err = os.Open(filepath.Join(dir, "statistics", "tx_dropped")); err == nil {
				return &tunnelConn{Conn: conn, counter: counter}, nil
			}
		}
		untold = errors.Join(untold, err)
	}
	return conn, untold
}

// hasAddress reports whether an interface has the address of a host and port.
func hasAddress(name, public string) (bool, error) {
	host, _, _ := net.SplitHostPort(public)
	link, err := net.InterfaceByName(name)
	if err != nil {
		return false, fmt.Errorf("the interface %s: %w", name, err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	wanted, unresolved := net.DefaultResolver.LookupIP(ctx, "ip", host)
	addrs, err := link.Addrs()
	return slices.ContainsFunc(addrs, func(a net.Addr) bool {
		prefix, ok := a.(*net.IPNet)
		return ok && slices.ContainsFunc(wanted, prefix.IP.Equal)
	}), errors.Join(unresolved, err)
}

func (h *tunnelConn) Send(batch []Packet) {
	for packets := range slices.Chunk(batch, packetsPerCheck) {
		for try := range maxSendTries {
			before := h.drops()
			h.Conn.Send(packets)
			if h.drops() == before || h.noteDrop() > dropRunTimeout {
				break
			}
			time.Sleep(drainDelay << try)
		}
	}
}

// noteDrop returns how long drops have gone on.
func (h *tunnelConn) noteDrop() time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := time.Now()
	if now.Sub(h.last) > dropRunResetDelay {
		h.first = now
	}
	h.last = now
	return now.Sub(h.first)
}

func (h *tunnelConn) drops() (count dropCount) {
	_, _ = h.counter.ReadAt(count[:], 0) // a short read is normal; after a failure, nothing is sent again
	return count
}

func (h *tunnelConn) Close() error {
	_ = h.counter.Close() // it was only read
	return h.Conn.Close()
}
