package shardserver

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"

	"prearm/api/topology"
	"prearm/internal/cluster/rpc"
	"prearm/internal/core/directive"
	"prearm/internal/core/handover"
	"prearm/internal/core/shard"
	"prearm/internal/core/standby"
	"prearm/protocol/unit"
)

var newsMethod = rpc.CBOR[newsQuestion, []answer]("shard/news")

const (
	// newsInterval is how often a node asks for the summaries of the shards that others lead.
	newsInterval = 500 * time.Millisecond
	// handOverInterval, 100 ms, replaces newsInterval while any shard is handing over. That shard commits
	// at the same interval, and nodes ask halfway between its commits, when its summary is fresh.
	handOverInterval = handover.CommitInterval
	// newsTimeout, 2 s, is the age beyond which a summary is stale.
	newsTimeout = 4 * newsInterval
	// slowestPace is the time between a shard's commits on the slowest disks that are to cost only time.
	slowestPace = 2500 * time.Millisecond
)

// news holds the newest summary of each shard that has reached this node.
type news struct {
	mu    sync.Mutex
	heard map[shard.ID]*bulletin
	// handOverUntil is when the last summary of a shard that is handing over becomes stale.
	handOverUntil unit.Instant
	// dipUntil is the same for a shard that is in a dip.
	dipUntil unit.Instant

	// relayUntil is how long this node gathers news for the others that have asked it to.
	relayUntil atomic.Int64

	latest atomic.Pointer[overview]
}

type bulletin struct {
	shard.Summary
	// stamped is a time on this node's clock, at or before the stamp of the summary's entry, or when the shard was last seen at rest.
	stamped unit.Instant
	// pace is how long after the shard's previous bulletin that was.
	pace time.Duration
	// from is the leader that gave it, and via is the node that passed it on, if any.
	from, via topology.NodeID
	encoded   func() cbor.RawMessage
}

// stopped reports whether the shard has missed four bulletins, at its own pace.
func (b *bulletin) stopped(now unit.Instant) bool {
	return now.Sub(b.stamped) > max(newsTimeout, 4*min(b.pace, slowestPace))
}

// spareCover is then zero. A loan to a shard that cannot be reached would be safe, but of no use until it came back.
func (b *bulletin) spareCover(now unit.Instant) unit.Watts {
	if b.stopped(now) {
		return 0
	}
	return b.SpareCover
}

// An answer is a bulletin on its way to another node. Nodes pull news instead of pushing it, so that
// the asker can bound its age by its own clock.
type answer struct {
	Summary cbor.RawMessage
	Age     time.Duration
	From    topology.NodeID
}

// LastKnown returns the newest summary of a shard that has reached this node.
// It may be any age, so its floor is not capacity.
func (s *Server) LastKnown(id shard.ID) (shard.Summary, bool) {
	b, ok := s.news.of(id)
	return b.Summary, ok
}

// Lately is [Server.LastKnown], but has nothing of a shard whose summaries have stopped coming.
func (s *Server) Lately(id shard.ID) (shard.Summary, bool) {
	b, ok := s.news.of(id)
	return b.Summary, ok && !b.stopped(s.cfg.Clock.Now())
}

// assignment returns what is asked of a shard now.
func (s *Server) assignment(id shard.ID) directive.Assignment {
	return s.cfg.Assignment(id, s.LastKnown)
}

// DropNews forgets what has been heard of a shard, whose number has gone to a new one.
func (s *Server) DropNews(id shard.ID) {
	s.news.mu.Lock()
	defer s.news.mu.Unlock()
	delete(s.news.heard, id)
	s.news.latest.Store(nil)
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
	n.noteVia(s, stamped, from, topology.Nobody)
}

func (n *news) noteVia(s shard.Summary, stamped unit.Instant, from, via topology.NodeID) {
	n.mu.Lock()
	defer n.mu.Unlock()
	old := n.heard[s.Shard]
	if old == nil {
		old = new(bulletin)
	}
	// A shard that has lost entries goes back to a lower index, and perhaps to an earlier epoch.
	order := cmp.Or(cmp.Compare(s.Loss, old.Loss), cmp.Compare(s.Assignment.Epoch, old.Assignment.Epoch), cmp.Compare(s.Index, old.Index))
	if stillAtRest := order == 0 && s.AtRest && stamped > old.stamped; order > 0 || stillAtRest {
		b := &bulletin{Summary: s, stamped: stamped, from: from, via: via}
		if old.Index != 0 {
			b.pace = stamped.Sub(old.stamped)
		}
		b.encoded = sync.OnceValue(func() cbor.RawMessage {
			encoded, _ := cbor.Marshal(&b.Summary) // a summary always encodes
			return encoded
		})
		n.heard[s.Shard] = b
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
		via, _ := t.Node(b.via)
		removed := from.State == topology.Removed || via.State == topology.Removed
		if removed {
			n.latest.Store(nil)
		}
		return removed
	})
}

// neighbours returns what one shard needs to know of the others: of all that have been heard, of its lenders, and of those that have lapsed.
func (n *news) neighbours(own *shard.Summary, now unit.Instant, assignment func(shard.ID) directive.Assignment, lapses ...standby.Lapse) (all []shard.Neighbour) {
	n.mu.Lock()
	bulletins := maps.Clone(n.heard) // since an assignment may depend on the news
	n.mu.Unlock()
	ids := slices.Collect(maps.Keys(bulletins))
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
		b, heard := bulletins[id]
		if heard && now.Sub(b.stamped) <= newsTimeout {
			all = append(all, b.NewsFor(own.Shard))
			continue
		}
		a := assignment(id)
		last := &shard.Summary{Shard: id, Assignment: a}
		var cover unit.Watts
		if heard && b.Assignment.Epoch >= a.Epoch {
			last, cover = &b.Summary, b.spareCover(now)
		}
		neighbour := last.NewsFor(own.Shard)
		neighbour.SpareCover = cover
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
	own, _ := p.server.news.of(p.id)
	e.Calm, e.Rest = fleet.aged(fleet.calm[own.Band], now), fleet.aged(fleet.rest[own.Band], now)
	interval := newsInterval * 3 / 4 // which is every second beat
	if p.server.handingOver() {
		interval = handOverInterval / 2
	}
	if now.Sub(p.neighboursSentAt) >= interval {
		p.neighboursSentAt = now
		own.Shard = p.id // even before its first summary
		if fleet.trades(&own.Summary) || len(e.Standby.Lapses) > 0 {
			e.Neighbours = p.server.news.neighbours(&own.Summary, now, p.server.assignment, e.Standby.Lapses...)
		} else {
			e.Neighbours = fleet.others(&own.Summary)
		}
	}
}

// handingOver reports whether budget is moving between any shards.
func (s *Server) handingOver() bool { return s.CommitInterval() == handover.CommitInterval }
