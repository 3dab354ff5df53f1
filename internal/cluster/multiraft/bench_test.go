//go:build unix

package multiraft

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api/topology"
	"prearm/internal/cluster/archive"
	"prearm/internal/cluster/mesh"
	"prearm/internal/sys/clock"
)

// These benchmarks run twelve groups on five nodes in one process, over real
// TLS and real files. Run them with -benchtime 1x.

const benchGroups = 12

type bench struct {
	*testing.B
	busy      int // how many groups are offered entries
	layout    topology.Topology
	authority mesh.Authority
	hosts     [topology.Voters]*Host
	stops     [topology.Voters]func()
}

// A shelver's state is the size of a full shard's. It shelves large entries.
type shelver struct{}

func (shelver) Apply(_, _ uint64, entry []byte) (Applied, error) {
	if len(entry) < 10_000 {
		return Applied{}, nil
	}
	return Applied{Deposit: entry[:len(entry)/3], Minutes: []int64{0}}, nil
}
func (shelver) NoteLoss(uint64)      {}
func (shelver) Snapshot() []byte     { return make([]byte, 5<<20) }
func (shelver) Restore([]byte) error { return nil }

func newBench(b *testing.B) *bench {
	c := &bench{B: b, busy: benchGroups}
	var err error
	c.authority, err = mesh.NewAuthority()
	check(b, err)
	var listeners []net.Listener
	for _, id := range everyone {
		l, err := mesh.ListenTCP("127.0.0.1:0")
		check(b, err)
		listeners = append(listeners, l)
		c.layout.Nodes = append(c.layout.Nodes, topology.Node{ID: id, State: topology.Active, Site: topology.Site{Mesh: l.Addr().String()}})
	}
	c.layout.Groups = slices.Repeat([]topology.Seats{topology.Seats(everyone)}, benchGroups)
	for i, l := range listeners {
		c.start(i, l, true)
	}
	c.awaitAll()
	return c
}

func (c *bench) start(i int, l net.Listener, seed bool) {
	dir, fatal := c.TempDir(), func(err error) { c.Error(err) }
	credentials, err := c.authority.Issue("bench", everyone[i])
	check(c, err)
	m, err := mesh.New(mesh.Config{Credentials: credentials, Listener: l, Dial: mesh.DialTCP, Clock: clock.System{}, Log: slog.New(slog.DiscardHandler)})
	check(c, err)
	a, err := archive.Open(vfs.Default, dir+"/history", fatal)
	check(c, err)
	h := NewHost(Config{Mesh: m, Storage: Storage{vfs.Default, dir}, Clock: clock.System{}, Fatal: fatal, Topology: func() topology.Topology { return c.layout }})
	h.HandleLeader("save", func(_ context.Context, id GroupID, entry []byte) ([]byte, error) {
		rep := h.Replica(id)
		if rep == nil {
			return nil, ErrNotLeader
		}
		_, err := rep.Propose(entry).Wait()
		return nil, err
	})
	m.SetPeers(c.layout.Nodes)
	m.Start()
	for id := range GroupID(benchGroups) {
		if seed {
			check(c, h.Storage.Seed(id))
		}
		_, err := h.Open(id, func() Machine { return shelver{} }, a.Shelf(id))
		check(c, err)
	}
	c.hosts[i], c.stops[i] = h, sync.OnceFunc(func() { m.Close(); h.Shutdown(); check(c, a.Close()) })
	c.Cleanup(c.stops[i])
}

// replace starts a stopped node on an empty disk.
func (c *bench) replace(i int) {
	l, err := mesh.ListenTCP(c.layout.Nodes[i].Mesh)
	check(c, err)
	c.start(i, l, false)
}

func (c *bench) awaitAll() {
	for _, h := range c.hosts {
		for slices.ContainsFunc(h.Status(), func(s Status) bool { return !s.CaughtUp }) {
			time.Sleep(10 * time.Millisecond)
		}
	}
}

func (c *bench) terms() (sum uint64) {
	for _, s := range c.hosts[0].Status() {
		sum += s.Term
	}
	return sum
}

func cpu() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// offer sends each busy group entries at a steady rate, through node 1.
func (c *bench) offer(size, perSecond int, span time.Duration) {
	var mu sync.Mutex
	var waits []time.Duration
	var running sync.WaitGroup
	entry, terms, used, began := bytes.Repeat([]byte{1}, size), c.terms(), cpu(), time.Now()
	total := int(span.Seconds()) * perSecond * c.busy
	for i := range total {
		due := began.Add(span * time.Duration(i) / time.Duration(total))
		time.Sleep(time.Until(due))
		running.Go(func() {
			if _, err := c.hosts[0].AskLeader(c.Context(), GroupID(i%c.busy), "save", entry); err != nil {
				c.Error(err)
			}
			mu.Lock()
			defer mu.Unlock()
			waits = append(waits, time.Since(due))
		})
	}
	time.Sleep(time.Until(began.Add(span)))
	running.Wait()
	c.ReportMetric(float64(cpu()-used)/float64(time.Since(began)), "cores")
	c.ReportMetric(float64(c.terms()-terms), "elections")
	c.report(waits)
}

func (c *bench) report(waits []time.Duration) {
	slices.Sort(waits)
	for _, p := range []int{50, 99, 100} {
		if len(waits) > 0 {
			c.ReportMetric(waits[min(len(waits)*p/100, len(waits)-1)].Seconds()*1000, fmt.Sprintf("ms-p%d", p))
		}
	}
}

func BenchmarkIdle(b *testing.B)  { newBench(b).offer(0, 0, 5*time.Second) }
func BenchmarkCalm(b *testing.B)  { newBench(b).offer(5000, 8, 5*time.Second) }
func BenchmarkStorm(b *testing.B) { newBench(b).offer(30_000, 200, time.Second) }
func BenchmarkBulk(b *testing.B)  { newBench(b).offer(300_000, 20, time.Second) }

func BenchmarkOneHotGroup(b *testing.B) {
	c := newBench(b)
	c.busy = 1
	c.offer(300_000, 200, 2*time.Second)
}

// BenchmarkStarved counts elections while busy goroutines outnumber cores four to one.
func BenchmarkStarved(b *testing.B) {
	c := newBench(b)
	end := time.Now().Add(3 * time.Second)
	for range 4 * runtime.GOMAXPROCS(0) {
		go func() {
			for time.Now().Before(end) {
			}
		}()
	}
	c.offer(5000, 8, 4*time.Second)
}

// BenchmarkKill times the first commit in every group after a node is killed.
func BenchmarkKill(b *testing.B) {
	c := newBench(b)
	var waits []time.Duration
	for range 10 {
		victim, _ := c.hosts[0].Leader(0)
		via, began := c.hosts[victim%topology.Voters], time.Now()
		go c.stops[victim-1]()
		for id := range GroupID(benchGroups) {
			for leader, _ := via.Leader(id); leader == victim; leader, _ = via.Leader(id) {
				time.Sleep(time.Millisecond)
			}
			_, err := via.AskLeader(b.Context(), id, "save", []byte("x"))
			check(b, err)
		}
		waits = append(waits, time.Since(began))
		c.stops[victim-1]()
		c.replace(int(victim - 1))
		c.awaitAll()
	}
	c.report(waits)
}

// BenchmarkStormWhileRefilling has a wiped node fetch 500 MB of history.
func BenchmarkStormWhileRefilling(b *testing.B) {
	c := newBench(b)
	c.offer(1_000_000, 5, 25*time.Second)
	c.offer(100, 300, 4*time.Second) // past the entries kept for followers
	for id := range GroupID(benchGroups) {
		_, err := c.hosts[0].AskLeader(b.Context(), id, methodBackupState, nil) // cuts the log
		check(b, err)
	}
	c.stops[4]()
	c.replace(4)
	began := time.Now()
	time.Sleep(quietStartDelay + 3*probeInterval)
	c.offer(30_000, 200, time.Second)
	c.awaitAll()
	b.ReportMetric(time.Since(began).Seconds(), "s-to-refill")
}
