package node

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"prearm/api/topology"
	"prearm/internal/cluster/mesh"
	"prearm/internal/core/fleet"
	"prearm/internal/sys/clock"
)

// A node's fleet config is only a copy. It lags the fleet group's log, and after a start it may come from an old disk.
// So a change is confirmed only once it is in force, and a node knows how far its own copy can be trusted.

const (
	// inForceTimeout is enough for a disk that takes 2 s a sync.
	inForceTimeout = 10 * time.Second
	// laggardTimeout is how long a change waits for a node that is within reach, once three hold it.
	laggardTimeout      = time.Second
	inForcePollInterval = 2 * time.Millisecond
)

var errNotInForce = errors.New("the fleet group's last change is not yet in force: that takes three seats that can apply it, and three nodes within reach that hold it")

// holders remembers which fleet config each node has said that it holds, since this one started.
type holders struct {
	mu sync.Mutex
	by map[mesh.NodeID]fleet.Edition
}

func (h *holders) note(node mesh.NodeID, held fleet.Edition) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.by == nil {
		h.by = make(map[mesh.NodeID]fleet.Edition)
	}
	h.by[node] = held
}

func (h *holders) all() map[mesh.NodeID]fleet.Edition {
	h.mu.Lock()
	defer h.mu.Unlock()
	return maps.Clone(h.by)
}

// awaitInForce waits until this node and two others hold an edition, or a later one, so that it outlasts
// two old disks. If it is news, the other nodes within reach are given a moment to take it too.
func (n *Node) awaitInForce(edition fleet.Edition, news bool) error {
	ctx, cancel := context.WithTimeout(n.ctx, inForceTimeout)
	defer cancel()
	for !n.isInForce(edition) {
		if !clock.Sleep(ctx, inForcePollInterval) || n.Err() != nil {
			return errNotInForce
		}
	}
	ctx, cancel = context.WithTimeout(n.ctx, laggardTimeout)
	defer cancel()
	for news && n.hasLaggards(edition) && clock.Sleep(ctx, inForcePollInterval) {
	}
	return nil
}

func (n *Node) isInForce(edition fleet.Edition) bool {
	copies := 1
	for node, held := range n.holders.all() {
		if node != n.self.ID && !held.Before(edition) {
			copies++
		}
	}
	return copies >= fleetConfigQuorum && !n.FleetConfig().Edition().Before(edition)
}

func (n *Node) hasLaggards(edition fleet.Edition) bool {
	held := n.holders.all()
	for _, peer := range n.topology().Members() {
		if n.mesh.Reachable(peer.ID) && held[peer.ID].Before(edition) {
			return true
		}
	}
	return false
}

// newerMayBeInForce reports whether three nodes may hold a newer fleet config than this one, being out of reach or having said so.
func (n *Node) newerMayBeInForce() bool {
	own, held, ahead := n.FleetConfig(), n.holders.all(), 0
	for _, peer := range own.Topology.Members() {
		holds, heard := held[peer.ID]
		if peer.ID != n.self.ID && (!heard || !n.mesh.Reachable(peer.ID) || own.Edition().Before(holds)) {
			ahead++
		}
	}
	return ahead >= fleetConfigQuorum
}

// standing reports whether this node's fleet config has every change that was confirmed before it started. Such a change
// is on three disks, and at most two are old (promise 6). So a node has caught up once no member holds a newer
// config, or the fleet group's leader has said so. It then stays so until it stops.
//
// Three peers that hold nothing newer are not enough: two may have missed a change, and the third lost it.
func (n *Node) standing() (caughtUp bool, unheard []string) {
	own := n.FleetConfig()
	if own == nil || n.caughtUp.Load() {
		return own != nil, nil
	}
	members, held := own.Topology.Members(), n.holders.all()
	for _, peer := range members {
		if theirs, heard := held[peer.ID]; peer.ID != n.self.ID && (!heard || own.Edition().Before(theirs)) {
			unheard = append(unheard, peer.Name)
		}
	}
	if len(unheard) == 0 {
		n.caughtUp.Store(true)
	}
	return len(unheard) == 0, unheard
}

// catchUp returns once the node has caught up. It does not wait for a request to ask, as the quorum may be gone by then.
func (n *Node) catchUp() {
	for clock.Sleep(n.ctx, mesh.PingInterval) {
		if caughtUp, _ := n.standing(); caughtUp {
			return
		}
		if n.fleetServer.Leader() == topology.Nobody {
			continue
		}
		ctx, cancel := context.WithTimeout(n.ctx, inForceTimeout)
		if n.fleetServer.CatchUp(ctx) == nil {
			n.caughtUp.Store(true)
		}
		cancel()
	}
}
