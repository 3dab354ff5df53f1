package shardserver

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"prearm/api/topology"
	"prearm/internal/cluster/rpc"
	"prearm/internal/core/directive"
	"prearm/internal/core/shard"
	"prearm/internal/core/standby"
	"prearm/internal/sys/clock"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

var witnessMethod = rpc.CBOR[notices, standby.Reply]("shard/witness")

// rollLife is how long the nodes and the shards' covers are taken not to have changed.
const rollLife = 2 * time.Second

// notices are those of the shards that a node leads, for one run of one witness.
type notices struct {
	Incarnation uint64
	All         []standby.Notice
}

// witnessing is a node's part in the leases of shares, as a witness and as a leader.
type witnessing struct {
	mu      sync.Mutex
	witness *standby.Witness
	tally   standby.Tally
	lapses  standby.Lapses
	// lastTheft is the newest that the witness has been emptied for.
	lastTheft uint64

	rollsMade unit.Instant
	nodes     []topology.NodeID
	takers    map[pool][]standby.Taker
}

// renewShares tells the witnesses, in turn, of the leases of the shards that this node leads. While
// a lease is changing or lapsing it tells them all.
func (s *Server) renewShares() {
	var asking sync.Map
	turn := int(s.cfg.Mesh.Self())
	for clock.Sleep(s.ctx, s.untilBeat(standby.Interval, 0)) {
		led, urgent := s.leases(), s.judgeLapses()
		if len(led) == 0 {
			continue
		}
		nodes := slices.DeleteFunc(s.cfg.Topology().Members(), func(n topology.Node) bool { return !s.cfg.Mesh.Reachable(n.ID) })
		count := min(len(nodes), standby.Fanout)
		if urgent || slices.ContainsFunc(led, func(e *lastEntry) bool { return e.summary.Standby.Changing }) {
			count = len(nodes)
		}
		for range count {
			turn++
			s.askOnce(&asking, nodes[turn%len(nodes)].ID, func(witness topology.NodeID) { s.tellWitness(witness, led) })
		}
	}
}

// leases returns the last entry of each shard that has a lease, and has lately committed under this node.
func (s *Server) leases() (led []*lastEntry) {
	now := s.cfg.Clock.Now()
	for _, p := range s.held() {
		if last := p.last.Load(); last != nil && len(last.notice.Lease.Witnesses) > 0 && now.Sub(last.ended) < newsTimeout {
			led = append(led, last)
		}
	}
	return led
}

// judgeLapses goes through the witnesses' replies, and reports whether any tells of a silent shard.
func (s *Server) judgeLapses() (anySilent bool) {
	w, now := &s.witnessing, s.cfg.Clock.Now()
	w.mu.Lock()
	defer w.mu.Unlock()
	life := newsTimeout + time.Duration(len(w.nodes)/standby.Fanout)*standby.Interval
	maps.DeleteFunc(w.tally, func(_ topology.NodeID, r standby.Reply) bool {
		anySilent = anySilent || len(r.Silences) > 0
		return now.Sub(r.Answered) > life
	})
	w.lapses = w.tally.Lapses()
	return anySilent
}

func (s *Server) tellWitness(witness topology.NodeID, led []*lastEntry) {
	seen, _ := s.cfg.Mesh.Heard(witness)
	asked := s.cfg.Clock.Now() // read second, so that the witness's clock has passed that reading
	q := notices{Incarnation: seen.Incarnation}
	for _, last := range led {
		n, age := last.notice, asked.Sub(last.stamped)
		n.Since = seen.Reading.Add(-age - 2*plan.Drift(age))
		q.All = append(q.All, n)
	}
	ctx, cancel := context.WithTimeout(s.ctx, newsTimeout)
	defer cancel()
	reply, err := witnessMethod.Call(ctx, s.cfg.Mesh.Peer(witness), q)
	if err != nil {
		return // its turn comes again
	}
	reply.Asked, reply.Answered = asked, s.cfg.Clock.Now()
	s.witnessing.mu.Lock()
	defer s.witnessing.mu.Unlock()
	s.witnessing.tally[witness] = reply
}

func (s *Server) serveWitness(_ context.Context, from topology.NodeID, q notices) (standby.Reply, error) {
	self, _ := s.cfg.Mesh.Heard(s.cfg.Mesh.Self())
	t, reply := s.cfg.Topology(), standby.Reply{Heard: make(map[shard.ID]uint64)}
	var lastTheft uint64
	if ids := t.Shards(); len(ids) > 0 {
		lastTheft = s.assignment(ids[0]).LastTheft
	}
	w := &s.witnessing
	w.mu.Lock()
	defer w.mu.Unlock()
	now := s.cfg.Clock.Now()
	if lastTheft > w.lastTheft { // no true lease might ever replace a forged one
		w.witness, w.lastTheft = standby.NewWitness(now), lastTheft
	}
	for _, n := range q.All {
		seated := t.Seats(topology.GroupID(n.Lease.Shard)).Has(from)
		if seated && q.Incarnation == self.Incarnation && w.witness.Hear(n, now) {
			reply.Heard[n.Lease.Shard] = n.Lease.Number
		}
	}
	reply.Silences = w.witness.Silences(now)
	return reply, nil
}

// A pool is the shards that can take over each other's shares.
type pool struct {
	group   string
	product contract.Product
}

func poolOf(a *directive.Assignment) pool { return pool{a.Group, a.Terms.Product} }

// standbyNews returns what the witnesses have said that concerns a shard, and its roll if that is not the one that it has.
func (s *Server) standbyNews(id shard.ID, sells pool, lease *standby.Lease, has standby.Roll, now unit.Instant) standby.News {
	w := &s.witnessing
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.nodes == nil || now.Sub(w.rollsMade) > rollLife {
		w.rollsMade = now
		w.nodes, w.takers = s.rolls()
	}
	news := standby.News{Renewal: w.tally.Renewal(lease, now), Lapses: w.lapses.For(id, now)}
	if roll := standby.NewRoll(id, w.nodes, w.takers[sells]); !roll.Like(has) {
		news.Roll = &roll
	}
	return news
}

func (s *Server) rolls() (nodes []topology.NodeID, takers map[pool][]standby.Taker) {
	t := s.cfg.Topology()
	for _, node := range t.Members() {
		nodes = append(nodes, node.ID)
	}
	takers = make(map[pool][]standby.Taker)
	for _, id := range t.Shards() {
		a := s.assignment(id)
		takers[poolOf(&a)] = append(takers[poolOf(&a)], standby.Taker{Shard: id, Most: a.Share.Percent(a.Cover)})
	}
	return nodes, takers
}
