package node

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"slices"
	"time"

	"prearm/api/topology"
	"prearm/internal/cluster/mesh"
	"prearm/internal/core/fleet"
)

const methodFleetConfig = "node.config"

// A savedFleetConfig has a checksum because a damaged fleet config that looked newer
// would keep this node from taking the true one.
type savedFleetConfig struct {
	Sum         uint32          `json:"crc32"`
	FleetConfig json.RawMessage `json:"config"`
}

func (f *folder) saveFleetConfig(c *fleet.Config) error {
	text, err := json.Marshal(c)
	if err != nil {
		return err
	}
	return writeJSON(f.disk, f.path(fleetConfigFile), savedFleetConfig{crc32.ChecksumIEEE(text), text})
}

// loadFleetConfig returns nil if the folder has none.
func (f *folder) loadFleetConfig() (*fleet.Config, error) {
	var saved savedFleetConfig
	if err := readJSON(f.disk, f.path(fleetConfigFile), &saved); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var text bytes.Buffer
	if json.Compact(&text, saved.FleetConfig) != nil || crc32.ChecksumIEEE(text.Bytes()) != saved.Sum {
		return nil, fmt.Errorf("%s fails its checksum", f.path(fleetConfigFile))
	}
	c := new(fleet.Config)
	return c, json.Unmarshal(saved.FleetConfig, c)
}

// FleetConfig returns the newest fleet config on this node's disk: nil, if the node has
// lost its disk and has yet to hear from a peer.
func (n *Node) FleetConfig() *fleet.Config {
	if c := n.fleetConfig.Load(); c.Version > 0 {
		return c
	}
	return nil
}

func (n *Node) topology() topology.Topology { return n.fleetConfig.Load().Topology }

// adopt keeps a committed fleet config, if it is newer. It syncs the fleet config before
// anything acts on it, so a seat that was fenced stays so after a crash.
func (n *Node) adopt(c *fleet.Config) {
	n.adopting <- struct{}{}
	defer func() { <-n.adopting }()
	if !c.Newer(n.fleetConfig.Load()) {
		return
	}
	if err := n.folder.saveFleetConfig(c); err != nil {
		n.diskFault(explain(err))
		return
	}
	n.fleetConfig.Store(c)
	n.dialPeers()
	n.log.Info("took a new fleet config", "epoch", c.Epoch, "version", c.Version)
	for _, changed := range []chan struct{}{n.toSeat, n.toSpread, n.toKeep} {
		select {
		case changed <- struct{}{}:
		default:
		}
	}
}

func (n *Node) dialPeers() {
	nodes := slices.Clone(n.topology().Nodes)
	for i, peer := range nodes {
		nodes[i].Mesh = cmp.Or(n.cfg.Routes[peer.Name], peer.Mesh)
	}
	n.mesh.SetPeers(nodes)
}

func (n *Node) hearFleetConfig(_ context.Context, from mesh.NodeID, offer []byte) ([]byte, error) {
	if !n.witnesses.confirm(from, offer, n.fleetConfig.Load()) {
		return nil, nil
	}
	c := new(fleet.Config)
	if err := json.Unmarshal(offer, c); err != nil {
		return nil, err
	}
	n.adopt(c)
	return nil, nil
}

// spreadFleetConfig offers each fleet config once to each process of each peer: one that
// has restarted may have lost it. So every node has the newest that a quorum
// within its reach holds, with or without a seat in the fleet group, or a leader.
func (n *Node) spreadFleetConfig() {
	type delivery struct {
		config      *fleet.Config
		incarnation uint64
	}
	delivered := make(map[mesh.NodeID]delivery)
	ticker := time.NewTicker(mesh.PingEvery)
	defer ticker.Stop()
	for {
		select {
		case <-n.ctx.Done():
			return
		case <-n.toSpread:
		case <-ticker.C:
		}
		c := n.fleetConfig.Load()
		if c.Version == 0 {
			continue
		}
		due := make(map[mesh.NodeID]delivery)
		for _, peer := range n.reachable() {
			if heard, _ := n.mesh.Heard(peer); peer != n.self.ID && delivered[peer] != (delivery{c, heard.Incarnation}) {
				due[peer] = delivery{c, heard.Incarnation}
			}
		}
		if len(due) > 0 {
			for peer := range n.ask(n.ctx, slices.Collect(maps.Keys(due)), methodFleetConfig, c) {
				delivered[peer] = due[peer]
			}
		}
	}
}
