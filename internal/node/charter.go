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

const methodCharter = "node.charter"

// A savedCharter has a checksum because a damaged charter that looked newer
// would keep this node from taking the true one.
type savedCharter struct {
	Sum     uint32          `json:"crc32"`
	Charter json.RawMessage `json:"charter"`
}

func (f *folder) saveCharter(c *fleet.Charter) error {
	text, err := json.Marshal(c)
	if err != nil {
		return err
	}
	return writeJSON(f.disk, f.path(charterFile), savedCharter{crc32.ChecksumIEEE(text), text})
}

// loadCharter returns nil if the folder has none.
func (f *folder) loadCharter() (*fleet.Charter, error) {
	var saved savedCharter
	if err := readJSON(f.disk, f.path(charterFile), &saved); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var text bytes.Buffer
	if json.Compact(&text, saved.Charter) != nil || crc32.ChecksumIEEE(text.Bytes()) != saved.Sum {
		return nil, fmt.Errorf("%s fails its checksum", f.path(charterFile))
	}
	c := new(fleet.Charter)
	return c, json.Unmarshal(saved.Charter, c)
}

// Charter returns the newest charter on this node's disk: nil, if the node has
// lost its disk and has yet to hear from a peer.
func (n *Node) Charter() *fleet.Charter {
	if c := n.charter.Load(); c.Version > 0 {
		return c
	}
	return nil
}

func (n *Node) topology() topology.Topology { return n.charter.Load().Topology }

// adopt keeps a committed charter, if it is newer. It syncs the charter before
// anything acts on it, so a seat that was fenced stays so after a crash.
func (n *Node) adopt(c *fleet.Charter) {
	n.adopting <- struct{}{}
	defer func() { <-n.adopting }()
	if !c.Newer(n.charter.Load()) {
		return
	}
	if err := n.folder.saveCharter(c); err != nil {
		n.diskFault(explain(err))
		return
	}
	n.charter.Store(c)
	n.dialPeers()
	n.log.Info("took a new charter", "epoch", c.Epoch, "version", c.Version)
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

func (n *Node) hearCharter(_ context.Context, from mesh.NodeID, offer []byte) ([]byte, error) {
	if !n.witnesses.confirm(from, offer, n.charter.Load()) {
		return nil, nil
	}
	c := new(fleet.Charter)
	if err := json.Unmarshal(offer, c); err != nil {
		return nil, err
	}
	n.adopt(c)
	return nil, nil
}

// spreadCharter offers each charter once to each process of each peer: one that
// has restarted may have lost it. So every node has the newest that a quorum
// within its reach holds, with or without a seat in the fleet group, or a leader.
func (n *Node) spreadCharter() {
	type delivery struct {
		charter     *fleet.Charter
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
		c := n.charter.Load()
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
			for peer := range n.ask(n.ctx, slices.Collect(maps.Keys(due)), methodCharter, c) {
				delivered[peer] = due[peer]
			}
		}
	}
}
