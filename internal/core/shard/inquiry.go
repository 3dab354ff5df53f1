package shard

import (
	"slices"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A backup knows nothing of a lease that was lengthened after it was taken, and a silent home may hold
// such a plan (promise 5). To wait out the longest lease that there can be would freeze the reserve for
// an hour after every restore. So the shard asks the homes that it can hear, which had the same terms.
// They keep a horizon for it: see horizon.go.

// longerPercent of the homes that are heard must name a longer lease, so that a few liars delay nothing (promise 8).
const longerPercent = 10

// An inquiry finds out, while a shard is learning, how long the forgotten leases were.
type inquiry struct {
	// lease is the longest that the shard knows of. By until, on the slow clock, any lease has ended.
	lease time.Duration
	until unit.Instant
	// forgetful says that this shard was restored or has lost entries, and so may have forgotten a change of terms.
	forgetful bool
	// heard counts the homes heard since, and longer those of them that told of more than lease. Enough of those name latest, or later.
	heard, longer int
	latest        unit.Instant
}

func (s *Shard) beginInquiry(lease time.Duration, forgetful bool) {
	forgetful = forgetful || s.inquiry.forgetful
	s.inquiry = inquiry{lease: lease, until: s.ledger.Now.Slow.Add(contract.MaxLease), forgetful: forgetful}
	for i := range s.contacts {
		s.contacts[i].testified, s.contacts[i].namedEnd = false, 0
	}
}

// testify takes note of how long a home's first request says that its own plan, or any other, may last.
func (s *Shard) testify(c *contact, q *checkin.Request) {
	in := &s.inquiry
	if in.until == 0 || c.testified {
		return
	}
	c.testified = true
	in.heard++
	if max(q.Left, q.Horizon) > in.lease {
		in.longer++
		c.namedEnd = s.ledger.Now.Slow.Add(q.Left + q.Left/8) // a silent home's may be a little newer
		// Every forgotten plan was granted before the inquiry began.
		began := in.until.Add(-contract.MaxLease)
		c.namedEnd = max(c.namedEnd, began.Add(q.Horizon+plan.Drift(q.Horizon)))
	}
}

// pursueInquiry keeps the ledger learning until most homes have been heard, and the leases that they tell of have ended.
func (s *Shard) pursueInquiry() {
	in := &s.inquiry
	if !s.ledger.Learning() {
		*in = inquiry{}
		return
	}
	now, enough := s.ledger.Now.Slow, max(2, (in.heard*longerPercent+99)/100)
	if in.heard*2 < s.enrolled() {
		// A few liars may be a tenth of so few, so their word holds only until more homes outnumber them.
		if in.forgetful || in.longer >= enough && s.endNamedBy(enough, now) > now {
			s.ledger.LearnUntil(min(now, in.until))
		}
	} else if in.longer >= enough {
		in.latest = s.endNamedBy(enough, in.latest)
		s.ledger.LearnUntil(min(in.latest, in.until))
	}
}

// endNamedBy returns the last moment until which so many homes say that a plan may last, but none before least.
func (s *Shard) endNamedBy(homes int, least unit.Instant) unit.Instant {
	var ends []unit.Instant
	for i := range s.contacts {
		if end := s.contacts[i].namedEnd; end > least {
			ends = append(ends, end)
		}
	}
	if len(ends) < homes {
		return least
	}
	slices.Sort(ends)
	return ends[len(ends)-homes]
}
