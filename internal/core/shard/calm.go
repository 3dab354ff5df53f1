package shard

import (
	"math"
	"slices"
	"time"

	"prearm/internal/core/handover"
	"prearm/internal/core/ledger"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// Each check-in is a vote on whether the grid is calm, and a shard counts the votes in polls. The result must
// be fresh, since each second of its age leaves the reserve short for a second in a hand-over. And a few homes
// that lie or have a stuck sensor must not be able to change it (promise 8).
//
// Liars can crowd into one poll, but cannot keep honest homes out of it. So the least calm votes
// decide a poll. Their number, the quorum, is a third of the votes that it expects.

const (
	// minPollInterval, 75 ms, lets every commit of a hand-over close a poll, even one that
	// comes a little early.
	minPollInterval = handover.CommitInterval * 3 / 4
	// minQuorum keeps a faulty meter or two from deciding a small shard's poll.
	minQuorum = 3
	// minVoters is enough homes to decide a poll, however many others are away.
	minVoters = 20 * minQuorum
	// maxSurplus bounds the votes against calm, beyond its quorum, that a poll carries over to the
	// next. With no carry-over, liars would by chance decide one in 70 of a small shard's polls.
	maxSurplus = 2 * minQuorum
	// noticeDelay is how much later than a silent home a third of the voters may see a dip.
	// It is the whole second of promise 1, and covers the dip's time to cross the grid.
	noticeDelay = time.Second
	// minSilenceTimeout keeps one slow commit from making a shard seem silent, however short the
	// check-in period.
	minSilenceTimeout = 3 * time.Second
)

// A poll is the votes since it opened. Its times are on the fast clock.
type poll struct {
	opened  unit.Instant
	against int
	// For each vote for calm: the earliest moment at which it can have been cast, how long the
	// calm had lasted, and in which band.
	moments []unit.Instant
	lengths []time.Duration
	bands   []plan.Band
}

// A question is put to the devices in one poll after another.
type question struct {
	poll poll
	// The last poll that said yes: it had been so in band for length at the moment until, on the fast clock.
	until  unit.Instant
	length time.Duration
	band   plan.Band

	// alarms counts the votes against since alarmsSince. disturbed is when that count last
	// reached a quarter of the devices. Both times are on the slow clock.
	alarms                 int
	alarmsSince, disturbed unit.Instant
}

// A calm is what a shard's own devices have said of the grid.
type calm struct {
	question // whether the grid is calm
	// rest asks less: whether frequency has kept clear of the trigger. Lines end then, though it may stay under the release for minutes.
	rest    question
	watches []watch // one for each band, at most
	// earlierTestsEnd is the latest end of the tests that the assignment no longer names.
	earlierTestsEnd unit.UTC

	// votes counts all votes since votesSince. heard is when that count last passed an eighth of the
	// devices. Both times are on the slow clock.
	votes             int
	votesSince, heard unit.Instant
	// returnBy, on the slow clock, is handover.ReturnWindow after the shard was last silent.
	returnBy unit.Instant
	// dueByOldPeriod, on the slow clock, is the earliest that it may be silent, after a change of its check-in period.
	dueByOldPeriod unit.Instant
}

// A voter is when, on the fast clock, a device last voted for calm, and against it.
type voter struct {
	votedCalmAt, votedAgainstAt unit.Instant
}

// vote counts a request as a vote for or against calm. A device may vote each way once in half a
// check-in period. A suspended or removed one shows only that the shard is heard.
func (s *Shard) vote(from *contact, q *checkin.Request, a *ledger.Account) {
	c, v, now := &s.calm, &from.voter, s.ledger.Now.Fast
	votesCalm := q.Calm >= plan.ReleasedAfter
	last := &v.votedAgainstAt
	if votesCalm {
		last = &v.votedCalmAt
	}
	if *last != 0 && now.Sub(*last) < s.assignment.Terms.CheckIn/2 {
		return
	}
	*last = now
	c.votes++
	if c.votes > s.present()/8 {
		c.votes = 0
		c.votesSince = s.ledger.Now.Slow
		c.heard = c.votesSince
	}
	if from.benched() {
		return
	}
	s.cast(&c.question, q, a, q.Calm, q.CalmBand)
	if q.Rest > 0 {
		s.cast(&c.rest, q, a, q.Rest, q.RestBand)
	} else { // a calm is a rest too
		s.cast(&c.rest, q, a, q.Calm, q.CalmBand)
	}
}

// cast counts what a request states in answer to a question.
func (s *Shard) cast(c *question, q *checkin.Request, a *ledger.Account, stated time.Duration, in plan.Band) {
	band, looked := s.calmBand(q, in)
	switch length := s.sharedCalm(q, stated); {
	case stated < plan.ReleasedAfter:
		c.poll.against++
		c.alarms++
	case a.HeldSince() != 0 && looked && band >= s.band() && length >= plan.ReleasedAfter:
		// Date the vote from when the device's plan was sent, so that a delayed request cannot seem
		// fresher than it is.
		moment := a.HeldSince().Add(q.HeldFor - plan.Drift(q.HeldFor))
		c.poll.moments = append(c.poll.moments, min(moment, s.ledger.Now.Fast))
		c.poll.lengths = append(c.poll.lengths, length)
		c.poll.bands = append(c.poll.bands, band)
	}
}

// noteSilence runs before an entry's votes, which may end a silence in which the shard made no entries.
func (s *Shard) noteSilence() {
	if s.silent() {
		s.calm.returnBy = s.ledger.Now.Slow.Add(handover.ReturnWindow)
	}
}

// countVotes runs at the end of every entry. It restarts the counts that are too old,
// and tries to close the polls.
func (s *Shard) countVotes() {
	c, now := &s.calm, s.ledger.Now.Slow
	if now.Sub(c.votesSince) > s.assignment.Terms.CheckIn {
		c.votes = 0
		c.votesSince = now
	}
	s.countAlarms(&c.question)
	s.countAlarms(&c.rest)
	calm := s.closePoll(&c.question)
	if calm {
		s.noteCalm(c.result(&s.ledger.Now))
	}
	if calm && c.band >= s.assignment.Band { // that says all that a rest could, to any shard
		c.rest.poll.reopen(s.ledger.Now.Fast, 0)
	} else if s.closePoll(&c.rest) {
		s.noteRest(c.rest.result(&s.ledger.Now))
	}
}

func (s *Shard) countAlarms(c *question) {
	now := s.ledger.Now.Slow
	alarmed := c.alarms >= max(2, s.present()/4)
	if alarmed {
		c.disturbed = now
	}
	if alarmed || now.Sub(c.alarmsSince) > s.assignment.Terms.CheckIn/2 {
		c.alarms = 0
		c.alarmsSince = now
	}
}

// closePoll ends the poll once it has twice its quorum of votes, and has been open long enough that in
// a dip honest homes would have voted against calm. Unless a quorum did, it records the calm that all
// but the least calm votes confirm, and reports that it has.
func (s *Shard) closePoll(c *question) (found bool) {
	p, now := &c.poll, s.ledger.Now
	present, period := s.present(), s.assignment.Terms.CheckIn
	open := min(max(now.Fast.Sub(p.opened), handover.CommitInterval), 2*CommitInterval)
	expected := int(time.Duration(present) * open / max(period, open))
	quorum := max(min(minQuorum, present/2), expected/3)
	if quorum > 0 {
		interval := max(minPollInterval, min(period, period*3*minQuorum/time.Duration(present)))
		if now.Fast.Sub(p.opened) < interval || p.against+len(p.moments) < 2*quorum {
			return false
		}
	}
	if found = p.against < quorum && s.enoughVoters(); found {
		slices.Sort(p.moments)
		slices.Sort(p.lengths)
		slices.Sort(p.bands)
		rank := quorum - p.against - 1
		c.until = p.moments[rank].Add(-noticeDelay)
		c.length, c.band = p.lengths[rank], p.bands[rank]
		sinceAlarm := now.Slow.Sub(c.disturbed)
		if sinceAlarm < period {
			// Count no calm from before the last disturbance. Just after a storm the honest homes have
			// all voted, and liars could have a poll to themselves.
			c.length = min(c.length, sinceAlarm+plan.ReleaseDwell)
		}
	}
	p.reopen(now.Fast, min(max(p.against-quorum, 0), maxSurplus))
	return found
}

func (p *poll) reopen(now unit.Instant, against int) {
	*p = poll{opened: now, against: against, moments: p.moments[:0], lengths: p.lengths[:0], bands: p.bands[:0]}
}

// present counts the devices that can vote. For a lease after an upgrade the ledger may not know all that have gone.
func (s *Shard) present() int { return min(s.ledger.Present-s.ledger.Leavers, s.roster.Served()) }

// enoughVoters reports whether the homes that are heard can outvote a liar. The few that a cut has missed
// cannot, and the rest of the fleet then decides (promise 8). They still count as many until the others' leases end,
// but the shard is silent meanwhile.
func (s *Shard) enoughVoters() bool {
	return s.present() >= min(s.roster.Served()/10, minVoters) && s.ledger.Now.Slow >= s.calm.returnBy
}

// result returns the evidence of the last poll that said yes.
func (c *question) result(now *ledger.Clock) ledger.Calm {
	age, known := now.Age(c.until)
	if !known || c.length < plan.ReleasedAfter {
		return ledger.Calm{}
	}
	return ledger.Calm{Age: age, For: c.length, Band: c.band}
}

// noteCalm passes evidence of calm to the ledger. In a hand-over it sweeps at once, so that expired
// plans leave the ceiling sooner.
func (s *Shard) noteCalm(word ledger.Calm) {
	if word.Band < s.band() {
		return
	}
	news := s.ledger.NoteCalm(word, s.assignment.SlowRestore)
	if news && s.handingOver() {
		s.ledger.Sweep()
	}
}

// noteRest is noteCalm for evidence of a rest.
func (s *Shard) noteRest(word ledger.Calm) {
	if word.Band >= s.band() && s.ledger.NoteRest(word) && s.handingOver() {
		s.ledger.Sweep()
	}
}

// silent reports whether hardly any device has been heard for three quarters of a
// check-in period. A shard of a few devices is given longer.
func (s *Shard) silent() bool { return s.roster.Served() > 0 && s.ledger.Now.Slow > s.silentAfter() }

// silentAfter returns when, on the slow clock, the shard is silent unless more devices are heard.
func (s *Shard) silentAfter() unit.Instant {
	period := s.assignment.Terms.CheckIn
	timeout := max(minSilenceTimeout, period*3/4+4*period/time.Duration(max(1, s.roster.Served())))
	return max(max(s.calm.heard, s.openedAt).Add(timeout), s.calm.dueByOldPeriod)
}

// allowForOldPeriod keeps the moment at which the shard would be silent, as the check-in period is
// shortened. Each device learns of that only when it next checks in. Of a longer period the devices
// all learn at about the same time, and so are all away together for most of it.
func (s *Shard) allowForOldPeriod(period time.Duration) {
	switch c, old := &s.calm, s.assignment.Terms.CheckIn; {
	case period < old:
		c.dueByOldPeriod = s.silentAfter()
	case period > old && old > 0:
		c.dueByOldPeriod = max(c.dueByOldPeriod, c.heard.Add(period))
	}
}

func (c *calm) instants() []*unit.Instant {
	return []*unit.Instant{&c.poll.opened, &c.until, &c.alarmsSince, &c.disturbed, &c.votesSince, &c.heard, &c.returnBy, &c.dueByOldPeriod}
}

func (c *calm) append(b []byte) []byte {
	for _, t := range c.instants() {
		b = wire.Int(b, *t)
	}
	b = wire.Uint(wire.Uint(wire.Uint(b, c.poll.against), c.alarms), c.votes)
	b = wire.List(wire.List(b, c.poll.moments, wire.Int), c.poll.lengths, wire.Int)
	b = appendBand(wire.Uint(wire.Int(b, c.length), c.earlierTestsEnd), c.band)
	return c.rest.append(wire.List(wire.List(b, c.poll.bands, appendBand), c.watches, appendWatch))
}

func (c *question) append(b []byte) []byte {
	b = wire.Int(wire.Int(wire.Int(wire.Int(b, c.poll.opened), c.until), c.alarmsSince), c.disturbed)
	b = appendBand(wire.Int(wire.Uint(wire.Uint(b, c.poll.against), c.alarms), c.length), c.band)
	b = wire.Uint(b, len(c.poll.moments))
	for i, moment := range c.poll.moments {
		b = appendBand(wire.Int(wire.Int(b, moment), c.poll.lengths[i]), c.poll.bands[i])
	}
	return b
}

func readQuestion(r *wire.Reader) (c question) {
	p := &c.poll
	p.opened, c.until, c.alarmsSince, c.disturbed = unit.Instant(r.Int()), unit.Instant(r.Int()), unit.Instant(r.Int()), unit.Instant(r.Int())
	p.against, c.alarms = int(r.UpTo(math.MaxInt32)), int(r.UpTo(math.MaxInt32))
	c.length, c.band = time.Duration(r.Int()), readBand(r)
	for n := r.Count(); n > 0 && !r.Failed(); n-- {
		p.moments, p.lengths, p.bands = append(p.moments, unit.Instant(r.Int())), append(p.lengths, time.Duration(r.Int())), append(p.bands, readBand(r))
	}
	return c
}

// readBands follows read.
func (c *calm) readBands(r *wire.Reader) {
	c.earlierTestsEnd = unit.UTC(r.Uint())
	c.band, c.poll.bands, c.watches = readBand(r), wire.ReadList(r, readBand), wire.ReadList(r, readWatch)
	c.rest = readQuestion(r)
	if len(c.poll.bands) != len(c.poll.moments) {
		r.Fail()
	}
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
