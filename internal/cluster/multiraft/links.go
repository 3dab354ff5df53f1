package multiraft

import (
	"slices"

	"prearm/api/topology"
	"prearm/internal/sys/clock"
)

// Leaders are called directly, by each other and by every node. One that has lost its link to a running
// node keeps its majority, so Raft would never replace it, and whatever needs both ends of that link
// would wait until it was mended. So nodes compare their connections in their probes: the peers that
// they reach, and the leaders. A leader makes way for a replica that is better connected.

// fleetWeight makes the fleet group's leader count for more than all other connections. Every change needs it,
// and where all nodes have lost as many links, it gives the other leaders one place to gather at.
const fleetWeight = 1 << 14

// checkLinks notes, at every tick, whether this node misses a peer while another node is better connected.
// As in [Replica.outreached], the benefit of the doubt goes to this one.
func (h *Host) checkLinks() {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := h.ticks.Load()
	var reached int
	for id, p := range h.peers {
		if h.Slack(id) > probeTimeout { // who hears a node with so full a link is a matter of chance
			h.wellConnectedAt.Store(now)
			return
		}
		if p.answeredWithin(lostPeerTicks, now) {
			reached++
		}
	}
	leaders, fleet := h.leadersInReach(), h.routes[topology.Fleet]
	for _, p := range h.peers {
		better := p.steadyReach+p.leaders > reached+leaders
		if fleet != nil && fleet.live && fleet.node == h.self {
			// The others come to it. If it also went to them, they could change places for ever.
			better = p.steadyReach > reached && p.leaders >= leaders
		}
		if better && p.comparable(now) && reached < len(h.peers) {
			return
		}
	}
	h.wellConnectedAt.Store(now)
}

// leadersInReach weighs the groups whose leader this node reaches, or is. The caller holds h.mu.
func (h *Host) leadersInReach() (weight int) {
	for id, r := range h.routes {
		switch {
		case r.live && id == topology.Fleet:
			weight += fleetWeight
		case r.live:
			weight++
		}
	}
	return weight
}

func (h *Host) badlyConnected() bool {
	wellAt := h.wellConnectedAt.Load() // first, so that it is not after the tick
	return h.ticks.Load()-wellAt >= brokenLinkTicks
}

// makeWay runs for as long as a leadership lasts. While the node is badly connected and another replica could do
// better, it stands aside for the time of an election. If none is elected it serves again, and tries ever less often.
func (rep *Replica) makeWay(lead *leadership) {
	for pause := makeWayInterval; clock.Sleep(lead.ctx, pause); {
		if !rep.host.badlyConnected() || !rep.hasBetterConnectedSuccessor() {
			pause = makeWayInterval
			continue
		}
		rep.log.Warn("this node has lost its link to a running node, so it makes way for another leader")
		lead.makingWay.Store(true)
		rep.host.announce()
		clock.Sleep(lead.ctx, leaderTimeout+2*rep.electionTime())
		lead.makingWay.Store(false)
		rep.host.announce()
		pause = min(4*pause, maxMakeWayInterval)
	}
}

// hasBetterConnectedSuccessor reports whether a majority could vote, and one of them is well connected and could lead.
func (rep *Replica) hasBetterConnectedSuccessor() bool {
	s := rep.elector.surveyPeers(surveyTimeout, func(survey) bool { return false })
	voters := slices.DeleteFunc(s.answers[:], func(a *peerStatus) bool { return a == nil || !a.passedCensus })
	return len(voters) > maxFaults && slices.ContainsFunc(voters, func(a *peerStatus) bool { return a.electable && !a.badlyConnected })
}

// standsAside reports whether the replica neither claims to lead, nor campaigns.
func (rep *Replica) standsAside() bool {
	lead := rep.leadership.Load()
	return rep.slow.Load() || lead != nil && lead.makingWay.Load()
}
