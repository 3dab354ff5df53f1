package shardserver

import (
	"errors"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"prearm/api/topology"
	"prearm/internal/cluster/archive"
	"prearm/internal/cluster/mesh/meshtest"
	"prearm/internal/cluster/multiraft"
	"prearm/internal/core/directive"
	"prearm/internal/core/format"
	"prearm/internal/core/shard"
	"prearm/internal/core/storm"
)

const theShard shard.ID = 1

// A cluster is one shard on five nodes, in virtual time. Nothing takes any time but a log's sync.
type cluster struct {
	t       *testing.T
	nodes   []*Server
	gateway *Server
	sync    atomic.Int64
	// starved makes each reading of a server's clock take a second.
	starved atomic.Bool
	net     *meshtest.Network
	slacks  *sync.Map
	// stamped is called once, between an entry's stamp and its proposal.
	stamped atomic.Pointer[func()]
}

// startCluster opens the shard, and waits for its leader.
func startCluster(t *testing.T) *cluster {
	c, meshes := &cluster{t: t}, meshtest.NewCluster(t, topology.Voters)
	c.net, c.slacks = meshes.Net, &meshes.Slacks
	layout := topology.Topology{Nodes: meshes.Nodes, Groups: make([]topology.Seats, theShard+1)}
	layout.Groups[theShard] = topology.Seats{1, 2, 3, 4, 5}
	layout.Regions = []topology.Region{{Name: "north", Shards: []shard.ID{theShard}}}
	for _, node := range meshes.Nodes {
		c.gateway = c.startNode(meshes, node.ID, func() topology.Topology { return layout })
		c.nodes = append(c.nodes, c.gateway)
	}
	time.Sleep(10 * time.Second) // for the census and an election
	return c
}

func (c *cluster) startNode(meshes *meshtest.Cluster, id topology.NodeID, layout func() topology.Topology) *Server {
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".wal") {
			time.Sleep(time.Duration(c.sync.Load()))
		}
		return nil
	}))
	fatal := func(err error) { c.t.Error(err) }
	storage := multiraft.Storage{FS: disk, Dir: "raft"}
	c.must(storage.Seed(topology.GroupID(theShard)))
	history, err := archive.Open(disk, "history", fatal)
	c.must(err)
	mesh, clock := meshes.Mesh(id), meshes.Clock(id)
	host := multiraft.NewHost(multiraft.Config{Mesh: mesh, Storage: storage, Clock: clock, Topology: layout, Log: slog.New(slog.DiscardHandler), Fatal: fatal})
	k := New(Config{
		Mesh: mesh, Host: host, Archive: history, Clock: &starvedClock{Clock: clock, starved: &c.starved}, Topology: layout, Keys: keysOf(id), Disk: vfs.NewMem(),
		Assignment: func(shard.ID, func(shard.ID) (shard.Summary, bool)) directive.Assignment {
			return directive.Assignment{}
		},
		Build: format.Shipped, Format: c.format,
	})
	c.t.Cleanup(func() {
		k.Close()
		host.Shutdown()
		c.must(history.Close())
	})
	c.must(k.Open(theShard))
	return k
}

func (c *cluster) format() *format.Format {
	if f := c.stamped.Swap(nil); f != nil {
		(*f)()
	}
	return format.Shipped.Newest()
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// checkIn passes a batch on as a gateway does.
func (c *cluster) checkIn(batch shard.Batch) (answers shard.Answers) {
	c.gateway.CheckIn(c.t.Context(), []shard.Parcel{{Shard: theShard, Batch: batch}}, func(done []shard.Parcel) { answers = done[0].Answers })
	if len(answers) == 0 {
		c.t.Error("the shard did not answer")
	}
	return answers
}

// ask sends a batch, and returns how long its answer took.
func (c *cluster) ask() time.Duration {
	began := time.Now()
	c.checkIn(shard.Batch{}.Append(1, nil))
	return time.Since(began)
}

func TestEntriesKeepTheirDistance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		c.ask()
		for range 5 {
			if got, want := c.ask(), storm.CommitDelay(0)+storm.GatherWait; got != want {
				t.Errorf("entries were %v apart; want %v", got, want)
			}
		}
	})
}

func TestAGatewayJustAnsweredCatchesTheNextSlowCommit(t *testing.T) {
	for commit, wait := range map[time.Duration]time.Duration{400 * time.Millisecond: 50 * time.Millisecond, 2 * time.Second: shard.CommitInterval} {
		synctest.Test(t, func(t *testing.T) {
			const turnaround = 20 * time.Millisecond
			c := startCluster(t)
			c.ask()
			c.sync.Store(int64(commit))
			var other sync.WaitGroup
			other.Go(func() {
				time.Sleep(commit / 2)
				c.ask() // which is ready as soon as the first commit ends
			})
			c.ask()
			time.Sleep(turnaround)
			if got, want := c.ask(), wait-turnaround+storm.GatherWait+commit; got != want {
				t.Errorf("with commits of %v, its next batch took %v; want %v", commit, got, want)
			}
			other.Wait()
			c.sync.Store(0)
		})
	}
}

func TestAnEntryIsBounded(t *testing.T) {
	const size = 128 << 10
	s, j := proposer{jobs: make(chan *job, maxJobs)}, &job{batch: make(shard.Batch, size)}
	for range maxJobs {
		s.jobs <- j
	}
	if got := size * len(s.collect([]*job{j})); got != storm.MaxEntry {
		t.Errorf("an entry took %d bytes; want %d", got, storm.MaxEntry)
	}
}

func TestReadersCannotCrowdOutCheckIns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		c.sync.Store(int64(100 * time.Millisecond))
		var readers sync.WaitGroup
		var failed atomic.Int64
		for i := range 4 * maxJobs {
			readers.Go(func() {
				time.Sleep(time.Duration(i) * 50 * time.Microsecond)
				if _, err := c.gateway.Members(t.Context(), theShard, 0, 1); err != nil {
					failed.Add(1)
				}
			})
		}
		time.Sleep(60 * time.Millisecond)
		c.ask()
		readers.Wait()
		c.sync.Store(0)
		if failed.Load() > 0 {
			t.Errorf("%d readers were turned away", failed.Load())
		}
	})
}

// A reader that shared an entry already in flight could be answered by a leader that had since been deposed.
func TestAReaderWaitsForACommitThatBeginsAfterItsCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const commit = 200 * time.Millisecond
		c := startCluster(t)
		c.sync.Store(int64(commit))
		var readers sync.WaitGroup
		for i := range 40 {
			readers.Go(func() {
				time.Sleep(time.Duration(i) * commit / 10)
				began := time.Now()
				if _, err := c.gateway.Members(t.Context(), theShard, 0, 1); err != nil || time.Since(began) < commit {
					t.Errorf("a reader was answered after %v, with error %v", time.Since(began), err)
				}
			})
		}
		readers.Wait()
		c.sync.Store(0)
	})
}

func TestAnEntryFailsIfItsLeaderIsElectedAgainBeforeItIsProposed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		p := c.leader()
		first, _ := p.group.Leading()
		c.stamped.Store(new(func() {
			self := p.server.cfg.Mesh.Self()
			for from := range topology.NodeID(topology.Voters + 1) { // so that no other can win
				for to := range topology.NodeID(topology.Voters + 1) {
					if from != self && to != self {
						c.net.Cut(from, to)
					}
				}
			}
			c.net.Pause(self)
			time.Sleep(10 * time.Second)
			c.net.Resume(self)
			time.Sleep(20 * time.Second)
			if term, _ := p.group.Leading(); term <= first {
				t.Error("it was not elected again")
			}
		}))
		if _, err := p.barrier(t.Context()); !errors.Is(err, multiraft.ErrNotLeader) {
			t.Errorf("the entry gave %v", err)
		}
		c.ask()
	})
}
