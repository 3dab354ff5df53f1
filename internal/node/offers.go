package node

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"prearm/api/topology"
	"prearm/internal/cluster/mesh"
	"prearm/internal/cluster/rpc"
	"prearm/internal/core/fleet"
	"prearm/internal/sys/clock"
)

// A node takes a fleet config when three nodes have signed exactly the same one, and it may be one of the three.
// A node signs the config that it holds, and a newer one that its seat in the fleet group has
// applied. So neither a stolen node nor a seat whose state is wrong can put a config in force, even on its own node.
//
// It saves the signatures with the config, so one holder can prove a config to all the rest. Without that, nodes
// that hold different configs could never agree while the fleet group has no leader, nor elect one until they did.
//
// Any node that the authority has certified can sign, and not only one with a seat. So a node
// that was away while every seat moved needs no chain of configs to know whom to trust.
const (
	// fleetConfigQuorum is a majority of a group's seats.
	fleetConfigQuorum = topology.Voters/2 + 1
	// survivorsQuorum is the quorum for a node that has no fleet config at all, once the authority has named the members.
	// After the loss of three disks of five, only two are left to offer one. The node cannot know who has
	// been removed since its identity was written, so it cannot itself tell those from two retired identities.
	survivorsQuorum = 2
	// signaturesKept is how many of a node's latest offers are remembered. Seats apply a burst of changes at different times.
	signaturesKept = 8
)

var offerMethod = rpc.JSON[offer, struct{}]("node.config")

// An offer is a fleet config that one node vouches for.
type offer struct {
	// Config is not decoded, since it is signed as bytes. And a config in a newer format must
	// reach adopt, which says why the node has to stop.
	Config    json.RawMessage
	Signature mesh.Signature
	// Held says that the sender has it on its disk, and Proof is the signatures on which it took it.
	Held  bool             `json:",omitempty"`
	Proof []mesh.Signature `json:",omitempty"`
}

// signed returns what a signature covers. The certificates are of this cluster alone.
func (o *offer) signed() []byte {
	return fmt.Appendf(nil, "prearm fleet config\n%x", sha256.Sum256(o.Config))
}

func (n *Node) hearFleetConfig(_ context.Context, from mesh.NodeID, o offer) (heard struct{}, _ error) {
	c := new(fleet.Config)
	if err := json.Unmarshal(o.Config, c); err != nil {
		return heard, err
	}
	if o.Held {
		n.holders.note(from, c.Edition())
	}
	held := n.fleetConfig.Load()
	if !c.Newer(held) {
		return heard, nil
	}
	authority, message := n.cfg.Identity.Credentials.Authority, o.signed()
	if signer, err := o.Signature.Verify(authority, message); err != nil || signer != from || len(o.Proof) > fleetConfigQuorum {
		return heard, errors.New("the fleet config is not rightly signed")
	}
	signers, quorum := n.signatures.note(from, signature{string(message), o.Signature}), fleetConfigQuorum
	if members := n.vouchedFor.Load(); held.Version == 0 && members != nil {
		maps.DeleteFunc(signers, func(id mesh.NodeID, _ mesh.Signature) bool { return !slices.Contains(*members, id) })
		quorum = survivorsQuorum
	}
	// A proof does not show that a config is recent. A node with none to compare would take an old one from a lone thief.
	if held.Version > 0 {
		for _, s := range o.Proof {
			if signer, err := s.Verify(authority, message); err == nil {
				signers[signer] = s
			}
		}
	}
	var proof []mesh.Signature
	for _, id := range slices.Sorted(maps.Keys(signers)) {
		if peer, _ := held.Topology.Node(id); peer.State != topology.Removed && !signers[id].Predates(peer.Loss) && len(proof) < quorum {
			proof = append(proof, signers[id])
		}
	}
	if len(proof) == quorum {
		n.adopt(c, proof)
	} else if held.Version == 0 {
		return heard, errors.New("its disk is empty, and it waits for more offers") // so that this one is made again
	}
	return heard, nil
}

// TakeSurvivorsConfig has a node with an empty disk take the fleet config that any two of the members
// offer. Only the authority may name them. It returns once the node has opened its seats.
func (n *Node) TakeSurvivorsConfig(ctx context.Context, members []topology.NodeID) error {
	n.vouchedFor.Store(&members)
	defer n.vouchedFor.CompareAndSwap(&members, nil)
	for n.seated.Load().Version == 0 {
		if !clock.Sleep(ctx, inForcePollInterval) {
			return errors.New("this node's disk is empty, and no two members offer it the same fleet config: see prearm recover")
		}
	}
	return nil
}

// signatures remembers each node's latest signatures of configs that were newer than this node's.
type signatures struct {
	mu sync.Mutex
	by map[mesh.NodeID][]signature // oldest first
}

type signature struct {
	message string
	mesh.Signature
}

// note records a node's signature, and returns all that are known of the same message.
func (s *signatures) note(from mesh.NodeID, signed signature) map[mesh.NodeID]mesh.Signature {
	same := func(other signature) bool { return other.message == signed.message }
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.by == nil {
		s.by = make(map[mesh.NodeID][]signature)
	}
	latest := append(slices.DeleteFunc(s.by[from], same), signed)
	s.by[from] = latest[max(len(latest)-signaturesKept, 0):]
	signers := make(map[mesh.NodeID]mesh.Signature)
	for id, list := range s.by {
		if i := slices.IndexFunc(list, same); i >= 0 {
			signers[id] = list[i].Signature
		}
	}
	return signers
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
