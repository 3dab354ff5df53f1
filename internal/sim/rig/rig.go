// Package rig is a cluster of real node processes on this machine, with the
// handles that faults need: signals, folders and proxies.
package rig

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api"
	"prearm/api/client"
	"prearm/api/topology"
	"prearm/internal/node/bootstrap"
	"prearm/internal/node/nodedir"
	"prearm/internal/sim/link"
	"prearm/internal/sim/proc"
	"prearm/internal/sim/scenario"
)

// A Config says what to build, and where.
type Config struct {
	Scenario *scenario.Scenario
	// Program is the prearm binary.
	Program string
	// Dir gets the cluster's folders, and Logs a file for each node.
	Dir, Logs string
	// Cores, unless nil, has each node's own cores.
	Cores [][]int
	// Profiling gives each node a listener for profiles.
	Profiling bool
	// Witness has each node's syncs recorded: see package witness.
	Witness bool
}

// A Cluster is nodes that are numbered from 0, as in a scenario.
type Cluster struct {
	Nodes   []*Node
	Profile client.Profile
	// ProfilePath is the file that holds Profile.
	ProfilePath string
	// Empowered is Profile with the authority's powers too.
	Empowered client.Profile
	Ports     proc.Ports

	cfg       Config
	authority bootstrap.Authority
	gates     [][]link.Gate // by sender and receiver
	links     sync.WaitGroup
	stopLinks context.CancelFunc
}

// Spec returns what bootstrap.Init needs to create the scenario's cluster at the sites, which it puts
// in the scenario's zones.
func Spec(s *scenario.Scenario, sites []topology.Site) bootstrap.Spec {
	sites = slices.Clone(sites)
	if s.Cluster.Zones > 1 {
		for i := range sites {
			sites[i].Zone = ZoneName(s.Cluster.Zone(i))
		}
	}
	spec := bootstrap.Spec{
		Nodes:     sites,
		ShardSize: s.Cluster.ShardSize,
		Envelope:  bootstrap.EnvelopeSpec{Lease: s.Contract.LongestLease, Products: s.Products()},
		Contract:  bootstrap.ContractSpec{Product: s.Contract.Product, Lease: s.Contract.Lease, Sustain: s.Contract.Sustain, Cover: &s.Contract.Cover},
	}
	spec.Envelope.SlowRestore = &s.Contract.SlowRestore
	for _, r := range s.Regions {
		switch {
		case len(s.Growth) == 0:
			spec.Regions = append(spec.Regions, bootstrap.RegionSpec{Name: r.Name, Devices: r.Devices, MW: r.MW, Product: r.Product, Group: r.Group})
		case r.Devices > 0: // a fleet that grows states no size
			spec.Regions = append(spec.Regions, bootstrap.RegionSpec{Name: r.Name, MW: r.MW, Product: r.Product, Group: r.Group})
		}
	}
	return spec
}

// NodeName returns the name of a scenario's n-th node.
func NodeName(n int) string { return fmt.Sprintf("node-%d", n) }

// ZoneName returns the name of a scenario's n-th zone.
func ZoneName(n int) string { return fmt.Sprintf("zone-%d", n) }

// New creates a cluster, and starts none of its nodes.
func New(cfg Config) (*Cluster, error) {
	ctx, cancel := context.WithCancel(context.Background())
	c := &Cluster{ProfilePath: bootstrap.ProfilePath(cfg.Dir), cfg: cfg, stopLinks: cancel}
	if err := c.found(ctx, cfg); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) found(ctx context.Context, cfg Config) (err error) {
	sites := make([]topology.Site, cfg.Scenario.NodesBy(len(cfg.Scenario.Growth)))
	for i := range sites {
		name := NodeName(i)
		n := &Node{name: name, data: nodedir.DataPath(cfg.Dir, name), offsetFile: filepath.Join(cfg.Dir, name+".clock")}
		sites[i].Name = name
		for _, addr := range []*string{&sites[i].Mesh, &sites[i].Gateway, &sites[i].API, &n.Pprof} {
			if *addr, err = c.Ports.Next(); err != nil {
				return err
			}
		}
		n.Site = sites[i]
		n.command = proc.Command{
			Path: cfg.Program, Log: filepath.Join(cfg.Logs, name+".log"),
			Args: []string{"node", "--identity", nodedir.IdentityPath(cfg.Dir, name), "--data", n.data},
		}
		if cfg.Cores != nil {
			n.command.Cores = cfg.Cores[i]
		}
		if cfg.Profiling {
			n.command.Args = append(n.command.Args, "--pprof", n.Pprof)
		}
		if cfg.Witness {
			n.command.Args = append(n.command.Args, "--sync-logs", n.SyncLogs())
		}
		if cfg.Scenario.Uses(scenario.Clock) {
			n.command.Args = append(n.command.Args, "--wall-offset-file", n.offsetFile)
		}
		c.Nodes = append(c.Nodes, n)
	}
	if err := bootstrap.Init(Spec(cfg.Scenario, sites[:cfg.Scenario.Cluster.Nodes]), cfg.Dir); err != nil {
		return err
	}
	if err := c.limitPackets(cfg); err != nil {
		return err
	}
	if c.Profile, err = client.LoadProfile(c.ProfilePath); err != nil {
		return err
	}
	c.authority, err = bootstrap.LoadAuthority(vfs.Default, bootstrap.AuthorityPath(cfg.Dir))
	if err != nil {
		return err
	}
	if c.Empowered, err = c.authority.Empower(c.Profile); err != nil {
		return err
	}
	// Proxies add latency, so only a run that needs them has them.
	if cfg.Scenario.Uses(scenario.Isolate) || cfg.Scenario.Cluster.ZoneRTT > 0 {
		return c.startProxies(ctx, sites, cfg.Scenario.Cluster)
	}
	return nil
}

// limitPackets has each node run behind a link of package uplink, if the scenario needs that.
func (c *Cluster) limitPackets(cfg Config) (err error) {
	if !cfg.Scenario.LimitsPackets() {
		return nil
	}
	for i, n := range c.Nodes {
		n.rateFile = filepath.Join(cfg.Dir, n.name+".rate")
		n.command.Args = append([]string{"sim", "limited-node", "--rate-file", n.rateFile}, n.command.Args[1:]...)
		err = errors.Join(err, c.SetRate(i, cfg.Scenario.Cluster.Rate(i)))
	}
	return err
}

// SetRate sets the packets a second that a node's link carries. The scenario must limit packets.
func (c *Cluster) SetRate(node, packetsPerS int) error {
	return replaceFile(c.Nodes[node].rateFile, strconv.Itoa(packetsPerS))
}

// startProxies routes each node's calls to each other node through a proxy of their own.
func (c *Cluster) startProxies(ctx context.Context, sites []topology.Site, layout scenario.Cluster) error {
	for from := range sites {
		c.gates = append(c.gates, make([]link.Gate, len(sites)))
		for to := range sites {
			c.gates[from][to].Delay = layout.Delay(from, to)
		}
	}
	for from, n := range c.Nodes {
		for to, site := range sites {
			if from == to {
				continue
			}
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				return err
			}
			c.links.Go(func() { link.Serve(ctx, listener, site.Mesh, &c.gates[from][to], &c.gates[to][from]) })
			n.command.Args = append(n.command.Args, "--route", site.Name+"="+listener.Addr().String())
		}
	}
	return nil
}

// Sever sets whether what one node sends to another is lost. The scenario must have an isolate fault.
func (c *Cluster) Sever(from, to int, lost bool) { c.gates[from][to].Shut(lost) }

// First returns the nodes that the cluster is founded with.
func (c *Cluster) First() []*Node { return c.Nodes[:c.cfg.Scenario.Cluster.Nodes] }

// Add admits one of the other nodes, and starts it. The client must have the authority's powers.
func (c *Cluster) Add(ctx context.Context, operator *client.Client, node int) error {
	newcomer := api.JoinRequest{Site: c.Nodes[node].Site}
	if layout := c.cfg.Scenario.Cluster; layout.Zones > 1 {
		newcomer.Zone = ZoneName(layout.Zone(node))
	}
	if _, err := c.authority.Admit(ctx, operator, newcomer, vfs.Default, c.cfg.Dir); err != nil {
		return err
	}
	return c.Nodes[node].Start()
}

// Start starts the first nodes and waits for formed, but not if a node ends first.
func (c *Cluster) Start(ctx context.Context, formed func(ctx context.Context, timeout time.Duration) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	for _, n := range c.First() {
		if err := n.Start(); err != nil {
			return err
		}
		go func(first *proc.Process) {
			select {
			case <-first.Done():
				cancel(errors.New("a node would not start"))
			case <-ctx.Done():
			}
		}(n.lives[0])
	}
	return formed(ctx, 2*time.Minute)
}

// Close stops whatever still runs. It returns an error if any node ever exited by itself, or did not
// stop cleanly now.
func (c *Cluster) Close() error {
	errs := make([]error, len(c.Nodes))
	var all sync.WaitGroup
	for i, n := range c.Nodes {
		n.crowd.stopLoops()
		all.Go(func() { errs[i] = n.stop() })
	}
	all.Wait()
	c.stopLinks()
	c.links.Wait()
	c.Ports.Close()
	return errors.Join(errs...)
}
