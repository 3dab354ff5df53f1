package node

import (
	"context"
	"net/netip"
	"runtime"
	"slices"
	"time"

	"prearm/internal/node/gateway"

	"prearm/api/topology"
	"prearm/internal/core/balance"
	"prearm/internal/core/fleet"
	"prearm/internal/core/storm"
	"prearm/internal/node/fleetserver"
	"prearm/internal/sys/clock"
	"prearm/protocol/unit"
)

const (
	// The fleet group's leader asks the nodes for their costs every balanceInterval, and goes by
	// the median of the last costsKept. So a few busy seconds on one machine move no homes.
	balanceInterval = 2 * time.Second
	costsKept       = 15
	// leastCosts is how many it needs before it acts.
	leastCosts = 3
	// moveHomesInterval is the least time between two moves: about what homes take to hear of one.
	moveHomesInterval = 20 * time.Second
)

// A homePlan is the division of the homes that follows from a fleet config.
type homePlan struct {
	config *fleet.Config
	*balance.Plan
}

// homePlan returns which gateway each home is to use.
func (n *Node) homePlan() *balance.Plan {
	c := n.fleetConfig.Load()
	cached := n.cachedHomePlan.Load()
	if cached == nil || cached.config != c {
		cached = &homePlan{c, balance.New(c.Topology, c.Costs)}
		n.cachedHomePlan.Store(cached)
	}
	return cached.Plan
}

// machine returns what this node has measured of its machine.
func (n *Node) machine() storm.Machine {
	m := storm.Machine{Packets: n.prober.Rate(), Cores: float64(usableCores())}
	if spare := n.cfg.World.SpareCores; spare != nil {
		m.Cores = min(m.Cores, spare())
	}
	return m
}

// probePeers returns where the other nodes' probers are: at their mesh addresses, over UDP.
func (n *Node) probePeers() (peers []netip.AddrPort) {
	resolve := n.cfg.World.ResolveUDP
	if resolve == nil {
		resolve = netip.ParseAddrPort
	}
	for _, peer := range n.topology().Members() {
		if addr, err := resolve(peer.Mesh); err == nil && peer.ID != n.self.ID {
			peers = append(peers, addr)
		}
	}
	return peers
}

// balanceHomes moves homes to suit the nodes' machines, while this node leads the fleet group.
func (n *Node) balanceHomes() {
	history := make(map[topology.NodeID][]time.Duration)
	var nextMove unit.Instant
	for clock.Sleep(n.ctx, balanceInterval) {
		if n.fleetServer.Leader() != n.self.ID {
			clear(history)
			continue
		}
		if n.shardServer.InDip() {
			continue // a storm would distort the measurements
		}
		measured := make(balance.Costs)
		for id, status := range n.statuses(n.ctx) {
			costs := append(history[id], status.Machine.HomeCost())
			history[id] = costs[max(len(costs)-costsKept, 0):]
		}
		for _, member := range n.topology().Members() {
			if costs := history[member.ID]; len(costs) >= leastCosts {
				measured[member.ID] = slices.Sorted(slices.Values(costs))[len(costs)/2]
			}
		}
		if now := n.cfg.World.Clock.Now(); now >= nextMove && n.homePlan().WorthMoving(n.topology(), measured) {
			nextMove = now.Add(moveHomesInterval)
			n.moveHomes(measured)
		}
	}
}

func (n *Node) moveHomes(costs balance.Costs) {
	ctx, cancel := context.WithTimeout(n.ctx, moveTimeout)
	defer cancel()
	n.log.Info("moving homes to suit the machines", "costs", costs)
	if err := n.fleetServer.Do(ctx, fleetserver.Itself, fleet.Command{Balance: costs}); err != nil && n.ctx.Err() == nil {
		n.log.Warn("could not move homes, and will try again", "why", err)
	}
}

func usableCores() int { return min(runtime.GOMAXPROCS(0), runtime.NumCPU(), gateway.MaxWorkers) }
