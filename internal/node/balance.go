package node

import (
	"cmp"
	"context"
	"net/netip"
	"runtime"
	"slices"
	"time"

	"prearm/internal/node/gateway"

	"prearm/api/topology"
	"prearm/internal/cluster/multiraft"
	"prearm/internal/core/balance"
	"prearm/internal/core/fleet"
	"prearm/internal/core/storm"
	"prearm/internal/node/fleetserver"
	"prearm/internal/sys/clock"
	"prearm/protocol/unit"
)

const (
	// The fleet group's leader asks the nodes for their costs every balanceInterval.
	balanceInterval = 2 * time.Second
	// moveHomesInterval is the least time between two moves: about what homes take to hear of one.
	moveHomesInterval = 20 * time.Second
	// slackTrips bounds the slack, in round trips to most other nodes. So no storm excuses one that is silent while they answer.
	slackTrips = 5
	// recountInterval is how often a node adds up the homes by which it paces a storm.
	recountInterval = time.Second
	// A storm that keeps the nodes busy for less than longStorm is as short with one node fewer: the homes' lines set its length.
	longStorm = time.Second
)

// A homePlan is the division of the homes that follows from a fleet config and who is absent or slow, and the load that it gives each node.
type homePlan struct {
	config        *fleet.Config
	absent        []topology.NodeID
	slow          []multiraft.SlowNode
	divided, live *balance.Plan
	counted       unit.Instant
}

// homePlan returns which gateway each home is to use, and how many of the enrolled homes that gives each node.
func (n *Node) homePlan() *balance.Plan {
	c, now := n.fleetConfig.Load(), n.cfg.World.Clock.Now()
	cached := n.cachedHomePlan.Load()
	current := cached != nil && cached.config == c
	if current && now.Sub(cached.counted) < recountInterval && slices.Equal(cached.slow, n.host.SlowNodes()) {
		return cached.live
	}
	next := &homePlan{config: c, absent: n.host.AbsentPeers(), slow: n.host.SlowNodes(), counted: now}
	for _, slow := range next.slow {
		next.absent = append(next.absent, slow.ID)
	}
	if current && slices.Equal(cached.absent, next.absent) {
		next.divided = cached.divided
	} else {
		next.divided = balance.New(c.Topology, c.Basis, next.absent...)
	}
	next.live = next.divided.With(n.shardSizes())
	n.cachedHomePlan.Store(next)
	return next.live
}

// intendedPlan is homePlan as it would be with no node absent. An absence needs no new basis.
func (n *Node) intendedPlan() *balance.Plan {
	if live := n.homePlan(); len(n.cachedHomePlan.Load().absent) == 0 {
		return live
	}
	c := n.fleetConfig.Load()
	return balance.New(c.Topology, c.Basis).With(n.shardSizes())
}

// shardSizes returns how many homes each shard last said that it has.
func (n *Node) shardSizes() balance.Sizes {
	sizes := make(balance.Sizes)
	for _, id := range n.topology().Shards() {
		summary, _ := n.shardServer.LastKnown(id)
		sizes[id] = summary.Enrolled
	}
	return sizes
}

// tooBusyToMeasure reports whether other work would make the machine seem slower than it is.
func (n *Node) tooBusyToMeasure() bool {
	g := n.openedGateway.Load()
	return n.shardServer.InDip() || n.crowded() || n.shardServer.Pairing() || g != nil && g.Welcoming()
}

// machine returns what this node has measured of its machine.
func (n *Node) machine() storm.Machine {
	m := n.prober.Machine()
	m.Cores = float64(usableCores())
	if spare := n.cfg.World.SpareCores; spare != nil {
		m.Cores = min(m.Cores, spare())
	}
	return m
}

// comparePace tells the other nodes this one's pace, and returns the median node's.
func (n *Node) comparePace(own storm.Pace) storm.Pace {
	usual := n.host.Compare(multiraft.Figures{own.Resend, own.Spread})
	return storm.Pace{Resend: usual[0], Spread: usual[1]}
}

func (n *Node) inStorm() bool {
	g := n.openedGateway.Load()
	return g != nil && g.InStorm()
}

// allNeeded reports whether storms are long enough for each node to shorten them.
func (n *Node) allNeeded() bool {
	plan := n.cachedHomePlan.Load()
	return plan != nil && n.openedGateway.Load() != nil && storm.Length(n.machine().HomeCost(), plan.live.Mean, plan.live.Mean) >= longStorm
}

// crowded reports whether a storm needs this node's cores.
func (n *Node) crowded() bool {
	g := n.openedGateway.Load()
	return g != nil && g.Crowded()
}

// slack returns how long homes' packets may hold up a round trip to another node: now, or at any moment if they have lately filled the link.
func (n *Node) slack() time.Duration {
	if g := n.openedGateway.Load(); g != nil {
		return max(min(g.Slack(), slackTrips*n.host.RoundTrip()), g.Onset())
	}
	return 0
}

// stormBeat returns the time between the beats of a storm, and whether there is one.
func (n *Node) stormBeat() (time.Duration, bool) {
	if g := n.openedGateway.Load(); g != nil && g.InStorm() {
		plan := n.homePlan()
		return storm.Node{Machine: n.machine(), Mean: plan.Mean, Seats: plan.Seats}.ForwardInterval(), true
	}
	return 0, false
}

// probePeers returns where the other nodes' probers are: at their mesh addresses, over UDP.
func (n *Node) probePeers() (peers []netip.AddrPort) {
	resolve := n.cfg.World.ResolveUDP
	if resolve == nil {
		resolve = netip.ParseAddrPort
	}
	moved := n.movedSites()
	for _, peer := range n.topology().Members() {
		if addr, err := resolve(cmp.Or(moved[peer.ID].Mesh, peer.Mesh)); err == nil && peer.ID != n.self.ID {
			peers = append(peers, addr)
		}
	}
	return peers
}

// balanceHomes moves homes to suit the nodes' machines, while this node leads the fleet group.
func (n *Node) balanceHomes() {
	var survey balance.Survey
	var nextMove unit.Instant
	for clock.Sleep(n.ctx, balanceInterval) {
		if n.fleetServer.Leader() != n.self.ID {
			survey = balance.Survey{}
			continue
		}
		if n.shardServer.InDip() {
			continue // a storm would distort the measurements
		}
		machines := make(map[topology.NodeID]storm.Machine)
		for id, status := range n.statuses(n.ctx) {
			machines[id] = status.Machine
		}
		survey.Note(machines)
		c := n.fleetConfig.Load()
		costs, known := survey.Costs(c.Topology.Members())
		plan := n.intendedPlan()
		measured := balance.Basis{Costs: costs, Sizes: n.shardSizes()}
		if now := n.cfg.World.Clock.Now(); known && now >= nextMove && plan.WorthMoving(c.Topology, measured) {
			nextMove = now.Add(moveHomesInterval)
			n.moveHomes(measured)
		}
	}
}

func (n *Node) moveHomes(basis balance.Basis) {
	ctx, cancel := context.WithTimeout(n.ctx, moveTimeout)
	defer cancel()
	n.log.Info("moving homes to suit the machines", "costs", basis.Costs)
	if err := n.fleetServer.Do(ctx, fleetserver.Itself, fleet.Command{Change: &fleet.Rebalance{Basis: basis}}); err != nil && n.ctx.Err() == nil {
		n.log.Warn("could not move homes, and will try again", "why", err)
	}
}

func usableCores() int { return min(runtime.GOMAXPROCS(0), runtime.NumCPU(), gateway.MaxWorkers) }
