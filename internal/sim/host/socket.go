package host

import (
	"time"

	"prearm/internal/sys/udp"
)

// pollInterval is how often an idle host looks at a socket. On average it adds
// half of that to every round trip.
const pollInterval = 2 * time.Millisecond

// Listen opens a real socket for a host's devices. The host polls it, and never
// sleeps on it. On loopback the sender of a datagram pays for waking a sleeping
// reader, so the nodes would be charged for the simulator's work:
// journal/honest-measure.md has the figures.
func Listen() (udp.Conn, error) {
	conn, err := udp.Listen(":0")
	if err != nil {
		return nil, err
	}
	return polled{udp.Trains(conn)}, nil
}

type polled struct{ udp.Conn }

func (p polled) Receive(batch []udp.Packet, wait time.Duration) (int, error) {
	// All lanes wake at the same moments, which saves waking a thread for each.
	time.Sleep(min(wait, pollInterval-time.Duration(time.Now().UnixNano())%pollInterval))
	return p.Conn.Receive(batch, 0)
}
