package shard

import (
	"time"

	"prearm/internal/ledger"
	"prearm/internal/unit"
	"prearm/internal/wire"
)

// A plan whose lease has ended stays in the ceiling until it is known that no
// response is running. Devices vote on that, each once however often it asks, so
// that a few which lie or have a stuck sensor cannot speak for the grid (promise 8).

const (
	// PollInterval is how long one poll takes votes.
	PollInterval = time.Second
	// noticeDelay is the longest that one device can see a dip before another does (promise 1).
	noticeDelay = time.Second
	// minWitnesses keeps one faulty meter from speaking for the grid, however small the fleet.
	minWitnesses = 2
	// witnessPercent of a shard's members must vouch for a moment before it counts as quiet.
	witnessPercent = 2
)

// Votes count devices, by whether they said that the grid is quiet.
type Votes struct {
	// Polled devices checked in during the last poll, and Expected would in calm.
	Polled, PolledQuiet, Expected int
	// Present devices may hold a valid plan. They are counted by their last request.
	Present, PresentQuiet int
}

// Add adds another shard's votes.
func (v *Votes) Add(other Votes) {
	v.Polled += other.Polled
	v.PolledQuiet += other.PolledQuiet
	v.Expected += other.Expected
	v.Present += other.Present
	v.PresentQuiet += other.PresentQuiet
}

// Quiet reports whether the votes show that no response is running.
func (v Votes) Quiet() bool { return v.majority() && v.PolledQuiet >= max(minWitnesses, v.Expected/10) }

// majority asks for two thirds of the last poll, and a quarter of those present.
// A poll is recent, but has only a twentieth of the honest devices, so a tenth of
// the fleet could carry one by lying together. The count of those present is fair,
// but lags: it leaves such liars only the first 15 s of a dip.
func (v Votes) majority() bool { return 3*v.PolledQuiet > 2*v.Polled && 4*v.PresentQuiet > v.Present }

// A tally is the votes of one poll.
type tally struct {
	opened     unit.Instant // on the fast hand, as are the times below
	all, quiet int
}

// A calm is what a shard's own devices have said of the grid.
type calm struct {
	poll, lastPoll tally
	// witnesses have said quiet in a request that names a plan granted since
	// vouchingSince. So they spoke after that, however long the request was on its
	// way. That frees the room of homes that have lost power far sooner than
	// Entry.Quiet, which must allow for any usual delay.
	vouchingSince unit.Instant
	witnesses     int
}

// A voter is when a device was last counted in a poll, and as a witness.
type voter struct {
	polled, vouched unit.Instant
}

// turn starts a new poll if it is time to.
func (c *calm) turn(now unit.Instant) {
	age := now.Sub(c.poll.opened)
	if age < PollInterval {
		return
	}
	c.lastPoll = c.poll
	if age > 2*PollInterval {
		c.lastPoll = tally{}
	}
	c.poll = tally{opened: now}
}

// vote counts a device's word. It is polled at most twice in the time in which
// an honest device checks in once.
func (s *Shard) vote(v *voter, quiet bool, a *ledger.Account) {
	c, now := &s.calm, s.ledger.Now.Fast
	if v.polled == 0 || now.Sub(v.polled) >= max(s.orders.Terms.CheckIn/2, PollInterval) {
		v.polled = now
		c.poll.all++
		if quiet {
			c.poll.quiet++
		}
	}
	if quiet && v.vouched <= c.vouchingSince && a.HeldSince() > c.vouchingSince {
		v.vouched = a.HeldSince()
		c.witnesses++
	}
}

func (s *Shard) votes() Votes {
	perPoll := int64(s.enrolled()) * int64(PollInterval) / int64(max(s.orders.Terms.CheckIn, PollInterval))
	return Votes{
		Polled: s.calm.lastPoll.all, PolledQuiet: s.calm.lastPoll.quiet, Expected: int(perPoll),
		Present: s.ledger.Present, PresentQuiet: s.ledger.PresentQuiet,
	}
}

// weighCalm tells the ledger of a quiet moment, once enough devices have vouched
// for it and the last poll agrees.
func (s *Shard) weighCalm() {
	c, now := &s.calm, s.ledger.Now.Fast
	if c.witnesses < max(minWitnesses, s.enrolled()*witnessPercent/100) || c.lastPoll.all == 0 {
		return
	}
	if s.votes().majority() {
		s.ledger.Quiet(now.Sub(min(c.vouchingSince, c.lastPoll.opened)) + noticeDelay)
	}
	c.vouchingSince = now
	c.witnesses = 0
}

func (c *calm) append(b []byte) []byte {
	for _, t := range []tally{c.poll, c.lastPoll} {
		b = wire.Uint(wire.Uint(wire.Int(b, t.opened), t.all), t.quiet)
	}
	return wire.Uint(wire.Int(b, c.vouchingSince), c.witnesses)
}

func (c *calm) read(r *wire.Reader) {
	for _, t := range []*tally{&c.poll, &c.lastPoll} {
		*t = tally{opened: unit.Instant(r.Int()), all: int(r.Uint()), quiet: int(r.Uint())}
	}
	c.vouchingSince = unit.Instant(r.Int())
	c.witnesses = int(r.Uint())
}
