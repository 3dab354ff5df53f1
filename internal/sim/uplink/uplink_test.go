package uplink

import (
	"io"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/sys/udp"
)

// A mirror is a network that returns every datagram at once.
type mirror struct {
	packets chan udp.Packet
	closed  chan struct{}
}

func newMirror() *mirror { return &mirror{make(chan udp.Packet, 1<<16), make(chan struct{})} }

func (m *mirror) LocalAddr() netip.AddrPort { return netip.AddrPort{} }
func (m *mirror) Close() error              { close(m.closed); return nil }

func (m *mirror) Send(batch []udp.Packet) {
	for _, p := range batch {
		m.packets <- udp.Packet{Data: append([]byte(nil), p.Data...)}
	}
}

func (m *mirror) Receive(batch []udp.Packet, _ time.Duration) (int, error) {
	select {
	case p := <-m.packets:
		batch[0].Data = append(batch[0].Data[:0], p.Data...)
		return 1, nil
	case <-m.closed:
		return 0, net.ErrClosed
	}
}

func limitedTo(packetsPerS int) *Link {
	l := NewVirtual()
	l.SetRate(packetsPerS)
	return l
}

// arrivals returns how long each datagram took to come, until a second passes with none.
func arrivals(s *socket) (times []time.Duration) {
	began := time.Now()
	for {
		if n, _ := s.Receive(udp.NewBatch(1, 8), time.Second); n == 0 {
			return times
		}
		times = append(times, time.Since(began))
	}
}

func TestBothDirectionsShareTheRateToTheMicrosecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := limitedTo(400_000).newSocket(newMirror(), true)
		defer s.Close()
		s.Send(udp.NewBatch(1000, 8))
		times := arrivals(s)
		if len(times) != 1000 {
			t.Fatalf("%d of 1000 came back", len(times))
		}
		for i, got := range times {
			// Each comes back behind all that were sent.
			if want := time.Duration(1001+i) * 2500; got != want {
				t.Fatalf("datagram %d came after %v, not %v", i, got, want)
			}
		}
	})
}

func TestTwoSecondsQueueAndTheRestAreLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newMirror()
		s := limitedTo(100).newSocket(network, true)
		defer s.Close()
		network.Send(udp.NewBatch(500, 8))
		if times := arrivals(s); len(times) != 200 || times[199] != maxQueue {
			t.Errorf("they came after %v", times)
		}
	})
}

func TestAStreamWaitsBehindDatagramsAndLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link, network := limitedTo(100), newMirror()
		s := link.newSocket(network, true)
		defer s.Close()
		network.Send(udp.NewBatch(500, 8))
		synctest.Wait()

		here, peer := net.Pipe()
		conn, _ := link.newStream(here, nil)
		began := time.Now()
		go func() {
			_, _ = conn.Write(make([]byte, 300*BytesPerPacket))
			conn.Close()
		}()
		got, err := io.ReadAll(peer)
		if took := time.Since(began).Round(time.Millisecond); err != nil || len(got) != 300*BytesPerPacket || took != 5*time.Second {
			t.Errorf("%d bytes came in %v: %v", len(got), took, err)
		}
	})
}

// TestARealLinkIsNeverFasterThanItsRate only logs how near it comes, since a busy machine may be slower.
func TestARealLinkIsNeverFasterThanItsRate(t *testing.T) {
	const rate, roundTrips, window = 400_000, 50_000, 256
	link := NewReal()
	link.SetRate(rate)
	s := link.newSocket(newMirror(), true)
	defer s.Close()
	batch, began := udp.NewBatch(window, 8), time.Now()
	s.Send(batch)
	for back := 0; back < roundTrips; {
		n, err := s.Receive(batch, time.Minute)
		if n == 0 {
			t.Fatalf("nothing came back: %v", err)
		}
		s.Send(batch[:n])
		back += n
	}
	carried := 2 * roundTrips / time.Since(began).Seconds()
	t.Logf("it carried %.0f packets a second of %d", carried, rate)
	if carried > rate {
		t.Error("that is too many")
	}
}
