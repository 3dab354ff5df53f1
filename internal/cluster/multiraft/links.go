package multiraft

import (
	"slices"

	"prearm/internal/sys/clock"
)

// Leaders are called directly, by each other and by every node. One that has lost its link to a running
// node keeps its majority, so Raft would never replace it, and whatever needs both ends of that link
// would wait until it was mended. So nodes compare their connections in their probes: the peers that
// they reach, and the leaders. A leader makes way for a replica that is better connected.

// checkLinks notes, at every tick, whether this node misses a peer while another node has more connections.
// As in [Replica.outreached], the benefit of the doubt goes to this one.
func (h *Host) checkLinks() {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := h.ticks.Load()
	var reached, best int
	for _, p := range h.peers {
		if p.answeredWithin(lostPeerTicks, now) {
			reached++
		}
		if p.steady(now) {
			best = max(best, p.steadyReach+p.leaders)
		}
	}
	if reached == len(h.peers) || reached+h.leadersInReach() >= best {
		h.wellConnectedAt.Store(now)
	}
}

// leadersInReach counts the groups whose leader this node reaches, or is. The caller holds h.mu.
func (h *Host) leadersInReach() (groups int) {
	for _, r := range h.routes {
		if r.live {
			groups++
		}
	}
	return groups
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
		clock.Sleep(lead.ctx, raftTimeout+2*rep.electionTime())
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
	return rep.slow() || lead != nil && lead.makingWay.Load()
}
