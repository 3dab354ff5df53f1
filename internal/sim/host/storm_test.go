package host

import (
	"net/netip"
	"runtime"
	"testing"
	"time"

	"prearm/internal/sim/scenario"
	"prearm/internal/sys/udp"
	"prearm/protocol/handshake"
	"prearm/protocol/unit"
)

// A stepped is a host whose time moves only when its lanes have nothing left to do.
type stepped struct {
	*Host
	cluster *cluster
	now     unit.Instant
	conns   []*heldConn
}

func (s *stepped) Now() unit.Instant { return s.now }
func (s *stepped) Wall() time.Time   { return time.Unix(1_800_000_000, int64(s.now)) }

// A heldConn keeps what is sent until the cluster's turn.
type heldConn struct {
	sent, answers []udp.Packet
	memory        []byte
}

func (c *heldConn) Send(batch []udp.Packet) {
	for _, p := range batch {
		c.memory = append(c.memory, p.Data...)
		c.sent = append(c.sent, udp.Packet{Data: c.memory[len(c.memory)-len(p.Data):], Addr: p.Addr})
	}
}

func (c *heldConn) Receive(batch []udp.Packet, _ time.Duration) (int, error) {
	n := min(len(batch), len(c.answers))
	for i, p := range c.answers[:n] {
		batch[i] = udp.Packet{Data: append(batch[i].Data[:0], p.Data...), Addr: p.Addr}
	}
	c.answers = c.answers[n:]
	return n, nil
}

func (c *heldConn) LocalAddr() netip.AddrPort { return netip.AddrPort{} }
func (c *heldConn) Close() error              { return nil }

// play moves time on, and returns what that cost the lanes.
func (s *stepped) play(hertz float64, length time.Duration) (spent time.Duration) {
	const step = 50 * time.Millisecond
	s.Play(scenario.Frequency{Points: []scenario.Point{{Hz: hertz}}})
	for range length / step {
		s.now = s.now.Add(step)
		began := time.Now()
		for _, l := range s.lanes {
			for busy := true; busy; {
				busy = l.turn(0)
			}
		}
		spent += time.Since(began)
		for len(s.journal.queue) > 0 {
			(<-s.journal.queue).done <- struct{}{}
		}
		for _, c := range s.conns {
			for _, p := range c.sent {
				if answer := s.cluster.answer(p); answer != nil {
					c.answers = append(c.answers, udp.Packet{Data: answer, Addr: p.Addr})
				}
			}
			c.sent, c.memory = c.sent[:0], c.memory[:0]
		}
	}
	return spent
}

// BenchmarkHome gives what a home costs, without the kernel's part.
func BenchmarkHome(b *testing.B) {
	const homes = 30_000
	played := dip()
	played.Regions = []scenario.Region{{Name: "all", Devices: homes, MW: 22}}
	s := newStepped(b, played)
	s.play(50, 8*time.Second)
	var calm, low, storm time.Duration
	for b.Loop() {
		s.play(50, 17*time.Second)
		calm += s.play(50, 4*time.Second) / 4
		s.play(49.6, time.Second)
		low += s.play(49.6, 2*time.Second) / 2
		s.play(50, time.Second)
		runtime.GC()
		storm += s.play(50, 500*time.Millisecond)
		if stats := s.Stats(); stats.Planned != homes || stats.Activated+stats.Rearming > 0 {
			b.Fatalf("the storm has not passed: %+v", stats)
		}
	}
	for name, spent := range map[string]time.Duration{"µs/calm-s": calm, "µs/dip-s": low, "µs/storm": storm} {
		b.ReportMetric(float64(spent.Microseconds())/float64(b.N*homes), name)
	}
}

func newStepped(tb testing.TB, played *scenario.Scenario) *stepped {
	s := &stepped{cluster: newCluster(played), now: 1}
	s.cluster.clock = s
	listen := func() (udp.Conn, error) {
		s.conns = append(s.conns, &heldConn{})
		return s.conns[len(s.conns)-1], nil
	}
	var err error
	s.Host, err = build(tb.Context(), Config{Scenario: played, Count: 1, Enroller: s.cluster, Clock: s, Listen: listen})
	must(err)
	for _, l := range s.lanes {
		for i := range l.sites {
			site := &l.sites[i]
			site.client = *handshake.NewClient(&site.keys, handshake.Kept{Directory: s.cluster.keys.Directory, Key: s.cluster.keys.Key(site.id)})
		}
	}
	return s
}

func TestAHostSaysHowLongPacketsWaitedForIt(t *testing.T) {
	played := dip()
	played.Regions = []scenario.Region{{Name: "all", Devices: 100, MW: 0.07}}
	played.Network = scenario.Network{RTT: time.Second}
	s := newStepped(t, played)
	s.SetZero(s.Wall())
	s.play(50, 2*time.Second)
	if queued := s.Stats().Queued; queued > 200*time.Millisecond {
		t.Errorf("a host that kept up says %v", queued)
	}
	s.now = s.now.Add(3 * time.Second)
	s.play(50, time.Second)
	if queued := s.Stats().Queued; queued < 2500*time.Millisecond || queued > 3200*time.Millisecond {
		t.Errorf("a host that stalled for 3 s says %v", queued)
	}
}
