package node

import (
	"context"
	"errors"
	"time"

	"prearm/api/topology"
	"prearm/internal/cluster/mesh"
	"prearm/internal/core/agreement"
	"prearm/internal/core/fleet"
	"prearm/internal/sys/clock"
)

const (
	// inForceTimeout is enough for a disk that takes 2 s a sync.
	inForceTimeout = 10 * time.Second
	// laggardTimeout is how long a change waits for a node that is within reach, once three hold it.
	laggardTimeout      = time.Second
	inForcePollInterval = 2 * time.Millisecond
)

var errNotInForce = errors.New("the fleet group's last change is not yet in force: that takes three seats that can apply it, and three nodes within reach that hold it")

func (n *Node) configView() agreement.View {
	own, reachable := n.fleetConfig.Load(), n.reachable()
	n.offers.Lock()
	defer n.offers.Unlock()
	return n.offers.View(n.self.ID, own, reachable)
}

// awaitInForce waits until this node and two others hold an edition, or a later one, so that it outlasts
// two old disks. If it is news, the other nodes within reach are given a moment to take it too.
func (n *Node) awaitInForce(edition fleet.Edition, news bool) error {
	ctx, cancel := context.WithTimeout(n.ctx, inForceTimeout)
	defer cancel()
	for !n.configView().InForce(edition) {
		if !clock.Sleep(ctx, inForcePollInterval) || n.Err() != nil {
			return errNotInForce
		}
	}
	ctx, cancel = context.WithTimeout(n.ctx, laggardTimeout)
	defer cancel()
	for news && n.configView().HasLaggards(edition) && clock.Sleep(ctx, inForcePollInterval) {
	}
	return nil
}

// standing reports whether this node's fleet config has every change that was confirmed before it started. It has
// caught up once it awaits no member, or the fleet group's leader has said so. It then stays so until it stops.
func (n *Node) standing() (caughtUp bool, unheard []string) {
	own := n.FleetConfig()
	if own == nil || n.caughtUp.Load() {
		return own != nil, nil
	}
	unheard = n.configView().Awaited()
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
		if n.fleetServer.CatchUp(ctx, n.FleetConfig) == nil {
			n.caughtUp.Store(true)
		}
		cancel()
	}
}
