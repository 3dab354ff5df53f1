package udp

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

// A slowTunnel holds 100 packets, passes on 10 a millisecond, and counts what it drops.
type slowTunnel struct {
	Conn
	counter         *os.File
	empty           time.Time // when all that it holds will have left
	stuck           bool
	offered, losses int
	carried         map[string]bool
}

func newSlowTunnel(t *testing.T) *slowTunnel {
	counter, err := os.Create(filepath.Join(t.TempDir(), "tx_dropped"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { counter.Close() })
	return &slowTunnel{counter: counter, carried: map[string]bool{}}
}

func (s *slowTunnel) Send(batch []Packet) {
	const each = 100 * time.Microsecond
	for _, p := range batch {
		s.offered++
		if held := max(time.Until(s.empty), 0); held < 100*each && !s.stuck {
			s.empty, s.carried[string(p.Data)] = time.Now().Add(held+each), true
		} else {
			s.losses++
		}
	}
	_, _ = s.counter.WriteAt(fmt.Appendln(nil, s.losses), 0)
}

func (s *slowTunnel) heeded() Conn { return &tunnelConn{Conn: s, counter: s.counter} }

func numbered(n int) (batch []Packet) {
	for i := range n {
		batch = append(batch, Packet{Data: fmt.Append(nil, i)})
	}
	return batch
}

func TestWhatATunnelDropsIsSentAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tunnel := newSlowTunnel(t)
		tunnel.Send(nil)
		tunnel.heeded().Send(numbered(1000))
		if len(tunnel.carried) != 1000 || tunnel.losses == 0 {
			t.Errorf("%d packets of 1000 came through, after %d drops", len(tunnel.carried), tunnel.losses)
		}
	})
}

func TestAStuckTunnelIsGivenUpOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tunnel := newSlowTunnel(t)
		tunnel.stuck = true
		tunnel.heeded().Send(numbered(10))
		if tunnel.offered != 10*maxSendTries {
			t.Errorf("10 packets were offered %d times in all", tunnel.offered)
		}
	})
}

func TestDropsThatNeverEndCannotSilenceAGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tunnel := newSlowTunnel(t)
		conn, batch := tunnel.heeded(), numbered(packetsPerCheck)
		tunnel.stuck = true
		for end := time.Now().Add(dropRunTimeout + dropRunResetDelay); time.Now().Before(end); time.Sleep(dropRunResetDelay / 10) {
			conn.Send(batch)
		}
		began, before := time.Now(), tunnel.offered
		conn.Send(numbered(1000))
		if took, offered := time.Since(began), tunnel.offered-before; took != 0 || offered != 1000 {
			t.Errorf("1000 packets took %v, and were offered %d times in all", took, offered)
		}

		tunnel.stuck = false
		time.Sleep(2 * dropRunResetDelay)
		conn.Send(numbered(1000))
		if len(tunnel.carried) != 1000 {
			t.Errorf("in the next storm, %d packets of 1000 came through", len(tunnel.carried))
		}
	})
}

func TestOnlyTheInterfaceWithTheAddressIsHeeded(t *testing.T) {
	tunnel := newSlowTunnel(t)
	if heeded, _ := HeedTunnel(tunnel, "127.0.0.1:7401"); heeded != Conn(tunnel) {
		t.Error("the loopback was taken for a tunnel")
	}
	own, _ := hasAddress("lo", "localhost:7401")
	if other, _ := hasAddress("lo", "192.0.2.1:7401"); runtime.GOOS == "linux" && (!own || other) {
		t.Error("lo should hold localhost, and no other address")
	}
	if _, err := hasAddress("unlisted0", "127.0.0.1:7401"); err == nil {
		t.Error("an interface that cannot be asked about passes for one without the address")
	}
}
