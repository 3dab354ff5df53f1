package virtual

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"prearm/api/topology"
	"prearm/internal/core/format"
	"prearm/internal/node"
	"prearm/internal/node/nodedir"
	"prearm/internal/sim/next"
	"prearm/internal/sim/uplink"
	"prearm/internal/sim/witness"
	"prearm/internal/sys/clock"
	"prearm/internal/sys/udp"
	"prearm/protocol/unit"
)

// A machine is one node's disk, clock and cables. It is a fault.Node.
type machine struct {
	*cluster
	id        topology.NodeID
	name      string
	identity  nodedir.Identity
	random    *rand.Rand
	link      *uplink.Link
	processor processor
	tenancy   *tenancy     // nil unless it is rented
	build     format.Build // nil until it is upgraded
	bind      string       // empty until it is given another address

	disk   *vfs.MemFS
	memory *vfs.MemFS // outlasts the process, but not the boot
	booted boot
	copies map[int]*vfs.MemFS
	ahead  atomic.Int64         // of the wall clock
	life   *life                // nil while it is down
	drag   atomic.Pointer[drag] // nil if syncs take no time
	bug    atomic.Pointer[bug]  // nil if none is planted
	// allSlow says that the drag also holds up the fleet config and the secrets, and not only the groups' files.
	allSlow atomic.Bool
	// doomed says that it ought to stop itself.
	doomed atomic.Bool

	// The cluster's mutex guards these.
	stops   []string
	syncLog bytes.Buffer // of all its lives
}

// A boot is one run of a machine, and of its monotonic clock.
type boot struct {
	born time.Time
	rate float64
}

// A life is one run of the node's process. Goroutines cannot be killed, so
// death takes a copy of the disk and cuts every cable in one step. Nothing that
// the process does afterwards can be seen.
type life struct {
	*machine
	node   *node.Node
	disk   *vfs.MemFS
	memory *vfs.MemFS
	boot

	// fuse, if positive, counts the syncs until the one that the process dies in.
	fuse atomic.Int32
	full atomic.Bool // its disk takes no more
	dead chan struct{}

	mu     sync.Mutex
	cables []interface{ Close() error }
	left   *vfs.MemFS    // the disk as of its death
	awake  chan struct{} // nil unless it is paused
}

func (m *machine) Start() (err error) {
	fresh := boot{born: time.Now(), rate: 1 + (2*m.random.Float64()-1)*400e-6}
	if m.booted.born.IsZero() || m.death.silent { // a silent death is a loss of power
		m.booted, m.memory = fresh, vfs.NewCrashableMem()
	}
	l := &life{machine: m, disk: m.disk, memory: m.memory, boot: m.booted, dead: make(chan struct{})}
	m.tcp.Resume(m.id)
	disk := witness.Watch(errorfs.Wrap(l.disk, errorfs.InjectorFunc(l.burn)), syncLog{l})
	world := node.World{Clock: l, Boot: fmt.Append(nil, l.born.UnixNano()), FS: disk, Listen: l.listen, Dial: l.dial, ListenUDP: l.listenUDP, Nap: l.nap}
	world.Memory = func() (vfs.FS, string, error) { return l.memory, "", nil }
	if m.traffic != nil {
		world = m.countTraffic(world)
	}
	if m.crowded {
		world.SpareCores = func() float64 { return 0.05 }
	}
	if m.tenancy != nil {
		world = m.tenancy.wrap(world, m.site().Mesh)
	} else if m.limited {
		world = m.link.Wrap(world, m.site().Mesh)
	}
	if m.starved {
		world = m.processor.wrap(world, m.site().Mesh)
	}
	l.node, err = node.Start(node.Config{
		Identity: m.identity, Data: nodedir.DataPath(folder, m.name), World: world, Bind: m.bind,
		Build: m.build, Log: m.logger(), SnapshotEvery: m.snapshotEvery(), Intercept: m.intercept,
	})
	if err != nil {
		return err
	}
	m.life = l
	m.lives.Go(func() {
		select {
		case <-l.dead:
		case <-l.node.Failed():
			if l.alive() && !m.doomed.Load() {
				m.stopped(l.node.Err())
			}
		}
		l.node.Close()
	})
	return nil
}

func (m *machine) site() topology.Site { return site(int(m.id) - 1) }

// snapshotEvery lets one machine of a recording keep its whole log, so that all of it can be replayed.
func (m *machine) snapshotEvery() uint64 {
	if m.recording && m.id == 1 {
		return 0 // as shipped
	}
	return snapshotEvery
}

func (m *machine) stopped(why error) {
	m.mishap(fmt.Errorf("%s stopped itself: %w", m.name, why))
	m.mu.Lock()
	defer m.mu.Unlock()
	m.stops = append(m.stops, why.Error())
}

// A syncLog drops the syncs that follow a death, which reach no disk.
type syncLog struct{ *life }

func (s syncLog) Write(block []byte) (int, error) {
	if !s.alive() {
		return len(block), nil
	}
	s.cluster.mu.Lock()
	defer s.cluster.mu.Unlock()
	return s.syncLog.Write(block)
}

// Kill strikes just before one of the next few syncs. Writes take no virtual
// time, so at any other moment little would be unsynced.
func (m *machine) Kill() {
	l := m.life
	if l == nil {
		return
	}
	l.fuse.Store(1 + m.random.Int32N(3))
	select {
	case <-l.dead:
		m.torn.Add(1)
	case <-time.After(40 * time.Millisecond):
		l.die(l.death)
	}
	m.disk, m.life = l.left, nil
}

func (m *machine) Upgrade() error {
	m.stop()
	m.build = next.Build
	return nil
}

// stop ends the process cleanly. As with a real one, it is woken first.
func (m *machine) stop() {
	l := m.life
	if l == nil {
		return
	}
	m.Resume()
	l.node.Leave()
	l.die(crash)
	m.disk = l.left
	m.life = nil
}

func (l *life) burn(op errorfs.Op) error {
	if l.full.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose {
		return syscall.ENOSPC
	}
	if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
		if l.fuse.Load() > 0 && l.fuse.Add(-1) == 0 {
			l.die(l.death)
		}
		l.linger(op.Path)
	}
	if op.Kind == errorfs.OpRename && strings.Contains(op.Path, "snapshot") {
		l.snapshots.Add(1)
	}
	return nil
}

func (l *life) die(how death) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.left != nil {
		return
	}
	if how.silent {
		l.tcp.Pause(l.id) // a machine without power does not hang up
	} else {
		l.tcp.Resume(l.id)
	}
	for _, cable := range l.cables {
		_ = cable.Close() // most have been closed already
	}
	l.left = l.image(l.disk, how.unsyncedKept)
	l.machine.memory = l.image(l.memory, 100)
	l.wake()
	close(l.dead)
}

func (m *machine) image(disk *vfs.MemFS, unsyncedKept int) *vfs.MemFS {
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedKept, RNG: rand.New(rand.NewPCG(m.seed, uint64(time.Now().UnixNano())))})
}

func (l *life) alive() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.left == nil
}

// Pause holds up all that the node sends and receives. Its timers run on, as no
// goroutine can be frozen: only real processes are tested with those stopped too.
func (m *machine) Pause() {
	m.tcp.Pause(m.id)
	m.life.mu.Lock()
	defer m.life.mu.Unlock()
	m.life.awake = make(chan struct{})
}

func (m *machine) Resume() {
	m.tcp.Resume(m.id)
	m.life.mu.Lock()
	defer m.life.mu.Unlock()
	m.life.wake()
}

func (l *life) wake() {
	if l.awake != nil {
		close(l.awake)
		l.awake = nil
	}
}

func (l *life) running() {
	l.mu.Lock()
	awake := l.awake
	l.mu.Unlock()
	if awake != nil {
		<-awake
	}
}

// nap sleeps, and then waits until the process runs again. It reports whether it had to.
func (l *life) nap(ctx context.Context, d time.Duration) bool {
	clock.Sleep(ctx, d)
	due := time.Now()
	l.running()
	return time.Since(due) > 0 || l.tenancy != nil && rand.Float64() < l.tenancy.taken()
}

func (m *machine) SetClock(ahead time.Duration) error {
	m.ahead.Store(int64(ahead))
	return nil
}

func (m *machine) CopyDisk(label int) error {
	m.copies[label] = m.image(m.disk, 100)
	return nil
}

func (m *machine) RestoreDisk(label int) error {
	m.disk = m.copies[label]
	return nil
}

func (m *machine) WipeDisk() error {
	m.disk = vfs.NewCrashableMem()
	return nil
}

// Now starts again at every boot, and each machine's is far from the others'.
func (l *life) Now() unit.Instant {
	return unit.Instant(float64(time.Since(l.born)) * l.rate).Add(time.Duration(l.id) * time.Hour)
}

func (l *life) Wall() time.Time { return time.Now().Add(time.Duration(l.ahead.Load())) }

// plug keeps a cable for death to cut.
func plug[T interface{ Close() error }](l *life, cable T, err error) (T, error) {
	if err != nil {
		return cable, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.left != nil {
		var none T
		return none, errors.Join(net.ErrClosed, cable.Close())
	}
	l.cables = append(l.cables, cable)
	return cable, nil
}

func (l *life) dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := l.tcp.Host(l.id).Dial(ctx, addr)
	return plug(l, conn, err)
}

func (l *life) listen(addr string) (net.Listener, error) {
	inner, err := l.tcp.Host(l.id).Listen(addr)
	return plug[net.Listener](l, listener{inner, l}, err)
}

func (l *life) listenUDP(addr string) (udp.Conn, error) {
	return plug[udp.Conn](l, l.udp.listen(netip.MustParseAddrPort(addr), l.running), nil)
}

type listener struct {
	net.Listener
	life *life
}

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return plug(l.life, conn, err)
}
