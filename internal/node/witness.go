package node

import (
	"crypto/sha256"
	"sync"

	"prearm/api/topology"
	"prearm/internal/cluster/mesh"
	"prearm/internal/core/fleet"
)

// A node takes a fleet config from its own seat in the fleet group, or when three peers offer exactly
// the same one. An honest node offers only what was committed, so it is enough that one of those
// witnesses is honest.
//
// Any node that the authority has certified can be a witness, and not only one with a seat. So a node
// that was away while every seat moved needs no chain of configs to know whom to trust.
const (
	// fleetConfigQuorum is a majority of a group's seats.
	fleetConfigQuorum = topology.Voters/2 + 1
	// emptyDiskQuorum is the quorum for a node that has no fleet config at all. After the loss of
	// three disks of five, only two nodes are left to offer one.
	emptyDiskQuorum = 2
)

// witnesses remembers the last fleet config that each peer offered.
type witnesses struct {
	mu      sync.Mutex
	offered map[mesh.NodeID][sha256.Size]byte
}

// confirm records a peer's offer, and reports whether enough peers now offer
// the same to a node that holds the given fleet config.
func (w *witnesses) confirm(from mesh.NodeID, offer []byte, held *fleet.Config) bool {
	digest := sha256.Sum256(offer)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.offered == nil {
		w.offered = make(map[mesh.NodeID][sha256.Size]byte)
	}
	w.offered[from] = digest
	agreeing := 0
	for id, other := range w.offered {
		if peer, _ := held.Topology.Node(id); other == digest && peer.State != topology.Removed {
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
