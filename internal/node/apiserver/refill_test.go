package apiserver_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/node"
	"prearm/internal/node/bootstrap"
	"prearm/internal/node/nodedir"
	"prearm/internal/sim/virtual"
	"prearm/internal/sys/depth"
	"prearm/protocol/unit"
)

// fullSizeRegions are those of the full-size scenarios.
var fullSizeRegions = []bootstrap.RegionSpec{
	{Name: "north", Devices: 72_000, MW: 54},
	{Name: "central", Devices: 54_000, MW: 40.5},
	{Name: "south", Devices: 36_000, MW: 27},
	{Name: "east", Devices: 26_000, MW: 19.5},
	{Name: "west", Devices: 20_000, MW: 15},
	{Name: "coast", Devices: 14_000, MW: 10.5},
	{Name: "valley", Devices: 10_000, MW: 7.5},
	{Name: "uplands", Devices: 6000, MW: 4.5},
	{Name: "islands", Devices: 2000, MW: 1.5},
}

// A slowLine is the line into one node. Its senders take turns, a TLS record at a time. It loses nothing and has no queue.
type slowLine struct {
	bitsPerSecond int64

	mu      sync.Mutex
	free    time.Time
	carried int64
}

func (l *slowLine) carry(bytes int) {
	l.mu.Lock()
	if now := time.Now(); l.free.Before(now) {
		l.free = now
	}
	l.free = l.free.Add(time.Duration(int64(bytes) * 8 * int64(time.Second) / l.bitsPerSecond))
	l.carried += int64(bytes)
	until := l.free
	l.mu.Unlock()
	time.Sleep(time.Until(until))
}

func (l *slowLine) megabytes() float64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return float64(l.carried) / 1e6
}

type slowConn struct {
	net.Conn
	line *slowLine
}

func (c slowConn) Write(p []byte) (int, error) {
	c.line.carry(len(p))
	return c.Conn.Write(p)
}

// The state of 240,000 homes is some 25 MB, which a line of 10 Mbit/s carries in 20 s. The node is given five minutes.
func TestAnEmptiedNodeCatchesUpOverASlowLine(t *testing.T) {
	depth.SkipUnlessLong(t)
	for _, megabits := range []int64{20, 8, 5} {
		t.Run(fmt.Sprint(megabits, " Mbit"), func(t *testing.T) {
			t.Parallel()
			virtual.OnBench(t, func(t *testing.T, bench *virtual.Bench) {
				w, line, start := behindASlowLine(t, bench, fullSizeRegions, megabits)
				defer w.web.CloseIdleConnections()
				for _, region := range fullSizeRegions {
					must(w.Enroll(w.ctx, applicants(region.Name, region.Devices), nil))
				}
				time.Sleep(10 * time.Minute)
				w.awaitHealth() // the line is fast enough for a node that has its state
				w.ok(w.Backup(w.ctx, io.Discard))

				w.stop(5)
				w.ok(bench.Disk.RemoveAll(nodedir.DataPath(folder, "n5")))
				time.Sleep(5 * time.Second)
				start(5)
				began, before := time.Now(), line.megabytes()
				var cluster api.Cluster
				for cluster.CanLose != 2 && time.Since(began) < 5*time.Minute {
					time.Sleep(2 * time.Second)
					cluster = must(w.At(0).Cluster(w.ctx))
				}
				var behind []int
				for i, group := range cluster.Groups {
					for _, seat := range group.Seats {
						if seat.State != "leader" && seat.State != "follower" {
							behind = append(behind, i)
						}
					}
				}
				t.Logf("after %v the line has carried %.0f MB", time.Since(began), line.megabytes()-before)
				if cluster.CanLose != 2 {
					t.Errorf("the node has not caught up in the groups %v", behind)
				}
			})
		})
	}
}

// behindASlowLine starts five nodes, of which the others reach the last over one slow line.
func behindASlowLine(t *testing.T, bench *virtual.Bench, regions []bootstrap.RegionSpec, megabits int64) (w *world, line *slowLine, start func(topology.NodeID)) {
	w = &world{T: t, ctx: t.Context(), bench: bench, nodes: map[topology.NodeID]*node.Node{}}
	spec := bootstrap.Spec{Regions: regions}
	for i := 1; i <= 5; i++ {
		at := fmt.Sprintf("127.0.1.%d:", i)
		spec.Nodes = append(spec.Nodes, topology.Site{Name: fmt.Sprint("n", i), Mesh: at + "1", Gateway: at + "2", API: at + "3"})
	}
	w.ok(bootstrap.InitOn(bench.Disk, spec, folder))
	line = &slowLine{bitsPerSecond: megabits * 1e6}
	start = func(id topology.NodeID) {
		name := fmt.Sprint("n", id)
		w.nodes[id] = must(bench.Start(nodedir.IdentityPath(folder, name), nodedir.DataPath(folder, name), func(c *node.Config) {
			dial := c.World.Dial
			c.World.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
				conn, err := dial(ctx, addr)
				if err == nil && addr == spec.Nodes[4].Mesh {
					conn = slowConn{conn, line}
				}
				return conn, err
			}
		}))
	}
	for id := topology.NodeID(1); id <= 5; id++ {
		start(id)
	}
	w.connect()
	w.awaitHealth()
	return w, line, start
}

// Promise 6. Four peers send the config at once, which takes the line several seconds.
func TestAnEmptiedNodeTakesALargeFleetConfigOverASlowLine(t *testing.T) {
	depth.SkipUnlessLong(t)
	virtual.OnBench(t, func(t *testing.T, bench *virtual.Bench) {
		regions := make([]bootstrap.RegionSpec, 20)
		for i := range regions {
			regions[i].Name, regions[i].Devices = fmt.Sprint("a-region-with-a-long-name-", i), 10
		}
		w, _, start := behindASlowLine(t, bench, regions, 4)
		defer w.web.CloseIdleConnections()
		sold, from := must(w.Contract(w.ctx)).Contract, time.Now().Add(2*time.Hour).Truncate(time.Hour)
		for n := range 336 {
			block := api.Block{From: from, To: from.Add(30 * time.Minute), Shares: map[string]unit.Watts{}}
			for _, r := range regions {
				block.Shares[r.Name] = unit.Watts(100_000 + n)
			}
			sold.Blocks, from = append(sold.Blocks, block), block.To
		}
		w.stop(5)
		must(w.At(0).SetContract(w.ctx, sold))
		w.ok(bench.Disk.RemoveAll(nodedir.DataPath(folder, "n5")))
		start(5)
		w.awaitHealth()
	})
}
