package node

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"prearm/api/topology"
	"prearm/internal/cluster/mesh"
	"prearm/internal/cluster/rpc"
	"prearm/internal/core/fleet"
	"prearm/internal/core/format"
	"prearm/internal/node/nodedir"
)

// offerMethod sends a peer a fleet config, as undecoded JSON. Offers from different peers are compared
// as bytes. And a config in a newer format must reach adopt, which says why the node has to stop.
var offerMethod = rpc.JSON[json.RawMessage, struct{}]("node.config")

// FleetConfig returns the newest fleet config on this node's disk: nil, if the node has
// lost its disk and has yet to hear from a peer.
func (n *Node) FleetConfig() *fleet.Config {
	if c := n.fleetConfig.Load(); c.Version > 0 {
		return c
	}
	return nil
}

func (n *Node) topology() topology.Topology { return n.fleetConfig.Load().Topology }

// format returns the format that the cluster has committed to, as far as this node knows.
func (n *Node) format() *format.Format {
	committed, err := n.cfg.Build.Find(n.fleetConfig.Load().Format)
	if err != nil {
		return n.cfg.Build.Oldest() // its disk is empty; adopt keeps no config that the build lacks
	}
	return committed
}

// adopt stores a committed fleet config, if it is newer than this node's. It syncs the config before
// anything acts on it, so that a seat which was taken from a node stays fenced after a crash.
func (n *Node) adopt(c *fleet.Config) {
	n.adopting <- struct{}{}
	defer func() { <-n.adopting }()
	if !c.Newer(n.fleetConfig.Load()) {
		return
	}
	if err := n.cfg.Build.Check(c.Format); err != nil {
		n.diskFault(fmt.Errorf("its cluster has been upgraded: %w", err))
		return
	}
	if err := n.folder.SaveFleetConfig(c); err != nil {
		n.diskFault(nodedir.Explain(err))
		return
	}
	n.fleetConfig.Store(c)
	n.dialPeers()
	n.log.Info("took a new fleet config", "epoch", c.Epoch, "version", c.Version, "format", c.Format)
	for _, changed := range []chan struct{}{n.seatsChanged, n.configChanged, n.secretsChanged} {
		select {
		case changed <- struct{}{}:
		default:
		}
	}
}

// noteApplied has the node offer a fleet config that its seat has applied.
func (n *Node) noteApplied(c *fleet.Config) {
	n.applied.Store(c)
	select {
	case n.configChanged <- struct{}{}:
	default:
	}
}

func (n *Node) dialPeers() {
	nodes := slices.Clone(n.topology().Nodes)
	for i, peer := range nodes {
		nodes[i].Mesh = cmp.Or(n.cfg.Routes[peer.Name], peer.Mesh)
	}
	n.mesh.SetPeers(nodes)
}

func (n *Node) hearFleetConfig(_ context.Context, from mesh.NodeID, offer json.RawMessage) (heard struct{}, _ error) {
	if !n.offers.confirm(from, offer, n.fleetConfig.Load()) {
		return heard, nil
	}
	c := new(fleet.Config)
	if err := json.Unmarshal(offer, c); err != nil {
		return heard, err
	}
	n.adopt(c)
	return heard, nil
}

// spreadFleetConfig offers each new fleet config to every node, this one too, and again to a peer that has
// restarted, since it may have lost its disk. So a node gets the newest config that a quorum of
// reachable peers holds, even if it has no seat in the fleet group, or that group has no leader.
func (n *Node) spreadFleetConfig() {
	heldSent, appliedSent := deliveries{}, deliveries{}
	ticker := time.NewTicker(mesh.PingInterval)
	defer ticker.Stop()
	for {
		select {
		case <-n.ctx.Done():
			return
		case <-n.configChanged:
		case <-ticker.C:
		}
		held := n.FleetConfig()
		if held == nil {
			continue
		}
		n.offer(held, heldSent)
		if applied := n.applied.Load(); applied != nil && applied.Newer(held) {
			n.offer(applied, appliedSent)
		}
	}
}

// deliveries holds the fleet config that each node was last offered, and in which of its runs.
type deliveries map[mesh.NodeID]delivery

type delivery struct {
	config      *fleet.Config
	incarnation uint64
}

// offer sends a fleet config to the nodes within reach that have not been sent it yet.
func (n *Node) offer(c *fleet.Config, sent deliveries) {
	due := deliveries{}
	for _, node := range n.reachable() {
		if heard, _ := n.mesh.Heard(node); sent[node] != (delivery{c, heard.Incarnation}) {
			due[node] = delivery{c, heard.Incarnation}
		}
	}
	if len(due) == 0 {
		return
	}
	offer, _ := json.Marshal(c) // it came from JSON
	for node := range askEach(n.ctx, n.mesh, slices.Collect(maps.Keys(due)), offerMethod, offer) {
		sent[node] = due[node]
	}
}
