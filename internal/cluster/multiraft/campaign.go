package multiraft

import (
	"context"
	"sync"

	"github.com/hashicorp/raft"

	"prearm/api/topology"
	"prearm/internal/sys/clock"
	"prearm/protocol/unit"
)

// A voteTally is this seat's bid to lead in one term. An old vote may be from a
// seat that has since lost its disk, and taken a census which missed the later
// voters' new term. So votes count only together, within voteLife. A slow disk
// takes longer than that to save one, but a vote that is saved can be given
// again at once, so each voter is asked until a majority's are fresh.
type voteTally struct {
	term uint64
	ctx  context.Context // ends when it is won, or another begins
	end  context.CancelFunc

	mu      sync.Mutex
	asked   map[int]unit.Instant // for each seat's newest vote
	refused [topology.Voters]bool
	won     bool
}

// count takes a vote that was asked for at the given time.
func (c *voteTally) count(seat int, asked, now unit.Instant) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.asked[seat] = asked
	votes := 1 // its own
	for _, began := range c.asked {
		if now.Sub(began) <= voteLife {
			votes++
		}
	}
	if votes > tolerated {
		c.won = true
		c.end()
	}
}

func (c *voteTally) refuse(seat int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.refused[seat] = true
}

// wonWith reports whether the campaign is won, and a seat voted for it.
func (c *voteTally) wonWith(seat int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, voted := c.asked[seat]
	return c.won && voted
}

// campaignFor returns nil if a later one has begun.
func (t *transport) campaignFor(term uint64) *voteTally {
	t.campaignMu.Lock()
	defer t.campaignMu.Unlock()
	if t.campaign == nil || term > t.campaign.term {
		if t.campaign != nil {
			t.campaign.end()
		}
		t.campaign = &voteTally{term: term, asked: map[int]unit.Instant{}}
		t.campaign.ctx, t.campaign.end = context.WithCancel(t.ctx)
	}
	if term < t.campaign.term {
		return nil
	}
	return t.campaign
}

// lostToRival reports whether the roll shows that a rival has spoilt this seat's
// campaign for a term above the given one: by deposing it once it had won, or by
// splitting the vote so that neither side is a majority.
func (t *transport) lostToRival(r roll, above uint64) bool {
	t.campaignMu.Lock()
	c := t.campaign
	t.campaignMu.Unlock()
	if c == nil || c.term <= above {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.term < r.voteBarrier().term {
		return c.won
	}
	var against, others int
	for seat, a := range r.answers {
		if c.refused[seat] {
			against++
		} else if a != nil {
			others++
		}
	}
	return against <= tolerated && others <= tolerated
}

// RequestVote shows the library no vote until the campaign is won.
func (t *transport) RequestVote(id raft.ServerID, _ raft.ServerAddress, req *raft.RequestVoteRequest, resp *raft.RequestVoteResponse) error {
	c, seat := t.campaignFor(req.Term), seatOf(id)
	if c == nil {
		return errNoVote
	}
	q := voteRequest{term: req.Term, last: position{req.LastLogTerm, req.LastLogIndex}, canvassed: req.LeadershipTransfer}
	for again := true; again; again = clock.Sleep(c.ctx, probeInterval) && t.campaigning(req.Term) {
		asked := t.host.Clock.Now()
		v, err := t.requestVote(c.ctx, seat, q)
		if err != nil {
			continue
		}
		if !v.yes {
			c.refuse(seat)
			*resp = raft.RequestVoteResponse{Term: v.term}
			return nil
		}
		c.count(seat, asked, t.host.Clock.Now())
	}
	if !c.wonWith(seat) {
		return errNoVote
	}
	*resp = raft.RequestVoteResponse{Term: req.Term, Granted: true}
	return nil
}

func (t *transport) campaigning(term uint64) bool {
	node := t.raft.Load()
	return node != nil && node.State() == raft.Candidate && node.CurrentTerm() == term
}

// RequestPreVote holds back the library's own elections for as long as one of
// ours may take: its timers know nothing of the disks.
func (t *transport) RequestPreVote(id raft.ServerID, _ raft.ServerAddress, req *raft.RequestPreVoteRequest, resp *raft.RequestPreVoteResponse) error {
	if t.host.Clock.Now().Sub(unit.Instant(t.orphaned.Load())) < 2*t.electionTime() {
		return errNoVote
	}
	v, err := t.requestVote(t.ctx, seatOf(id), voteRequest{term: req.Term, last: position{req.LastLogTerm, req.LastLogIndex}, trial: true})
	*resp = raft.RequestPreVoteResponse{Term: v.term, Granted: v.yes}
	return err
}

// requestVote gives no error but errNoVote: the library reads an error's text, and
// takes certain words in it for a granted pre-vote.
func (t *transport) requestVote(ctx context.Context, seat int, q voteRequest) (verdict, error) {
	if t.raft.Load() == nil || !t.voteBarrier.Load().allow(q) {
		return verdict{}, errNoVote
	}
	q.loss = t.store.loss.Load()
	v, err := t.ask(ctx, seat, methodVote, q.append)
	if err != nil {
		return verdict{}, errNoVote
	}
	return v, nil
}
