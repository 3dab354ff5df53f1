package udp_test

import (
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/udp"
)

// A flooded socket always has a full batch waiting, and counts what it sends.
type flooded struct {
	udp.Conn
	sent int
}

func (*flooded) Receive(batch []udp.Packet, _ time.Duration) (int, error) { return len(batch), nil }
func (f *flooded) Send(batch []udp.Packet)                                { f.sent += len(batch) }

func TestPaceCountsBothWaysButAFloodCannotStopReplies(t *testing.T) {
	const perSecond, replies = 100_000, 10_000
	for _, c := range []struct {
		arrivals int
		want     time.Duration
	}{
		{0, 100 * time.Millisecond},
		{1000, 110 * time.Millisecond},
		{1_000_000, 182 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			socket, began := new(flooded), time.Now()
			conn := udp.Pace(socket, perSecond)
			for range c.arrivals / 100 {
				if n, err := conn.Receive(make([]udp.Packet, 100), 0); n != 100 || err != nil {
					t.Fatalf("received %d packets of 100: %v", n, err)
				}
			}
			conn.Send(make([]udp.Packet, replies))
			if took := time.Since(began); socket.sent != replies || (took-c.want).Abs() > 3*time.Millisecond {
				t.Errorf("after %d arrivals, sent %d in %v; want %d in %v", c.arrivals, socket.sent, took, replies, c.want)
			}
		})
	}
}
