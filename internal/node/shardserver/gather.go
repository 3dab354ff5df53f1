package shardserver

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"prearm/api/topology"
	"prearm/internal/core/shard"
	"prearm/internal/sys/clock"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// In a small cluster each node asks all the others for news. In a larger one a single node does, the relay, and the
// rest ask it. They ask a leader themselves only in a hand-over, or if the relay's news of its shard is late.

const (
	// mostAskingAll is the largest cluster that has no relay.
	mostAskingAll = 8
	// relayLead is how long before the others the relay asks.
	relayLead = 100 * time.Millisecond
	// relayPatience is the age at which relayed news is late. A leader then has time to answer before it is stale.
	relayPatience = newsTimeout - newsInterval - 2*relayLead
)

type newsQuestion struct {
	// Relay asks for what other leaders have told the node too.
	Relay bool `cbor:",omitempty"`
}

func (s *Server) gatherNews() {
	var asking sync.Map
	for relay := topology.Nobody; clock.Sleep(s.ctx, s.untilNews(relay != topology.Nobody)); {
		t, now := s.cfg.Topology(), s.cfg.Clock.Now()
		s.news.dropRemoved(t)
		var peers []topology.NodeID
		peers, relay = s.sources(t, now)
		for _, peer := range peers {
			if q := (newsQuestion{Relay: peer == relay}); peer != s.cfg.Mesh.Self() {
				s.askOnce(&asking, peer, func(peer topology.NodeID) { s.askForNews(peer, q) })
			}
		}
	}
}

// sources returns the nodes to ask now, and which of them is the relay, if any.
func (s *Server) sources(t topology.Topology, now unit.Instant) (peers []topology.NodeID, relay topology.NodeID) {
	for _, node := range t.Members() {
		if s.cfg.Mesh.Reachable(node.ID) {
			peers = append(peers, node.ID)
		}
	}
	if len(peers) <= mostAskingAll || peers[0] == s.cfg.Mesh.Self() || int64(now) < s.news.relayUntil.Load() {
		return peers, topology.Nobody
	}
	hurried := s.handingOver()
	if relay, peers = peers[0], peers[:1]; hurried {
		relay, peers = topology.Nobody, nil
	}
	for _, id := range t.Shards() {
		if b, heard := s.news.of(id); hurried || !heard || now.Sub(b.stamped) > relayPatience {
			if leader, ok := s.cfg.Host.Leader(topology.GroupID(id)); ok {
				peers = append(peers, leader)
			}
		}
	}
	slices.Sort(peers)
	return slices.Compact(peers), relay
}

// askOnce asks a peer in the background. One that is slow to answer is not asked again meanwhile, and holds up no other.
func (s *Server) askOnce(asking *sync.Map, peer topology.NodeID, ask func(topology.NodeID)) {
	if _, busy := asking.LoadOrStore(peer, true); !busy {
		s.tasks.Go(func() {
			defer asking.Delete(peer)
			ask(peer)
		})
	}
}

// untilNews returns the time until peers are next asked. In calm all nodes ask at
// the same moments of the wall clock, which saves wake-ups.
func (s *Server) untilNews(relayed bool) time.Duration {
	switch {
	case s.handingOver():
		return handOverInterval - (s.Time().Sub(0)+handOverInterval/2)%handOverInterval
	case relayed:
		return s.untilBeat(newsInterval, relayLead)
	default:
		return s.untilBeat(newsInterval, 0)
	}
}

// untilBeat returns the time until the wall clock is next so far past a multiple of an interval.
func (s *Server) untilBeat(interval, past time.Duration) time.Duration {
	wall := s.cfg.Clock.Wall().Add(-past)
	return wall.Truncate(interval).Add(interval).Sub(wall)
}

func (s *Server) askForNews(peer topology.NodeID, q newsQuestion) {
	ctx, cancel := context.WithTimeout(s.ctx, newsTimeout)
	defer cancel()
	asked := s.cfg.Clock.Now()
	answers, err := newsMethod.Call(ctx, s.cfg.Mesh.Peer(peer), q)
	if err != nil {
		return // it is asked again soon
	}
	t := s.cfg.Topology()
	for _, a := range answers {
		var summary shard.Summary
		if cbor.Unmarshal(a.Summary, &summary) != nil {
			continue
		}
		from, via := peer, topology.Nobody
		if q.Relay && a.From != peer {
			from, via = a.From, peer
		}
		if _, exists := t.RegionOf(summary.Shard); exists && from != s.cfg.Mesh.Self() {
			age := max(a.Age, 0)
			s.news.noteVia(summary, asked.Add(-age-plan.Drift(age)), from, via)
		}
	}
}

func (s *Server) serveNews(_ context.Context, _ topology.NodeID, q newsQuestion) (answers []answer, _ error) {
	var ids []shard.ID
	if q.Relay {
		s.news.relayUntil.Store(int64(s.cfg.Clock.Now().Add(newsTimeout)))
		ids = s.cfg.Topology().Shards()
	} else {
		for _, p := range s.held() {
			if _, leading := p.group.Leading(); leading {
				ids = append(ids, p.id)
			}
		}
	}
	for _, id := range ids {
		// News is passed on only once, and with its source's name. Otherwise it would outlast a stolen node.
		if b, ok := s.news.of(id); ok && b.via == topology.Nobody && (q.Relay || b.from == s.cfg.Mesh.Self()) {
			answers = append(answers, answer{Summary: b.encoded(), Age: s.cfg.Clock.Now().Sub(b.stamped), From: b.from})
		}
	}
	return answers, nil
}
