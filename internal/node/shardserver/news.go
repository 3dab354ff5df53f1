package shardserver

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"prearm/api/topology"
	"prearm/internal/cluster/rpc"
	"prearm/internal/core/handover"
	"prearm/internal/core/shard"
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
}

type bulletin struct {
	shard.Summary
	// stamped is a time on this node's clock, at or before the stamp of the summary's entry.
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
	if cmp.Or(cmp.Compare(s.Loss, old.Loss), cmp.Compare(s.Assignment.Epoch, old.Assignment.Epoch), cmp.Compare(s.Index, old.Index)) > 0 {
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
		return from.State == topology.Removed
	})
}

// neighbours returns what one shard needs to know of the others.
func (n *news) neighbours(of shard.ID, now unit.Instant) (all []shard.Neighbour) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for id, b := range n.heard {
		neighbour := b.NewsFor(of)
		if now.Sub(b.stamped) > newsTimeout {
			neighbour.SpareCover = 0
		}
		if id != of {
			all = append(all, neighbour)
		}
	}
	slices.SortFunc(all, func(a, b shard.Neighbour) int { return cmp.Compare(a.Shard, b.Shard) })
	return all
}

// overdrafts returns what a borrower must give back to those of its lenders that cannot be heard.
func (n *news) overdrafts(own *shard.Summary, now unit.Instant, assignment func(shard.ID) shard.Assignment) (all []shard.Neighbour) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, loan := range own.Loans {
		b := n.heard[loan.Lender]
		if loan.Borrower != own.Shard || loan.Outstanding() == 0 || b != nil && now.Sub(b.stamped) <= newsTimeout {
			continue
		}
		var summaries []*shard.Summary
		for _, id := range slices.Sorted(maps.Keys(n.heard)) {
			summaries = append(summaries, &n.heard[id].Summary)
		}
		// A node whose fleet config is older than the shard's may know only an earlier share.
		if a := assignment(loan.Lender); a.Revision >= own.Assignment.Revision {
			if recalls := shard.Overdrafts(loan.Lender, a, summaries); len(recalls.Loans) > 0 {
				all = append(all, recalls.NewsFor(own.Shard))
			}
		}
	}
	return all
}

// addNews adds to a new entry the fleet's evidence of calm and, if they are due, the other shards' summaries.
func (p *proposer) addNews(e *shard.Entry, now unit.Instant) {
	p.server.news.dropRemoved(p.server.cfg.Topology())
	e.Calm = p.server.news.calm(now)
	interval := newsInterval
	if p.server.handingOver() {
		interval = handOverInterval / 2
	}
	if now.Sub(p.neighboursSentAt) >= interval {
		p.neighboursSentAt = now
		own, _ := p.server.news.of(p.id)
		e.Neighbours = append(p.server.news.neighbours(p.id, now), p.server.news.overdrafts(&own.Summary, now, p.server.cfg.Assignment)...)
	}
}

// idleTimeout returns how long the leader may go without proposing an entry.
func (p *proposer) idleTimeout() time.Duration {
	if own, _ := p.server.news.of(p.id); own.HandingOver && p.server.handingOver() {
		return handOverInterval - p.server.Time().Sub(0)%handOverInterval
	}
	return idle
}

// handingOver reports whether budget is moving between any shards.
func (s *Server) handingOver() bool { return s.CommitInterval() == handover.CommitInterval }

func (s *Server) gatherNews() {
	// A peer that is slow to answer is not asked again meanwhile, and holds up no other.
	var asking sync.Map
	for clock.Sleep(s.ctx, s.untilNews()) {
		s.news.dropRemoved(s.cfg.Topology())
		for _, node := range s.cfg.Topology().Members() {
			if node.ID == s.cfg.Mesh.Self() {
				continue
			}
			if _, busy := asking.LoadOrStore(node.ID, true); !busy {
				s.tasks.Go(func() {
					defer asking.Delete(node.ID)
					s.askForNews(node.ID)
				})
			}
		}
	}
}

// untilNews returns the time until peers are next asked. In calm all nodes ask at
// the same moments of the wall clock, which saves wake-ups.
func (s *Server) untilNews() time.Duration {
	if s.handingOver() {
		return handOverInterval - (s.Time().Sub(0)+handOverInterval/2)%handOverInterval
	}
	wall := s.cfg.Clock.Wall()
	return wall.Truncate(newsInterval).Add(newsInterval).Sub(wall)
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
