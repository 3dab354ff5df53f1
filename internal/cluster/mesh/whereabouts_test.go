package mesh_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/cluster/mesh"
	"prearm/internal/cluster/mesh/meshtest"
)

// A seenFrom listener shows every caller as coming from one host.
type seenFrom struct {
	net.Listener
	host string
}

type connFrom struct {
	net.Conn
	host string
}

func (l seenFrom) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	return connFrom{c, l.host}, err
}

func (c connFrom) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.host), Port: 40000} }

// Node 2 listens on every interface of a machine at 10.0.0.9. Its given address leads nowhere, and later to it again.
func TestANodeIsFoundWhereItDialsFromUntilItsAddressWorksAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := meshtest.NewCluster(t, 2)
		c.Kill(1)
		c.Kill(2)
		var mended atomic.Bool
		start := func(id mesh.NodeID, at string, bound netip.Addr) *mesh.Mesh {
			credentials, _ := c.Authority.Issue(meshtest.Name, id)
			host := c.Net.Host(id)
			listener, _ := host.Listen(at)
			m, err := mesh.New(mesh.Config{
				Credentials: credentials, Listener: seenFrom{listener, "10.0.0.9"}, Clock: c.Clock(id), Log: slog.New(slog.DiscardHandler), Bound: bound,
				Dial: func(ctx context.Context, addr string) (net.Conn, error) {
					if addr == "node2:7000" && mended.Load() {
						addr = "10.0.0.9:7000"
					}
					return host.Dial(ctx, addr)
				},
			})
			if err != nil {
				t.Fatal(err)
			}
			m.SetPeers(c.Nodes)
			m.Start()
			t.Cleanup(m.Close)
			return m
		}
		one := start(1, "node1:7000", netip.Addr{})
		start(2, "10.0.0.9:7000", netip.IPv4Unspecified())
		if time.Sleep(time.Second); !one.Reachable(2) || fmt.Sprint(one.Moved()) != "map[2:10.0.0.9]" {
			t.Fatalf("node 2 is reachable: %v; moved: %v", one.Reachable(2), one.Moved())
		}
		mended.Store(true)
		if time.Sleep(11 * time.Second); !one.Reachable(2) || len(one.Moved()) > 0 {
			t.Errorf("node 2 is reachable: %v; moved: %v", one.Reachable(2), one.Moved())
		}
	})
}
