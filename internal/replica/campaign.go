package replica

import (
	"context"
	"sync"

	"github.com/hashicorp/raft"

	"prearm/internal/clock"
	"prearm/internal/unit"
)

// A campaign is this seat's bid to lead in one term. An old vote may be from a
// seat that has since lost its disk, and taken a census which missed the later
// voters' new term. So votes count only together, within voteLife. A slow disk
// takes longer than that to save one, but a vote that is saved can be given
// again at once, so each voter is asked until a majority's are fresh.
type campaign struct {
	term uint64
	ctx  context.Context // ends when it is won, or another begins
	end  context.CancelFunc

	mu    sync.Mutex
	asked map[int]unit.Instant // for each seat's newest vote
	won   bool
}

// count takes a vote that was asked for at the given time.
func (c *campaign) count(seat int, asked, now unit.Instant) {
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

func (c *campaign) isWon() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.won
}

// campaignFor returns nil if a later one has begun.
func (t *transport) campaignFor(term uint64) *campaign {
	t.campaignMu.Lock()
	defer t.campaignMu.Unlock()
	if t.campaign == nil || term > t.campaign.term {
		if t.campaign != nil {
			t.campaign.end()
		}
		t.campaign = &campaign{term: term, asked: map[int]unit.Instant{}}
		t.campaign.ctx, t.campaign.end = context.WithCancel(t.ctx)
	}
	if term < t.campaign.term {
		return nil
	}
	return t.campaign
}

// RequestVote shows the library no vote until the campaign is won.
func (t *transport) RequestVote(id raft.ServerID, _ raft.ServerAddress, req *raft.RequestVoteRequest, resp *raft.RequestVoteResponse) error {
	c := t.campaignFor(req.Term)
	q := bid{term: req.Term, last: position{req.LastLogTerm, req.LastLogIndex}, canvassed: req.LeadershipTransfer}
	for c != nil && t.campaigning(req.Term) {
		asked := t.host.Clock.Now()
		v, err := t.solicit(seatOf(id), q)
		if err != nil {
			return err
		}
		if v.yes {
			c.count(seatOf(id), asked, t.host.Clock.Now())
			clock.Sleep(c.ctx, beat)
		}
		if !v.yes || c.isWon() {
			*resp = raft.RequestVoteResponse{Term: v.term, Granted: v.yes}
			return nil
		}
	}
	return errNoVote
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
	v, err := t.solicit(seatOf(id), bid{term: req.Term, last: position{req.LastLogTerm, req.LastLogIndex}, trial: true})
	*resp = raft.RequestPreVoteResponse{Term: v.term, Granted: v.yes}
	return err
}

// solicit gives no error but errNoVote: the library reads an error's text, and
// takes certain words in it for a granted pre-vote.
func (t *transport) solicit(seat int, q bid) (verdict, error) {
	if t.raft.Load() == nil || !t.floors.Load().allow(q) {
		return verdict{}, errNoVote
	}
	v, err := t.ask(t.ctx, seat, methodVote, q.append)
	if err != nil {
		return verdict{}, errNoVote
	}
	return v, nil
}
