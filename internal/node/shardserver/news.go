package shardserver

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"prearm/api/topology"
	"prearm/internal/cluster/rpc"
	"prearm/internal/core/handover"
	"prearm/internal/core/shard"
	"prearm/internal/core/standby"
	"prearm/internal/sys/clock"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

var newsMethod = rpc.CBOR[struct{}, []answer]("shard/news")

const (
	// newsInterval is how often a node asks every other node for the summaries of the shards that it leads.
	newsInterval = 500 * time.Millisecond
	// handOverInterval, 100 ms, replaces newsInterval while any shard is handing over. That shard commits
	// at the same interval, and nodes ask halfway between its commits, when its summary is fresh.
	handOverInterval = handover.CommitInterval
	// newsTimeout, 2 s, is the age beyond which a summary is stale, and its shard's spare cover counts as
	// zero. A loan to a shard that cannot be reached would be safe, but of no use until it came back.
	newsTimeout = 4 * newsInterval
)

// news holds the newest summary of each shard that has reached this node.
type news struct {
	mu    sync.Mutex
	heard map[shard.ID]*bulletin
	// handOverUntil is when the last summary of a shard that is handing over becomes stale.
	handOverUntil unit.Instant
	// dipUntil is the same for a shard that is in a dip.
	dipUntil unit.Instant

	latest atomic.Pointer[overview]
}

type bulletin struct {
	shard.Summary
	// stamped is a time on this node's clock, at or before the stamp of the summary's entry, or when the shard was last seen at rest.
	stamped unit.Instant
	// from is the node that gave it.
	from topology.NodeID
}

// An answer is a bulletin on its way to another node. Nodes pull news instead of pushing it, so that
// the asker can bound its age by its own clock.
type answer struct {
	Summary shard.Summary
	Age     time.Duration
}

// LastKnown returns the newest summary of a shard that has reached this node.
// It may be any age, so its floor is not capacity.
func (s *Server) LastKnown(id shard.ID) (shard.Summary, bool) {
	b, ok := s.news.of(id)
	return b.Summary, ok
}

func (n *news) of(id shard.ID) (bulletin, bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if b := n.heard[id]; b != nil {
		return *b, true
	}
	return bulletin{}, false
}

func (n *news) note(s shard.Summary, stamped unit.Instant, from topology.NodeID) {
	n.mu.Lock()
	defer n.mu.Unlock()
	old := n.heard[s.Shard]
	if old == nil {
		old = new(bulletin)
	}
	// A shard that has lost entries goes back to a lower index, and perhaps to an earlier epoch.
	order := cmp.Or(cmp.Compare(s.Loss, old.Loss), cmp.Compare(s.Assignment.Epoch, old.Assignment.Epoch), cmp.Compare(s.Index, old.Index))
	if stillAtRest := order == 0 && s.AtRest && stamped > old.stamped; order > 0 || stillAtRest {
		n.heard[s.Shard] = &bulletin{Summary: s, stamped: stamped, from: from}
		if s.HandingOver {
			n.handOverUntil = max(n.handOverUntil, stamped.Add(newsTimeout))
		}
		if inDip(&s) {
			n.dipUntil = max(n.dipUntil, stamped.Add(newsTimeout))
		}
	}
}

// dropRemoved forgets what nodes said that have been removed since. One may have been stolen, and have
// given a summary that no true one would ever replace.
func (n *news) dropRemoved(t topology.Topology) {
	n.mu.Lock()
	defer n.mu.Unlock()
	maps.DeleteFunc(n.heard, func(_ shard.ID, b *bulletin) bool {
		from, _ := t.Node(b.from)
		if from.State == topology.Removed {
			n.latest.Store(nil)
		}
		return from.State == topology.Removed
	})
}

// neighbours returns what one shard needs to know of the others: of all that have been heard, of its lenders, and of those that have lapsed.
func (n *news) neighbours(own *shard.Summary, now unit.Instant, assignment func(shard.ID) shard.Assignment, lapses ...standby.Lapse) (all []shard.Neighbour) {
	n.mu.Lock()
	defer n.mu.Unlock()
	ids := slices.Collect(maps.Keys(n.heard))
	for _, loan := range own.Loans {
		if loan.Outstanding() > 0 {
			ids = append(ids, loan.Lender)
		}
	}
	for i := range lapses {
		ids = append(ids, lapses[i].Shard)
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		if id == own.Shard {
			continue
		}
		b, heard := n.heard[id]
		if heard && now.Sub(b.stamped) <= newsTimeout {
			all = append(all, b.NewsFor(own.Shard))
			continue
		}
		a := assignment(id)
		last := &shard.Summary{Shard: id, Assignment: a}
		if heard && b.Assignment.Epoch >= a.Epoch {
			last = &b.Summary
		}
		neighbour := last.NewsFor(own.Shard)
		neighbour.SpareCover = 0
		// A node whose fleet config is older than either shard's may know only an earlier share.
		if a.Revision >= max(own.Assignment.Revision, last.Assignment.Revision) {
			neighbour.Unheard, neighbour.ShareNow = true, a.Share
		}
		all = append(all, neighbour)
	}
	return all
}

// addNews adds to a new entry the fleet's evidence of calm and, if they are due, the other shards' summaries.
func (p *proposer) addNews(e *shard.Entry, now unit.Instant) {
	p.server.news.dropRemoved(p.server.cfg.Topology())
	fleet := p.server.news.overview(now)
	e.Calm = fleet.calmAt(now)
	interval := newsInterval * 3 / 4 // which is every second beat
	if p.server.handingOver() {
		interval = handOverInterval / 2
	}
	if now.Sub(p.neighboursSentAt) >= interval {
		p.neighboursSentAt = now
		own, _ := p.server.news.of(p.id)
		own.Shard = p.id // even before its first summary
		if fleet.trades(&own.Summary) || len(e.Standby.Lapses) > 0 {
			e.Neighbours = p.server.news.neighbours(&own.Summary, now, p.server.cfg.Assignment, e.Standby.Lapses...)
		} else {
			e.Neighbours = fleet.others(&own.Summary)
		}
	}
}

// handingOver reports whether budget is moving between any shards.
func (s *Server) handingOver() bool { return s.CommitInterval() == handover.CommitInterval }

func (s *Server) gatherNews() {
	var asking sync.Map
	for clock.Sleep(s.ctx, s.untilNews()) {
		s.news.dropRemoved(s.cfg.Topology())
		for _, node := range s.cfg.Topology().Members() {
			if node.ID != s.cfg.Mesh.Self() {
				s.askOnce(&asking, node.ID, s.askForNews)
			}
		}
	}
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
func (s *Server) untilNews() time.Duration {
	if s.handingOver() {
		return handOverInterval - (s.Time().Sub(0)+handOverInterval/2)%handOverInterval
	}
	return s.untilBeat(newsInterval, 0)
}

// untilBeat returns the time until the wall clock is next so far past a multiple of an interval.
func (s *Server) untilBeat(interval, past time.Duration) time.Duration {
	wall := s.cfg.Clock.Wall().Add(-past)
	return wall.Truncate(interval).Add(interval).Sub(wall)
}

func (s *Server) askForNews(peer topology.NodeID) {
	ctx, cancel := context.WithTimeout(s.ctx, newsTimeout)
	defer cancel()
	asked := s.cfg.Clock.Now()
	answers, err := newsMethod.Call(ctx, s.cfg.Mesh.Peer(peer), struct{}{})
	if err != nil {
		return // it is asked again soon
	}
	for _, a := range answers {
		if _, exists := s.cfg.Topology().RegionOf(a.Summary.Shard); !exists {
			continue
		}
		age := max(a.Age, 0)
		s.news.note(a.Summary, asked.Add(-age-plan.Drift(age)), peer)
	}
}

func (s *Server) serveNews(context.Context, topology.NodeID, struct{}) ([]answer, error) {
	var led []answer
	for _, p := range s.held() {
		if _, leading := p.group.Leading(); !leading {
			continue
		}
		if b, ok := s.news.of(p.id); ok && b.from == s.cfg.Mesh.Self() { // hearsay would outlast its source
			led = append(led, answer{Summary: b.Summary, Age: s.cfg.Clock.Now().Sub(b.stamped)})
		}
	}
	return led, nil
}
