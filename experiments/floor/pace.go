package main

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"prearm/internal/sys/udp"
)

const (
	// paceBurst is what a paced Conn sends at once. A network interface's queue
	// commonly holds a thousand packets.
	paceBurst = 256
	// maxDebt bounds what arrivals are charged, so that a flood leaves senders a share.
	maxDebt = 32 * paceBurst
)

type pacedConn struct {
	udp.Conn
	limiter *rate.Limiter
}

// pace makes senders wait, so that the packets which conn sends and receives
// come to at most perSecond. Linux does not always make them: a virtual
// interface whose queue is full drops what it is given and reports success.
// Nodes once did this too: journal/packet-rate.md.
func pace(conn udp.Conn, perSecond int) udp.Conn {
	return pacedConn{conn, rate.NewLimiter(rate.Limit(perSecond), paceBurst)}
}

func (p pacedConn) Receive(batch []udp.Packet, wait time.Duration) (int, error) {
	n, err := p.Conn.Receive(batch, wait)
	if now := time.Now(); p.limiter.TokensAt(now) > -maxDebt {
		p.limiter.ReserveN(now, min(n, paceBurst))
	}
	return n, err
}

func (p pacedConn) Send(batch []udp.Packet) {
	for packets := range slices.Chunk(batch, paceBurst) {
		time.Sleep(p.limiter.ReserveN(time.Now(), len(packets)).Delay())
		p.Conn.Send(packets)
	}
}
