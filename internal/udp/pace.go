package udp

import (
	"slices"
	"time"

	"golang.org/x/time/rate"
)

const (
	// paceBurst is what a paced Conn sends at once. A network interface's queue
	// commonly holds a thousand packets.
	paceBurst = 256
	// maxDebt bounds what arrivals are charged, so that a flood leaves senders a share.
	maxDebt = 32 * paceBurst
)

type paced struct {
	Conn
	limiter *rate.Limiter
}

// Pace makes senders wait, so that the packets which conn sends and receives
// come to at most perSecond. Linux does not always make them: a virtual
// interface whose queue is full drops what it is given and reports success.
// journal/packet-rate.md has the measurements.
func Pace(conn Conn, perSecond int) Conn {
	return paced{conn, rate.NewLimiter(rate.Limit(perSecond), paceBurst)}
}

func (p paced) Receive(batch []Packet, wait time.Duration) (int, error) {
	n, err := p.Conn.Receive(batch, wait)
	if now := time.Now(); p.limiter.TokensAt(now) > -maxDebt {
		p.limiter.ReserveN(now, min(n, paceBurst))
	}
	return n, err
}

func (p paced) Send(batch []Packet) {
	for packets := range slices.Chunk(batch, paceBurst) {
		time.Sleep(p.limiter.ReserveN(time.Now(), len(packets)).Delay())
		p.Conn.Send(packets)
	}
}
