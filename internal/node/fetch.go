package node

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"prearm/internal/cluster/mesh"
	"prearm/internal/cluster/rpc"
	"prearm/internal/core/fleet"
	"prearm/internal/sys/clock"
)

// A peer offers its fleet config over its own connection. So its silence shows nothing: it may have no way in, as behind
// a wrong firewall rule. This file asks, since only an answer shows what a peer holds (promise 6).

var (
	editionMethod = rpc.JSON[struct{}, fleet.Edition]("node.edition")
	fetchMethod   = rpc.JSON[struct{}, offer]("node.fetch")
)

// fetchTimeout lets a config of a megabyte come at the slowest rate.
const fetchTimeout = askTimeout + (1<<20)/slowestOffer*time.Second

func (n *Node) tellEdition(context.Context, mesh.NodeID, struct{}) (fleet.Edition, error) {
	return n.known.Load().Edition(), nil
}

func (n *Node) tellFleetConfig(context.Context, mesh.NodeID, struct{}) (offer, error) {
	own := n.proven.Load()
	return n.renewOffer(nil, own.Config, offer{Held: true, Proof: own.proof}).since(nil), nil
}

// newerMayBeInForce asks the other members what they hold, and reports whether that leaves room for a newer config to be in force.
func (n *Node) newerMayBeInForce(ctx context.Context) bool {
	told := askEach(ctx, n.mesh, n.reachable(), editionMethod, struct{}{})
	return n.configView().NewerMayBeInForce(told)
}

// fetchFleetConfigs takes newer configs from the peers that this node can call, but which cannot call it.
func (n *Node) fetchFleetConfigs() {
	var fetching sync.Map // of peers, so that a slow one holds up no other
	for clock.Sleep(n.ctx, mesh.PingInterval) {
		told := askEach(n.ctx, n.mesh, slices.DeleteFunc(n.reachable(), n.mesh.Calling), editionMethod, struct{}{})
		for _, peer := range slices.Sorted(maps.Keys(told)) {
			if !n.known.Load().Edition().Before(told[peer]) {
				continue
			}
			if _, busy := fetching.LoadOrStore(peer, true); !busy {
				n.tasks.Go(func() {
					defer fetching.Delete(peer)
					n.fetchFleetConfig(peer)
				})
			}
		}
	}
}

// fetchFleetConfig holds a peer's config to the same proof as one that it had offered.
func (n *Node) fetchFleetConfig(peer mesh.NodeID) {
	ctx, cancel := context.WithTimeout(n.ctx, fetchTimeout)
	defer cancel()
	o, err := fetchMethod.Call(ctx, n.mesh.Peer(peer), struct{}{})
	if err == nil {
		_, err = n.hearFleetConfig(ctx, peer, o)
	}
	if err != nil {
		n.log.Debug("could not fetch a fleet config", "peer", peer, "why", err)
	}
}
