package udp_test

import (
	"sync"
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

// The test above lets the flood stop. Here it goes on, at the whole rate.
func TestOneSenderKeepsItsShareOfAFloodThatNeverEnds(t *testing.T) {
	// That is enough to renew 60,000 leases every 20 s.
	const perSecond, batch, least = 220_000, 128, 3000
	synctest.Test(t, func(t *testing.T) {
		socket, end := new(flooded), time.Now().Add(10*time.Second)
		conn := udp.Pace(socket, perSecond)
		var flood sync.WaitGroup
		flood.Go(func() {
			for packets := make([]udp.Packet, batch); time.Now().Before(end); time.Sleep(batch * time.Second / perSecond) {
				_, _ = conn.Receive(packets, 0)
			}
		})
		for time.Now().Before(end) {
			conn.Send(make([]udp.Packet, batch))
		}
		flood.Wait()
		if socket.sent < 10*least {
			t.Errorf("it sent %d replies a second", socket.sent/10)
		}
	})
}
