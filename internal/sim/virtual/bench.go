package virtual

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api/topology"
	"prearm/internal/cluster/mesh/meshtest"
	"prearm/internal/node"
	"prearm/internal/node/nodedir"
	"prearm/internal/sys/udp/udptest"
	"prearm/protocol/unit"
)

// A Bench runs whole nodes in virtual time, for a test that drives them by hand
// and needs no scenario. They share one disk and one clock, and no datagram reaches them.
type Bench struct {
	Disk  *vfs.MemFS
	Net   *meshtest.Network
	Clock *Clock
	// View is the disk as nodes see it. It is Disk, unless a test puts something round that.
	View vfs.FS

	t *testing.T
}

// OnBench runs a test in virtual time. The nodes that it leaves running are then closed.
func OnBench(t *testing.T, test func(*testing.T, *Bench)) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // for the timers of closed connections
		disk := vfs.NewMem()
		test(t, &Bench{Disk: disk, View: disk, Net: meshtest.NewNetwork(), Clock: &Clock{Clock: meshtest.NewClock()}, t: t})
	})
}

// Start starts the node whose identity and data folder are at the given paths on the
// bench's disk. adjust, unless nil, may first change its configuration.
func (b *Bench) Start(identityPath, dataPath string, adjust func(*node.Config)) (*node.Node, error) {
	identity, err := nodedir.LoadIdentity(b.View, identityPath)
	if err != nil {
		return nil, err
	}
	_, self, _ := identity.Holder() // node.Start reports the error
	host := b.Net.Host(self.ID)
	config := node.Config{
		Identity: identity, Data: dataPath, Log: slog.New(slog.DiscardHandler),
		World: node.World{Clock: b.Clock, FS: b.View, Listen: host.Listen, Dial: host.Dial, ListenUDP: udptest.ListenSilent},
	}
	if adjust != nil {
		adjust(&config)
	}
	n, err := node.Start(config)
	if err == nil {
		b.t.Cleanup(n.Close)
	}
	return n, err
}

// Dial connects to a node from outside the cluster, as an operator does.
func (b *Bench) Dial(ctx context.Context, _, addr string) (net.Conn, error) {
	return dialFromOutside(ctx, b.Net, addr)
}

func dialFromOutside(ctx context.Context, network *meshtest.Network, addr string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	return network.Host(topology.Nobody).Dial(ctx, addr)
}

// A Clock is a bench's. Its wall clock can jump, and time can pass on it without being played.
type Clock struct {
	*meshtest.Clock
	skipped atomic.Int64
}

// Skip moves both the monotonic clock and the wall clock on.
func (c *Clock) Skip(d time.Duration) {
	c.skipped.Add(int64(d))
	c.Jump(d)
}

// Now implements clock.Clock.
func (c *Clock) Now() unit.Instant { return c.Clock.Now().Add(time.Duration(c.skipped.Load())) }
