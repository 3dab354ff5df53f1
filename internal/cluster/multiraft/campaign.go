package multiraft

import (
	"context"
	"sync"

	"github.com/hashicorp/raft"

	"prearm/api/topology"
	"prearm/internal/cluster/raftstore"
	"prearm/internal/sys/clock"
	"prearm/protocol/unit"
)

// A voteTally counts this replica's votes in one term. A voter may lose its disk after
// voting, and then take a census that misses the new term. So a majority counts only if
// all of its votes were asked for within voteTimeout. A slow disk takes longer than that
// to save a vote, but can then repeat it at once, so each voter is asked again and again.
type voteTally struct {
	term uint64
	ctx  context.Context // ends when the election is won, or another begins
	end  context.CancelFunc

	mu      sync.Mutex
	asked   map[int]unit.Instant // when each seat's newest vote was asked for
	refused [topology.Voters]bool
	won     bool
}

// count takes a vote that was asked for at the given time.
func (t *voteTally) count(seat int, asked, now unit.Instant) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.asked[seat] = asked
	votes := 1 // its own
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

// RequestVote implements [raft.Transport]. It shows the library no vote until the tally says that the election is won.
func (e *elector) RequestVote(id raft.ServerID, _ raft.ServerAddress, req *raft.RequestVoteRequest, resp *raft.RequestVoteResponse) error {
	seat := raftstore.SeatOf(id)
	tally := e.tallyFor(req.Term)
	if tally == nil {
		return errNoVote
	}
	q := voteRequest{term: req.Term, last: position{Term: req.LastLogTerm, Index: req.LastLogIndex}, leaderLost: req.LeadershipTransfer}
	for again := true; again; again = clock.Sleep(tally.ctx, probeInterval) && e.campaigning(req.Term) {
		asked := e.rep.host.Clock.Now()
		vote, err := e.requestVote(tally.ctx, seat, q)
		if err != nil {
			continue
		}
		if !vote.ok {
			tally.refuse(seat)
			*resp = raft.RequestVoteResponse{Term: vote.term}
			return nil
		}
		tally.count(seat, asked, e.rep.host.Clock.Now())
	}
	if !tally.wonWith(seat) {
		return errNoVote
	}
	*resp = raft.RequestVoteResponse{Term: req.Term, Granted: true}
	return nil
}

func (e *elector) campaigning(term uint64) bool {
	node := e.rep.raft.Load()
	return node != nil && node.State() == raft.Candidate && node.CurrentTerm() == term
}

// RequestPreVote implements [raft.WithPreVote]. Only the library's own elections ask for pre-votes.
// Its timers know nothing of the disks, so it is held back for twice the time that one of ours may take.
func (e *elector) RequestPreVote(id raft.ServerID, _ raft.ServerAddress, req *raft.RequestPreVoteRequest, resp *raft.RequestPreVoteResponse) error {
	if e.rep.host.Clock.Now().Sub(unit.Instant(e.leaderLostAt.Load())) < 2*e.rep.electionTime() {
		return errNoVote
	}
	q := voteRequest{term: req.Term, last: position{Term: req.LastLogTerm, Index: req.LastLogIndex}, preVote: true}
	vote, err := e.requestVote(e.rep.ctx, raftstore.SeatOf(id), q)
	*resp = raft.RequestPreVoteResponse{Term: vote.term, Granted: vote.ok}
	return err
}

// requestVote gives no error but errNoVote: the library reads an error's text, and
// takes certain words in it for a granted pre-vote.
func (e *elector) requestVote(ctx context.Context, seat int, q voteRequest) (raftReply, error) {
	if e.rep.raft.Load() == nil || !e.barrier.Load().allow(q) {
		return raftReply{}, errNoVote
	}
	vote, err := e.rep.ask(ctx, seat, methodVote, q.append)
	if err != nil {
		return raftReply{}, errNoVote
	}
	return vote, nil
}
