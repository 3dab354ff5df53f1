package shardserver

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"prearm/api/topology"
	"prearm/internal/cluster/rpc"
	"prearm/internal/core/shard"
	"prearm/internal/sys/clock"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

var newsMethod = rpc.CBOR[struct{}, []answer]("shard/news")

const (
	// newsEvery is how often a node asks every other node for the summaries of the shards that it leads.
	newsEvery = 500 * time.Millisecond
	// handOverInterval, 100 ms, replaces newsEvery while any shard is handing over. That shard commits
	// at the same interval, and nodes ask halfway between its commits, when its summary is fresh.
	handOverInterval = shard.HandOverCommitInterval
	// newsLife, 2 s, is the age beyond which a summary is stale, and its shard's appetite counts as
	// zero. A loan to a shard that cannot be reached would be safe, but of no use until it came back.
	newsLife = 4 * newsEvery
)

// news holds the newest summary of each shard that has reached this node.
type news struct {
	mu    sync.Mutex
	heard map[shard.ID]*bulletin
	// restlessUntil is when the last summary of a restless shard becomes stale.
	restlessUntil unit.Instant
	// handOverUntil is the same for a shard that is handing over.
	handOverUntil unit.Instant
	// dipUntil is the same for a shard that is in a dip.
	dipUntil unit.Instant
}

type bulletin struct {
	shard.Summary
	// stamped is a time on this node's clock, at or before the stamp of the summary's entry.
	stamped unit.Instant
}

// An answer is a bulletin on its way to another node. Nodes pull news instead of pushing it, so that
// the asker can bound its age by its own clock.
type answer struct {
	Summary shard.Summary
	Age     time.Duration
}

// LastKnown returns the newest summary of a shard that has reached this node.
// It may be any age, so its floor is not capacity.
func (k *Server) LastKnown(id shard.ID) (shard.Summary, bool) {
	b, ok := k.news.of(id)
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

func (n *news) note(s shard.Summary, stamped unit.Instant) {
	n.mu.Lock()
	defer n.mu.Unlock()
	old := n.heard[s.Shard]
	if old == nil {
		old = new(bulletin)
	}
	// A shard that has lost entries goes back to a lower index, and perhaps to an earlier epoch.
	if cmp.Or(cmp.Compare(s.Loss, old.Loss), cmp.Compare(s.Assignment.Epoch, old.Assignment.Epoch), cmp.Compare(s.Index, old.Index)) > 0 {
		n.heard[s.Shard] = &bulletin{Summary: s, stamped: stamped}
		if s.HandingOver {
			n.handOverUntil = max(n.handOverUntil, stamped.Add(newsLife))
		}
		if inDip(&s) {
			n.dipUntil = max(n.dipUntil, stamped.Add(newsLife))
		}
		if restless(&s) {
			n.restlessUntil = max(n.restlessUntil, stamped.Add(newsLife))
		}
	}
}

// neighbours returns what one shard needs to know of the others.
func (n *news) neighbours(of shard.ID, now unit.Instant) (all []shard.Neighbour) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for id, b := range n.heard {
		neighbour := b.NewsFor(of)
		if now.Sub(b.stamped) > newsLife {
			neighbour.Appetite = 0
		}
		if id != of {
			all = append(all, neighbour)
		}
	}
	slices.SortFunc(all, func(a, b shard.Neighbour) int { return cmp.Compare(a.Shard, b.Shard) })
	return all
}

// addNews adds to a new entry the fleet's evidence of calm and, if they are due, the other shards' summaries.
func (s *proposer) addNews(e *shard.Entry, now unit.Instant) {
	e.Calm = s.k.news.calm(now)
	interval := newsEvery
	if s.k.handingOver() {
		interval = handOverInterval / 2
	}
	if now.Sub(s.traded) >= interval {
		s.traded = now
		e.Neighbours = s.k.news.neighbours(s.id, now)
	}
}

// idleTimeout returns how long the leader may go without proposing an entry.
func (s *proposer) idleTimeout() time.Duration {
	if own, _ := s.k.news.of(s.id); own.HandingOver && s.k.handingOver() {
		return handOverInterval - s.k.Time().Sub(0)%handOverInterval
	}
	return idle
}

// handingOver reports whether budget is moving between any shards.
func (k *Server) handingOver() bool { return k.CommitInterval() == shard.HandOverCommitInterval }

func (k *Server) gatherNews() {
	// A peer that is slow to answer is not asked again meanwhile, and holds up no other.
	var asking sync.Map
	for clock.Sleep(k.ctx, k.untilNews()) {
		for _, node := range k.cfg.Topology().Members() {
			if node.ID == k.cfg.Mesh.Self() {
				continue
			}
			if _, busy := asking.LoadOrStore(node.ID, true); !busy {
				k.tasks.Go(func() {
					defer asking.Delete(node.ID)
					k.askForNews(node.ID)
				})
			}
		}
	}
}

// untilNews returns the time until peers are next asked. In calm all nodes ask at
// the same moments of the wall clock, which saves wake-ups.
func (k *Server) untilNews() time.Duration {
	if k.handingOver() {
		return handOverInterval - (k.Time().Sub(0)+handOverInterval/2)%handOverInterval
	}
	wall := k.cfg.Clock.Wall()
	return wall.Truncate(newsEvery).Add(newsEvery).Sub(wall)
}

func (k *Server) askForNews(peer topology.NodeID) {
	ctx, cancel := context.WithTimeout(k.ctx, newsLife)
	defer cancel()
	asked := k.cfg.Clock.Now()
	answers, err := newsMethod.Call(ctx, k.cfg.Mesh.Peer(peer), struct{}{})
	if err != nil {
		return // it is asked again soon
	}
	for _, a := range answers {
		age := max(a.Age, 0)
		k.news.note(a.Summary, asked.Add(-age-plan.Drift(age)))
	}
}

func (k *Server) tellNews(context.Context, topology.NodeID, struct{}) ([]answer, error) {
	var led []answer
	for _, s := range k.held() {
		if _, leading := s.group.Leading(); !leading {
			continue
		}
		if b, ok := k.news.of(s.id); ok {
			led = append(led, answer{Summary: b.Summary, Age: k.cfg.Clock.Now().Sub(b.stamped)})
		}
	}
	return led, nil
}
