package multiraft

import (
	"context"
	"maps"
	"sync"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"prearm/api/topology"
	"prearm/internal/sys/clock"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// A voteTally counts this replica's votes in one term. A voter may lose its disk after
// voting, and then take a census that misses the new term. So a majority counts only if
// all of its votes were asked for within voteTimeout. A slow disk takes longer than that
// to save a vote, but can then repeat it at once, so each voter is asked again and again.
type voteTally struct {
	term uint64
	ctx  context.Context // ends when the election is won, or another begins
	end  context.CancelFunc
	// ownFrom is when its own vote begins to count. The library needs that vote on disk, or else three others.
	// So a candidate whose disk is slow gives a third voter a moment to answer.
	ownFrom unit.Instant

	mu      sync.Mutex
	asked   map[int]unit.Instant // when each seat's newest vote was asked for
	voters  lineup               // as it was when those were asked for
	refused [topology.Voters]bool
	won     bool
}

// count takes a vote that a process was asked for at the given time. It drops those of any that have since been replaced.
func (t *voteTally) count(seat int, voter member, latest lineup, asked, now unit.Instant) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.asked[seat], t.voters[seat] = asked, voter
	maps.DeleteFunc(t.asked, func(seat int, _ unit.Instant) bool {
		return !t.won && t.voters[seat].generation < latest[seat].generation
	})
	votes := 0
	if now >= t.ownFrom {
		votes++
	}
	for _, began := range t.asked {
		if now.Sub(began) <= voteTimeout {
			votes++
		}
	}
	if votes > maxFaults {
		t.won = true
		t.end()
	}
}

func (t *voteTally) refuse(seat int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.refused[seat] = true
}

// wonWith reports whether the election is won, and the given seat voted for us.
func (t *voteTally) wonWith(seat int) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	_, voted := t.asked[seat]
	return t.won && voted
}

// tallyFor returns a term's tally, or nil if a later campaign has begun.
func (e *elector) tallyFor(term uint64) *voteTally {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.tally == nil || term > e.tally.term {
		if e.tally != nil {
			e.tally.end()
		}
		e.tally = &voteTally{term: term, asked: map[int]unit.Instant{}}
		e.tally.ctx, e.tally.end = context.WithCancel(e.rep.ctx)
		if h := e.rep.host; h.disk.lag() > max(probeInterval, slowRatio*e.rep.majorityLag()) {
			e.tally.ownFrom = h.Clock.Now().Add(probeInterval)
		}
	}
	if term < e.tally.term {
		return nil
	}
	return e.tally
}

// lostToRival reports whether the survey shows that a rival has spoilt our campaign
// for a term above the given one: by deposing us once we had won, or by splitting the
// vote so that neither side is a majority.
func (e *elector) lostToRival(s survey, above uint64) bool {
	e.mu.Lock()
	t := e.tally
	e.mu.Unlock()
	if t == nil || t.term <= above {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.term < s.voteBarrier().term {
		return t.won
	}
	var against, others int
	for seat, a := range s.answers {
		if t.refused[seat] {
			against++
		} else if a != nil {
			others++
		}
	}
	return against <= maxFaults && others <= maxFaults
}

// campaign calls an election, for a term above the given one and its own. A leader does so only if it has resigned.
func (rep *Replica) campaign(above uint64) {
	rep.drive(func(node raftNode) {
		if rep.inDoubt() {
			return
		}
		rep.raiseTerm(node, above)
		if rep.replaceable() {
			node.abdicate()
		}
		_ = node.Campaign() // always nil
	})
}

// solicit asks a seat for its vote. It shows the library no vote until the tally says that the election is won.
func (e *elector) solicit(seat int, q voteRequest) {
	rep, tally := e.rep, e.tallyFor(q.term)
	if tally == nil || !e.barrier.Load().allow(q) {
		return
	}
	show := func(v voteReply) {
		rep.drive(func(node raftNode) {
			node.step(seat, raftpb.MsgVoteResp, max(v.term, q.term), &raftpb.Message{Reject: new(!v.granted)})
		})
	}
	for again := true; again; again = clock.Sleep(tally.ctx, probeInterval) && rep.state() == raft.StateCandidate && rep.term() == q.term {
		if !e.barrier.Load().allow(q) { // it has taken the census again
			return
		}
		asked, voter := rep.host.Clock.Now(), rep.lineup()[seat]
		vote, err := rep.askForVote(tally.ctx, seat, q)
		if err != nil {
			continue
		}
		if !vote.granted {
			tally.refuse(seat)
			show(vote)
			return
		}
		tally.count(seat, voter, rep.lineup(), asked, rep.host.Clock.Now())
	}
	if tally.wonWith(seat) {
		show(voteReply{q.term, true})
	}
}

func (rep *Replica) askForVote(ctx context.Context, seat int, q voteRequest) (voteReply, error) {
	reply, err := rep.call(ctx, seat, methodVote, q.append)
	if err != nil {
		return voteReply{}, err
	}
	return decodeVoteReply(reply)
}

func (rep *Replica) serveVote(ctx context.Context, from int, r *wire.Reader) ([]byte, error) {
	q := readVoteRequest(r)
	if err := r.End(); err != nil {
		return nil, err
	}
	if !rep.started() || !rep.elector.barrier.Load().allow(q) || q.term <= rep.store.Loss().Number {
		return nil, errNoVote
	}
	if q.invited && q.term > rep.term() {
		rep.elector.yield()
	}
	answer := rep.drive(func(node raftNode) {
		node.step(from, raftpb.MsgVote, q.term, &raftpb.Message{LogTerm: &q.last.Term, Index: &q.last.Index})
	})
	vote := voteReply{rep.term(), answer != nil && !answer.GetReject()}
	rep.remember() // the term, or it falls silent
	return vote.encode(), rep.store.Log.Unsynced().Wait(ctx)
}
