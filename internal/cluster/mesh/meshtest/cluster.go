package meshtest

import (
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"prearm/api/topology"
	"prearm/internal/cluster/mesh"
	"prearm/internal/sys/clock"
	"prearm/protocol/unit"
)

// A Clock is the runtime's clock, with a wall clock that can be made to jump.
type Clock struct {
	clock.Runtime
	offset, lost atomic.Int64
}

// NewClock returns a clock that is right.
func NewClock() *Clock { return &Clock{Runtime: clock.NewRuntime()} }

// Jump moves the wall clock.
func (c *Clock) Jump(by time.Duration) { c.offset.Add(int64(by)) }

// Lose puts the monotonic clock back, as a snapshot does.
func (c *Clock) Lose(d time.Duration) { c.lost.Add(int64(d)) }

// Now implements clock.Clock.
func (c *Clock) Now() unit.Instant { return c.Runtime.Now() - unit.Instant(c.lost.Load()) }

// Wall implements clock.Clock.
func (c *Clock) Wall() time.Time { return time.Now().Add(time.Duration(c.offset.Load())) }

// A Cluster is the meshes of nodes 1 to n, on one Network.
type Cluster struct {
	Net       *Network
	Nodes     []topology.Node
	Authority mesh.Authority
	// Slacks has the time.Duration by which other traffic holds up a node, by its mesh.NodeID.
	Slacks sync.Map

	t      testing.TB
	clocks map[mesh.NodeID]*Clock
	mu     sync.Mutex
	meshes map[mesh.NodeID]*mesh.Mesh
}

// Name is the name of every Cluster.
const Name = "test"

// NewCluster starts n meshes and waits until each reaches all the others.
// They are closed when the test ends.
func NewCluster(t testing.TB, n int) *Cluster {
	c := &Cluster{Net: NewNetwork(), t: t, clocks: make(map[mesh.NodeID]*Clock), meshes: make(map[mesh.NodeID]*mesh.Mesh)}
	var err error
	if c.Authority, err = mesh.NewAuthority(); err != nil {
		t.Fatal(err)
	}
	for id := mesh.NodeID(1); int(id) <= n; id++ {
		site := topology.Site{Name: fmt.Sprint("node", id), Mesh: fmt.Sprintf("node%d:7000", id)}
		c.Nodes = append(c.Nodes, topology.Node{ID: id, Site: site, State: topology.Active})
		c.clocks[id] = NewClock()
	}
	t.Cleanup(func() {
		for _, node := range c.Nodes {
			c.Kill(node.ID)
		}
	})
	for _, node := range c.Nodes {
		c.Start(node.ID)
	}
	for _, from := range c.Nodes {
		for _, to := range c.Nodes {
			for !c.Mesh(from.ID).Reachable(to.ID) {
				time.Sleep(time.Millisecond)
			}
		}
	}
	return c
}

// Mesh returns a node's newest mesh.
func (c *Cluster) Mesh(id mesh.NodeID) *mesh.Mesh {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.meshes[id]
}

// Clock returns a node's clock, which outlives its meshes.
func (c *Cluster) Clock(id mesh.NodeID) *Clock { return c.clocks[id] }

// Kill closes a node's mesh.
func (c *Cluster) Kill(id mesh.NodeID) { c.Mesh(id).Close() }

// Start gives a killed node a new mesh, with no handlers. It does not wait.
func (c *Cluster) Start(id mesh.NodeID) *mesh.Mesh {
	credentials, err := c.Authority.Issue(Name, id)
	if err != nil {
		c.t.Fatal(err)
	}
	host := c.Net.Host(id)
	listener, err := host.Listen(c.Nodes[id-1].Mesh)
	if err != nil {
		c.t.Fatal(err)
	}
	m, err := mesh.New(mesh.Config{
		Credentials: credentials, Listener: listener, Dial: host.Dial,
		Clock: c.clocks[id], Log: slog.New(slog.DiscardHandler), Removed: func(mesh.NodeID) {},
		Slack: func() time.Duration {
			slack, _ := c.Slacks.LoadOrStore(id, time.Duration(0))
			return slack.(time.Duration)
		},
	})
	if err != nil {
		c.t.Fatal(err)
	}
	m.SetPeers(c.Nodes)
	m.Start()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.meshes[id] = m
	return m
}
