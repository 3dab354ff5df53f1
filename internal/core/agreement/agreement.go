// Package agreement decides which fleet config a node takes, and how far it can trust the one that it holds.
//
// A node takes a config when three nodes have signed exactly the same one, and it may be one of the three.
// A node signs the config that it holds, and a newer one that its seat in the fleet group has
// applied. So neither a stolen node nor a seat whose state is wrong can put a config in force, even on its own node.
//
// It saves the signatures with the config, so one holder can prove a config to all the rest. Without that, nodes
// that hold different configs could never agree while the fleet group has no leader, nor elect one until they did.
//
// Any node that the authority has certified can sign, and not only one with a seat. So a node
// that was away while every seat moved needs no chain of configs to know whom to trust.
package agreement

import (
	"maps"
	"slices"

	"prearm/api/topology"
	"prearm/internal/core/fleet"
)

const (
	// Quorum is a majority of a group's seats.
	Quorum = topology.Voters/2 + 1
	// survivorsQuorum is the quorum for a node that has no fleet config at all, once the authority has named the members.
	// After the loss of three disks of five, only two are left to offer one. The node cannot know who has
	// been removed since its identity was written, so it cannot itself tell those from two retired identities.
	survivorsQuorum = 2
	// kept is how many configs are remembered, and how many of each node's signatures. Seats apply a burst of changes at different times.
	kept = 8
)

// A Signature has been checked by the caller.
type Signature interface {
	// Predates reports whether the signer was added before an accepted loss.
	Predates(loss uint64) bool
}

// A Record is what peers have told one run of a node. The zero Record is empty.
type Record[S Signature] struct {
	signed  map[topology.NodeID][]signing[S] // oldest first
	holds   map[topology.NodeID]fleet.Edition
	removed []topology.NodeID
	texts   []*Text // oldest first
}

type signing[S Signature] struct {
	of        Hash
	signature S
}

// NoteSigned records a node's signature of a config, and returns all that are known of that config.
func (r *Record[S]) NoteSigned(from topology.NodeID, config Hash, signature S) map[topology.NodeID]S {
	same := func(s signing[S]) bool { return s.of == config }
	if r.signed == nil {
		r.signed = make(map[topology.NodeID][]signing[S])
	}
	latest := append(slices.DeleteFunc(r.signed[from], same), signing[S]{config, signature})
	r.signed[from] = latest[max(len(latest)-kept, 0):]
	signers := make(map[topology.NodeID]S)
	for id, list := range r.signed {
		if i := slices.IndexFunc(list, same); i >= 0 {
			signers[id] = list[i].signature
		}
	}
	return signers
}

// Proof returns the signatures on which a node that holds one config takes a newer, or nil if there are too few.
// named, unless nil, are the members by the authority's word.
func Proof[S Signature](held *fleet.Config, signers map[topology.NodeID]S, named *[]topology.NodeID) (proof []S) {
	ids, quorum := slices.Sorted(maps.Keys(signers)), Quorum
	if held.Version == 0 && named != nil {
		ids = slices.DeleteFunc(ids, func(id topology.NodeID) bool { return !slices.Contains(*named, id) })
		quorum = survivorsQuorum
	}
	for _, id := range ids {
		if peer, _ := held.Topology.Node(id); peer.State != topology.Removed && !signers[id].Predates(peer.Loss) {
			if proof = append(proof, signers[id]); len(proof) == quorum {
				return proof
			}
		}
	}
	return nil
}

// NoteRemoved records that a peer says this node was removed, and reports whether three have now said so.
// They refuse its connections, so it cannot learn that from a fleet config.
func (r *Record[S]) NoteRemoved(by topology.NodeID) bool {
	if !slices.Contains(r.removed, by) {
		r.removed = append(r.removed, by)
	}
	return len(r.removed) >= Quorum
}

// NoteHeld records which config a node has on its disk.
func (r *Record[S]) NoteHeld(by topology.NodeID, held fleet.Edition) {
	if r.holds == nil {
		r.holds = make(map[topology.NodeID]fleet.Edition)
	}
	r.holds[by] = held
}

// View returns what a node that holds a config knows of the others'.
func (r *Record[S]) View(self topology.NodeID, own *fleet.Config, reachable []topology.NodeID) View {
	return View{self: self, own: own, holds: maps.Clone(r.holds), reachable: reachable}
}
