package shard

import (
	"math"
	"slices"
	"time"

	"prearm/internal/core/ledger"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// A shard polls its devices on whether the grid is calm. The word must be fresh,
// since each second of its age is a second of hole in a hand-over. It must also
// be beyond the reach of a few homes that lie or have a stuck sensor (promise 8).
//
// Liars can crowd into one poll, but cannot keep the honest out of it. So a poll
// goes by its worst votes: as many as a third of those that it expects.

const (
	// minPollInterval lets every beat close a poll, though beats come a little early or late.
	minPollInterval = HandOverCommitInterval * 3 / 4
	// minQuorum keeps a faulty meter or two from deciding a small shard's poll.
	minQuorum = 3
	// maxSurplus bounds the objections that a poll did not need, and leaves to the next.
	// Without them, chance would leave one of a small shard's polls in 70 to the liars.
	maxSurplus = 2 * minQuorum
	// noticeDelay is how much later than a silent home a third of the voters may see a dip.
	// It is the whole second of promise 1, and covers the dip's time to cross the grid.
	noticeDelay = time.Second
	// minSilenceTimeout outlasts a slow commit, however short the check-in period.
	minSilenceTimeout = 3 * time.Second
)

// A poll is the votes since it opened. Its times are on the fast hand.
type poll struct {
	opened  unit.Instant
	against int
	// Each vote for calm has a moment that it was surely cast after, and a length.
	moments []unit.Instant
	lengths []time.Duration
}

// A calm is what a shard's own devices have said of the grid.
type calm struct {
	poll poll
	// The last poll that was carried found length of calm, until this moment on the fast hand.
	until  unit.Instant
	length time.Duration

	// alarms counts the votes against calm since alarmsSince. When they last came
	// from a quarter of the devices, the grid was disturbed. Both are on the slow hand.
	alarms                 int
	alarmsSince, disturbed unit.Instant

	// votes counts all votes since votesSince. When they last came from an eighth of
	// the devices, the shard was heard. Both are on the slow hand.
	votes             int
	votesSince, heard unit.Instant
}

// A voter is when, on the fast hand, a device last voted for calm, and against it.
type voter struct {
	vouched, objected unit.Instant
}

// vote counts a request. A device may vote each way twice in the time in which an
// honest one checks in once.
func (s *Shard) vote(v *voter, q *checkin.Request, a *ledger.Account) {
	c, now := &s.calm, s.ledger.Now.Fast
	vouches := q.Calm >= plan.ReleasedAfter
	last := &v.objected
	if vouches {
		last = &v.vouched
	}
	if *last != 0 && now.Sub(*last) < s.assignment.Terms.CheckIn/2 {
		return
	}
	*last = now
	c.votes++
	if c.votes > s.ledger.Present/8 {
		c.votes = 0
		c.heard = s.ledger.Now.Slow
		c.votesSince = c.heard
	}
	switch {
	case !vouches:
		c.poll.against++
		c.alarms++
	case a.HeldSince() != 0:
		// The plan that it names was sent then, so this holds however long the request travelled.
		moment := a.HeldSince().Add(q.HeldFor - plan.Drift(q.HeldFor))
		c.poll.moments = append(c.poll.moments, min(moment, now))
		c.poll.lengths = append(c.poll.lengths, q.Calm)
	}
}

// countVotes ends an entry.
func (s *Shard) countVotes() {
	c, now, present := &s.calm, s.ledger.Now.Slow, s.ledger.Present
	if now.Sub(c.votesSince) > s.assignment.Terms.CheckIn {
		c.votes = 0
		c.votesSince = now
	}
	alarmed := c.alarms >= max(2, present/4)
	if alarmed {
		c.disturbed = now
	}
	if alarmed || now.Sub(c.alarmsSince) > s.assignment.Terms.CheckIn/2 {
		c.alarms = 0
		c.alarmsSince = now
	}
	s.closePoll()
}

// closePoll finds the calm that all but the worst votes vouch for, if the poll has
// been open for long enough that honest homes would have outvoted it in a dip.
func (s *Shard) closePoll() {
	c, p, now := &s.calm, &s.calm.poll, s.ledger.Now
	present, period := s.ledger.Present, s.assignment.Terms.CheckIn
	open := min(max(now.Fast.Sub(p.opened), HandOverCommitInterval), CalmCommitInterval)
	expected := int(time.Duration(present) * open / max(period, open))
	quorum := max(min(minQuorum, present/2), expected/3)
	if quorum > 0 {
		interval := max(minPollInterval, min(period, period*3*minQuorum/time.Duration(present)))
		if now.Fast.Sub(p.opened) < interval || p.against+len(p.moments) < 2*quorum {
			return
		}
	}
	if p.against < quorum {
		slices.Sort(p.moments)
		slices.Sort(p.lengths)
		rank := quorum - p.against - 1
		c.until = p.moments[rank].Add(-noticeDelay)
		c.length = p.lengths[rank]
		sinceAlarm := now.Slow.Sub(c.disturbed)
		if sinceAlarm < period {
			// Just after a storm the honest have all voted, and liars could have a poll to themselves.
			c.length = min(c.length, sinceAlarm+plan.ReleaseDwell)
		}
		s.noteCalm(s.ownCalm())
	}
	surplus := min(max(p.against-quorum, 0), maxSurplus)
	*p = poll{opened: now.Fast, against: surplus, moments: p.moments[:0], lengths: p.lengths[:0]}
}

// ownCalm returns the word of the last poll that was carried.
func (s *Shard) ownCalm() ledger.Calm {
	if s.calm.length < plan.ReleasedAfter {
		return ledger.Calm{}
	}
	return ledger.Calm{Age: s.ledger.Now.Fast.Sub(s.calm.until), For: s.calm.length}
}

// noteCalm passes word to the ledger. In a hand-over it frees the room at once.
func (s *Shard) noteCalm(word ledger.Calm) {
	news := s.ledger.NoteCalm(word)
	if news && s.fading() {
		s.ledger.Sweep()
	}
}

// silent reports whether hardly any device has been heard for three quarters of a
// check-in period. A shard of a few devices is given longer.
func (s *Shard) silent() bool {
	if s.enrolled() == 0 {
		return false
	}
	period := s.assignment.Terms.CheckIn
	timeout := max(minSilenceTimeout, period*3/4+4*period/time.Duration(s.enrolled()))
	return s.ledger.Now.Slow.Sub(max(s.calm.heard, s.roster.openedAt)) > timeout
}

func (c *calm) instants() []*unit.Instant {
	return []*unit.Instant{&c.poll.opened, &c.until, &c.alarmsSince, &c.disturbed, &c.votesSince, &c.heard}
}

func (c *calm) append(b []byte) []byte {
	for _, t := range c.instants() {
		b = wire.Int(b, *t)
	}
	b = wire.Uint(wire.Uint(wire.Uint(b, c.poll.against), c.alarms), c.votes)
	b = wire.List(wire.List(b, c.poll.moments, wire.Int), c.poll.lengths, wire.Int)
	return wire.Int(b, c.length)
}

func (c *calm) read(r *wire.Reader) {
	for _, t := range c.instants() {
		*t = unit.Instant(r.Int())
	}
	c.poll.against, c.alarms, c.votes = int(r.UpTo(math.MaxInt32)), int(r.UpTo(math.MaxInt32)), int(r.UpTo(math.MaxInt32))
	c.poll.moments = wire.ReadList(r, func(r *wire.Reader) unit.Instant { return unit.Instant(r.Int()) })
	c.poll.lengths = wire.ReadList(r, func(r *wire.Reader) time.Duration { return time.Duration(r.Int()) })
	if len(c.poll.moments) != len(c.poll.lengths) {
		r.Fail()
	}
	c.length = time.Duration(r.Int())
}
