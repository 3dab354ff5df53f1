package node

import (
	"crypto/sha256"
	"slices"
	"sync"

	"prearm/api/topology"
	"prearm/internal/cluster/mesh"
	"prearm/internal/core/fleet"
)

// A node takes a fleet config when three nodes offer exactly the same one, and it may be one of the three.
// A node offers the config that it holds, and a newer one that its seat in the fleet group has
// applied. So neither a stolen node nor a seat whose state is wrong can put a config in force, even on its own node.
//
// Any node that the authority has certified can offer one, and not only one with a seat. So a node
// that was away while every seat moved needs no chain of configs to know whom to trust.
const (
	// fleetConfigQuorum is a majority of a group's seats.
	fleetConfigQuorum = topology.Voters/2 + 1
	// emptyDiskQuorum is the quorum for a node that has no fleet config at all. After the loss of
	// three disks of five, only two nodes are left to offer one.
	emptyDiskQuorum = 2
)

// offers remembers the last two fleet configs that each node offered, by their digests.
type offers struct {
	mu sync.Mutex
	by map[mesh.NodeID][2][sha256.Size]byte
}

// confirm records a node's offer, and reports whether enough nodes now offer
// the same to a node that holds the given fleet config.
func (o *offers) confirm(from mesh.NodeID, offer []byte, held *fleet.Config) bool {
	digest := sha256.Sum256(offer)
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.by == nil {
		o.by = make(map[mesh.NodeID][2][sha256.Size]byte)
	}
	if newest := o.by[from][0]; newest != digest {
		o.by[from] = [2][sha256.Size]byte{digest, newest}
	}
	agreeing := 0
	for id, offered := range o.by {
		if peer, _ := held.Topology.Node(id); slices.Contains(offered[:], digest) && peer.State != topology.Removed {
			agreeing++
		}
	}
	if held.Version == 0 {
		return agreeing >= emptyDiskQuorum
	}
	return agreeing >= fleetConfigQuorum
}

// removalNotices remembers the peers that have said that this node was removed. They refuse its
// connections, so it cannot learn that from a fleet config.
type removalNotices struct {
	mu sync.Mutex
	by map[mesh.NodeID]bool
}

// confirm records a peer's notice, and reports whether three peers have now given one.
func (d *removalNotices) confirm(peer mesh.NodeID) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.by == nil {
		d.by = make(map[mesh.NodeID]bool)
	}
	d.by[peer] = true
	return len(d.by) >= fleetConfigQuorum
}
