package multiraft

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/hashicorp/raft"

	"prearm/api/topology"
	"prearm/internal/sys/clock"
)

// The library has one timeout, which sets both how often leaders send
// heartbeats and how soon they are replaced. We leave it long, and start
// elections ourselves: when the node's beats say that the leader is gone, a seat
// canvasses the others, and the best placed stands at once. The canvass does
// the work of a pre-vote. Safety rests on none of this.

// runElection works for an election for as long as the seat hears no leader.
func (g *Replica) runElection(out *transport) {
	began := time.Now()
	g.orphaned.Store(int64(g.host.Clock.Now()))
	// If it is foiled it stands again: at once while it is patient, and then ever later.
	var next time.Time
	var above uint64
	retry := patience
	for pause := probeInterval / 10; g.needsLeader(); pause = min(pause*3/2, probeInterval) {
		if g.store.last().before(g.voteBarrier.Load().last) {
			// The log that set the floor may since have been lost, or given up.
			if f := g.count(); f != nil {
				g.voteBarrier.Store(&voteBarrier{g.voteBarrier.Load().term, f.last})
			}
		}
		r := g.callRoll(2*probeInterval, func(roll) bool { return false })
		patient := time.Since(began) < patience
		due := time.Since(next) >= g.electionTime() || patient && out.lostToRival(r, above)
		if r.shouldStand(ranks(g.host.Topology(), g.id), patient) && g.needsLeader() && due {
			above = r.voteBarrier().term
			g.campaign(above)
			next, retry = time.Now().Add(retry), min(2*retry, raftTimeout)
		}
		if !clock.Sleep(g.ctx, pause) {
			return
		}
	}
}

// campaign has the library call an election now, for a term above the given one,
// by messages to itself.
func (g *Replica) campaign(term uint64) {
	node, anonymous := g.raft.Load(), raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax}
	if node.State() == raft.Candidate || g.replaceable() {
		term++ // only a new term ends a campaign before its timeout, or a resigned leader's reign
	}
	if term > node.CurrentTerm() {
		// An append that fits no log carries its term and nothing else.
		_, _ = g.deliver(g.ctx, &raft.AppendEntriesRequest{RPCHeader: anonymous, Term: term, PrevLogEntry: math.MaxUint64}, nil)
	}
	if node.State() == raft.Follower {
		_, _ = g.deliver(g.ctx, &raft.TimeoutNowRequest{RPCHeader: anonymous}, nil)
	}
}

// veteran reports whether the seat has applied an entry made since it started.
func (g *Replica) veteran() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.raft.Load() != nil && g.voteBarrier.Load().last.before(g.applied)
}

func (g *Replica) needsLeader() bool {
	_, led := g.host.Leader(g.id)
	return !led
}

// shouldStand reports whether a majority has lost the leader and the asker is
// the best of them. While patient, it also yields to a better seat that has yet
// to notice, and to an election under way, so that two do not split the vote.
func (r roll) shouldStand(rank [topology.Voters]int, patient bool) bool {
	own := r.answers[r.self]
	backers := 0
	for seat, a := range r.answers {
		if a == nil {
			continue
		}
		if a.leading && !a.resigned || patient && a.admitted && a.term > own.term {
			return false
		}
		ready := a.admitted && a.adrift
		if ready {
			backers++
		}
		better := r.better(rank, seat)
		if better && a.fit && (ready || patient) {
			return false
		}
	}
	return own.fit && backers > tolerated
}

// better reports whether a seat would make a better leader than the asker. Of
// equal logs a veteran's wins: the log has a reading of its clock, by which the
// ledger can bound the outage and need not empty its floor.
func (r roll) better(rank [topology.Voters]int, seat int) bool {
	switch own, a := r.answers[r.self], r.answers[seat]; {
	case own.last != a.last:
		return own.last.before(a.last)
	case own.veteran != a.veteran:
		return a.veteran
	default:
		return rank[seat] < rank[r.self]
	}
}

// ranks orders seats whose logs are equal. Groups differ in their first choice,
// which spreads leaders over the nodes, and in their second, which spreads a
// lost node's share.
func ranks(t topology.Topology, group GroupID) (rank [topology.Voters]int) {
	const n = topology.Voters
	seats := t.Seats(group)
	byNode := []int{0, 1, 2, 3, 4}
	slices.SortStableFunc(byNode, func(a, b int) int { return cmp.Compare(seats[a], seats[b]) })
	first, stride := slices.Index(byNode, t.FirstChoice(group)), 1+int(group)/n%(n-1)
	for place, seat := range byNode {
		rank[seat] = (place + n - first) * stride % n
	}
	return rank
}
