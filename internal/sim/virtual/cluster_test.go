package virtual

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api/client"
	"prearm/api/topology"
	"prearm/internal/cluster/mesh/meshtest"
	"prearm/internal/core/format"
	"prearm/internal/node/bootstrap"
	"prearm/internal/node/nodedir"
	"prearm/internal/sim/history"
	"prearm/internal/sim/next"
	"prearm/internal/sim/rig"
	"prearm/internal/sim/scenario"
	"prearm/internal/sim/uplink"
	"prearm/internal/sim/witness"
)

const (
	folder = "/cluster"
	// snapshotEvery is so few entries that a node which was away for some
	// seconds needs a snapshot, and the history that goes with it.
	snapshotEvery = 64
)

// A death is what becomes of a killed node's machine.
type death struct {
	silent       bool // its connections are not closed
	unsyncedKept int  // the percentage of unsynced blocks and names that survive
}

var (
	crash     = death{silent: false, unsyncedKept: 100}
	powerLoss = death{silent: true, unsyncedKept: 0}
	tornWrite = death{silent: true, unsyncedKept: 50}
)

// A cluster is shipped nodes, on a network and disks in memory.
type cluster struct {
	seed      uint64
	death     death
	chatter   io.Writer
	tcp       *meshtest.Network
	udp       datagrams
	machines  []*machine
	client    *client.Client
	authority bootstrap.Authority
	// robbed says that a thief has lied to homes, and in their names.
	robbed bool
	// profile has the first token, and not the authority.
	profile client.Profile
	// afterwards add to the history what only the operator knows.
	afterwards []func(history.Folder) error
	// excuses has, by the name of a check, why this run may break it.
	excuses map[string]string

	// newcomers is the build of the nodes that join: the next, if the scenario upgrades the rest.
	newcomers format.Build
	// recording says that the disks are to be kept: see format_test.go.
	recording bool
	// limited says that each machine is behind a link of package uplink.
	limited bool
	// starved says that one is also starved, so that each has a [processor].
	starved bool
	// crowded says that each node finds so little of a core spare that a small storm crowds it.
	crowded bool
	// congested says that elections are counted.
	congested bool
	elections atomic.Int64
	traffic   *traffic // nil unless it is counted

	layout          scenario.Cluster
	lives           sync.WaitGroup
	snapshots, torn atomic.Int64
	// bugged says that a test has planted a bug, so that seats may halt or differ.
	bugged atomic.Bool

	mu      sync.Mutex
	mishaps error
}

func newCluster(s *scenario.Scenario, zoneOf func(node int) string, how death, chatter io.Writer) (*cluster, error) {
	c := &cluster{seed: s.Seed, death: how, layout: s.Cluster, chatter: chatter, tcp: meshtest.NewNetwork()}
	delay := time.Duration(1+s.Seed%8) * 500 * time.Microsecond
	c.tcp.SetDelay(delay)
	c.udp.delays = map[[2]netip.AddrPort]time.Duration{}
	if s.Uses(scenario.Upgrade) {
		c.newcomers = next.Build
	}
	c.recording = s.Name == "recorded"
	c.limited, c.crowded = s.LimitsPackets(), isCrowded(s)
	c.starved = c.limited && s.Uses(scenario.Starve)
	c.congested = strings.HasPrefix(s.Name, congested)
	if strings.HasSuffix(s.Name, counted) {
		c.traffic = &traffic{counts: map[string]int{}}
	}
	sites := make([]topology.Site, s.Cluster.Nodes)
	for i := range sites {
		sites[i] = site(i)
		sites[i].Zone = zoneOf(i)
	}
	disk := vfs.NewCrashableMem()
	if err := bootstrap.InitOn(disk, rig.Spec(s, sites), folder); err != nil {
		return nil, err
	}
	for i := range sites {
		m, err := c.newMachine(i, disk)
		if err != nil {
			return nil, err
		}
		if strings.HasPrefix(s.Name, rented) {
			m.tenancy = newTenancy(s.Seed<<8+uint64(i), s.Cluster.Rate(i))
		}
		c.machines = append(c.machines, m)
		for other := range sites {
			c.tcp.SetDistance(m.id, topology.NodeID(other+1), s.Cluster.Delay(i, other))
			c.udp.delays[[2]netip.AddrPort{netip.MustParseAddrPort(sites[i].Mesh), netip.MustParseAddrPort(sites[other].Mesh)}] = delay + s.Cluster.Delay(i, other)
		}
	}
	var err error
	c.authority, err = bootstrap.LoadAuthority(disk, bootstrap.AuthorityPath(folder))
	return c, errors.Join(err, c.connect(disk))
}

func site(i int) topology.Site {
	at := func(port int) string { return fmt.Sprintf("127.0.1.%d:%d", i+1, port) }
	return topology.Site{Name: rig.NodeName(i), Mesh: at(1), Gateway: at(2), API: at(3)}
}

// newMachine returns the i-th machine, with a copy of the disk that has its folder.
func (c *cluster) newMachine(i int, disk *vfs.MemFS) (m *machine, err error) {
	m = &machine{cluster: c, id: topology.NodeID(i + 1), name: site(i).Name, copies: map[int]*vfs.MemFS{}}
	m.random, m.disk = rand.New(rand.NewPCG(c.seed, uint64(i))), m.image(disk, 0)
	m.link, m.processor.packets = uplink.NewVirtual(), uplink.NewVirtual()
	m.link.SetRate(c.layout.Rate(i))
	m.identity, err = nodedir.LoadIdentity(m.disk, nodedir.IdentityPath(folder, m.name))
	return m, err
}

func (c *cluster) connect(disk vfs.FS) error {
	file, err := disk.Open(bootstrap.ProfilePath(folder))
	if err != nil {
		return err
	}
	defer file.Close()
	if err := json.NewDecoder(file).Decode(&c.profile); err != nil {
		return err
	}
	empowered, err := c.authority.Empower(c.profile)
	if err != nil {
		return err
	}
	c.client, err = c.dial(empowered)
	return err
}

func (c *cluster) dialPlainly(profile client.Profile) (*client.Client, error) {
	return client.NewWithDialer(profile, func(ctx context.Context, _, addr string) (net.Conn, error) {
		return dialFromOutside(ctx, c.tcp, addr)
	})
}

func (c *cluster) dial(profile client.Profile) (*client.Client, error) {
	dialled, err := c.dialPlainly(profile)
	if err != nil {
		return nil, err
	}
	return dialled.Overselling(), nil // a schedule's sales are made when they are due, whatever the homes offer just then
}

func (c *cluster) logger() *slog.Logger {
	if c.chatter == io.Discard {
		return slog.New(alarm{c})
	}
	return slog.New(slog.NewMultiHandler(alarm{c}, slog.NewTextHandler(c.chatter, nil)))
}

func (c *cluster) mishap(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.mishaps = errors.Join(c.mishaps, err)
}

func (c *cluster) sever(from, to int, lost bool) {
	if lost {
		c.tcp.Cut(c.machines[from].id, c.machines[to].id)
	} else {
		c.tcp.Mend(c.machines[from].id, c.machines[to].id)
	}
}

func (c *cluster) setRate(machine, packetsPerS int) error {
	c.machines[machine].link.SetRate(packetsPerS)
	return nil
}

// blackout cuts every machine's power at once, so that only what was synced
// is left for the checker to find.
func (c *cluster) blackout() {
	for _, m := range c.machines {
		if l := m.life; l != nil {
			l.die(powerLoss)
			m.disk, m.life = l.left, nil
		}
	}
	c.tcp.Heal()
	c.lives.Wait()
	c.client.Close()
}

func (c *cluster) recordDisks(into history.Folder) (errs error) {
	for i, m := range c.machines {
		syncs, err := witness.Read(&m.syncLog)
		errs = errors.Join(errs, err, history.WriteSyncs(into, i, syncs), witness.RecordDisk(into, i, m.disk, nodedir.DataPath(folder, m.name)))
	}
	return errs
}

// nodes returns what the history says of each machine.
func (c *cluster) nodes() (nodes []history.Node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, m := range c.machines {
		nodes = append(nodes, history.Node{Stops: m.stops})
	}
	return nodes
}
