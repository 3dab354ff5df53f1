package node

import (
	"context"
	"encoding/json"
	"errors"
	"sync"

	"prearm/api/topology"
	"prearm/internal/cluster/mesh"
	"prearm/internal/cluster/rpc"
	"prearm/internal/core/agreement"
	"prearm/internal/sys/clock"
)

// This file hears other nodes' offers of a fleet config. Package agreement has the rules.

var offerMethod = rpc.JSON[offer, receipt]("node.config")

// An offer is a fleet config that one node vouches for.
type offer struct {
	// Config is not decoded, since it is signed as bytes. And a config in a newer format must
	// reach adopt, which says why the node has to stop. Patch, unless nil, stands in for it.
	Config    json.RawMessage  `json:",omitempty"`
	Patch     *agreement.Patch `json:",omitempty"`
	Signature mesh.Signature
	// Held says that the sender has it on its disk, and Proof is the signatures on which it took it.
	Held  bool             `json:",omitempty"`
	Proof []mesh.Signature `json:",omitempty"`
}

// A receipt answers an offer. Kept says that the next may be a patch of this one.
type receipt struct{ Kept bool }

func (o *offer) hash() agreement.Hash {
	if o.Patch != nil {
		return o.Patch.To
	}
	return agreement.HashOf(o.Config)
}

// signedText returns what a signature covers. The certificates are of this cluster alone.
func signedText(config agreement.Hash) []byte { return []byte("prearm fleet config\n" + config) }

// offersHeard guards the record of what peers have said.
type offersHeard struct {
	sync.Mutex
	agreement.Record[mesh.Signature]
}

// note returns an offer's config, and records whether the sender holds it.
func (h *offersHeard) note(from mesh.NodeID, o *offer) (text *agreement.Text, err error) {
	hash := o.hash()
	h.Lock()
	defer h.Unlock()
	switch text = h.Kept(hash); {
	case text != nil:
	case o.Patch != nil:
		text, err = o.Patch.Apply(h.Kept(o.Patch.From))
	default:
		text, err = agreement.Read(o.Config)
	}
	if err != nil {
		return nil, err
	}
	h.Keep(text)
	if o.Held {
		h.NoteHeld(from, text.Config.Edition())
	}
	return text, nil
}

func (n *Node) hearFleetConfig(_ context.Context, from mesh.NodeID, o offer) (receipt, error) {
	text, err := n.offers.note(from, &o)
	if err != nil {
		return receipt{}, err
	}
	held := n.fleetConfig.Load()
	if !text.Config.Newer(held) {
		return receipt{Kept: true}, nil
	}
	authority, message := n.cfg.Identity.Credentials.Authority, signedText(text.Hash)
	if signer, err := o.Signature.Verify(authority, message); err != nil || signer != from || len(o.Proof) > agreement.Quorum {
		return receipt{}, errors.New("the fleet config is not rightly signed")
	}
	n.offers.Lock()
	signers := n.offers.NoteSigned(from, text.Hash, o.Signature)
	n.offers.Unlock()
	// A proof does not show that a config is recent. A node with none to compare would take an old one from a lone thief.
	if held.Version > 0 {
		for _, s := range o.Proof {
			if signer, err := s.Verify(authority, message); err == nil {
				signers[signer] = s
			}
		}
	}
	if proof := agreement.Proof(held, signers, n.vouchedFor.Load()); proof != nil {
		n.learn(text.Config, proof)
	} else if held.Version == 0 {
		return receipt{}, errors.New("its disk is empty, and it waits for more offers") // so that this one is made again
	}
	return receipt{Kept: true}, nil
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

// confirmRemoval is [agreement.Record.NoteRemoved].
func (h *offersHeard) confirmRemoval(by mesh.NodeID) bool {
	h.Lock()
	defer h.Unlock()
	return h.NoteRemoved(by)
}
