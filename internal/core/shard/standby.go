package shard

import (
	"slices"
	"time"

	"prearm/internal/core/handover"
	"prearm/internal/core/ledger"
	"prearm/internal/core/standby"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// This file joins the shard's own lease, and the lapses of others, to its loans. Package standby has the rules.

// leaseSteps is in how many steps a lease follows a gap, as that opens to the whole share.
const leaseSteps = 16

// Standby is what a summary says of the lease of the shard's share.
type Standby struct {
	_ struct{} `cbor:",toarray"`

	// AtStake is what others may take if the shard falls silent. Changing says that they could still go by an earlier lease.
	AtStake  unit.Watts `json:",omitempty"`
	Changing bool       `json:",omitempty"`
	// Awaited have yet to say what they took of the series Lapsed, which may only be recalled so far. They may hold Withheld.
	Awaited  []ID       `json:",omitempty"`
	Lapsed   uint64     `json:",omitempty"`
	Withheld unit.Watts `json:",omitempty"`
	// Closed are its answers to the shards that await it.
	Closed []standby.Takeover `json:",omitempty"`
}

func (s *Shard) standby() Standby {
	h := &s.holder
	m := Standby{AtStake: h.AtStake, Changing: h.Changing(), Withheld: h.Withheld()}
	m.Awaited, m.Lapsed = h.Asks()
	for _, t := range s.loans.takeovers {
		if t.Asked {
			m.Closed = append(m.Closed, t)
		}
	}
	return m
}

func (m *Standby) addNews(n *Neighbour, to ID) {
	if slices.Contains(m.Awaited, to) {
		n.Reclaims = m.Lapsed
	}
	if i := slices.IndexFunc(m.Closed, func(t standby.Takeover) bool { return t.Shard == to }); i >= 0 {
		n.Closed = m.Closed[i]
	}
}

// Notice returns the lease of the shard's share, as of its last entry.
func (s *Shard) Notice() standby.Notice {
	return standby.Notice{Lease: s.holder.Lease, Left: s.holder.Limit(s.ledger.Now.Fast, s.holder.Lease.Term)}
}

// Roll returns the last roll that an entry brought.
func (s *Shard) Roll() standby.Roll { return s.holder.Roll }

// renewShare runs before an entry can grant or lend anything.
func (s *Shard) renewShare(e *Entry) {
	if e.Standby.Roll != nil {
		s.holder.Roll = *e.Standby.Roll
	}
	s.holder.Advance(s.ledger.Now, e.Standby.Renewal)
	if len(e.Neighbours) > 0 && !s.awaitsEpoch() { // a loss forgets what was taken
		s.settleLapses(e.Neighbours)
	}
	a := &s.assignment
	s.holder.Follow(s.id, s.log.Index, s.ledger.Now.Fast, standby.Terms{
		Epoch: a.Epoch, Revision: a.Revision, Product: a.Terms.Product, Term: s.ledger.LongestLease(), Watts: s.takable(), Share: a.Share,
	})
}

// takable returns what others may arm once the shard's plans have ended and the grid is calm. It leaves
// out what the shard means to lend, and room for silent homes whose sensors have failed.
func (s *Shard) takable() unit.Watts {
	if s.underTest() || s.learning() || s.ledger.Hidden > 0 || s.leftovers() > 0 {
		return 0 // a taker's evidence of calm would not show when the responses are over
	}
	policy := s.handover()
	step := max(1, policy.Share/leaseSteps)
	gap := (policy.Gap() + step - 1) / step * step
	policy.Retired, policy.Overdue = policy.Share, 0
	return max(0, min(s.ownBudget(), policy.Share-gap)-policy.SensorMargin(true))
}

// settleLapses answers the shards that are back from a lapse, and hears the answers to this one's. What was taken is then a loan like any other.
func (s *Shard) settleLapses(neighbours []Neighbour) {
	for i := range s.loans.takeovers {
		s.loans.takeovers[i].Asked = false
	}
	for _, n := range neighbours {
		if n.Epoch != s.assignment.Epoch {
			continue
		}
		if n.Reclaims != 0 {
			t := s.takeover(n.Shard, n.Reclaims)
			t.Closed, t.Asked = t.Closed || t.Series == n.Reclaims, true
		}
		if s.holder.Settle(n.Shard, n.Closed) {
			for _, theirs := range n.Loans {
				if ours := s.loans.account(theirs.Lender, theirs.Borrower); ours.Lender == s.id {
					ours.Lent = max(ours.Lent, theirs.Lent)
				}
			}
		}
	}
}

// takeover returns the record of a shard's lapse: that of the given series, unless there has been a later one.
func (s *Shard) takeover(of ID, series uint64) *standby.Takeover {
	all := &s.loans.takeovers
	i := slices.IndexFunc(*all, func(t standby.Takeover) bool { return t.Shard == of })
	if i < 0 {
		i, *all = len(*all), append(*all, standby.Takeover{})
	}
	t := &(*all)[i]
	if series > t.Series {
		*t = standby.Takeover{Shard: of, Series: series, Seen: s.ledger.Now.Slow}
	}
	return t
}

// takeOver borrows the shard's part of a lapsed lease, once no response can be running under that lease's plans (promise 5).
func (s *Shard) takeOver(l *standby.Lapse, neighbours []Neighbour) {
	a := &s.assignment
	i := slices.IndexFunc(neighbours, func(n Neighbour) bool { return n.Shard == l.Shard && n.Unheard && n.Group == a.Group })
	if i < 0 || l.Epoch != a.Epoch || l.Revision > a.Revision || l.Product != a.Terms.Product || !s.holder.MayTake(s.ledger.Now, l) {
		return
	}
	t := s.takeover(l.Shard, l.Series)
	if t.Series != l.Series || t.Closed {
		return
	}
	if !s.ledger.Over(t.Seen) {
		s.watchUntil(a.Band, t.Seen) // that shard may have had homes that respond until the fleet's release
		return
	}
	shareNow := max(0, neighbours[i].ShareNow)
	part := handover.Portion(l.Watts, min(shareNow, l.Share), l.Share)
	loan := s.loans.account(l.Shard, s.id)
	held := min(t.Taken, loan.Outstanding())
	if more := min(part-held, s.spareCover()); more > 0 {
		loan.Lent += more
		loan.Share, loan.OtherProduct = shareNow, false
		t.Taken = max(t.Taken, held+more)
	}
}

// outlastsShare reports whether a plan need not end with the share's lease, which has so long left. Under droop only a
// line may, since some of the steps need not add up to one (promise 5).
func (s *Shard) outlastsShare(a *ledger.Account, c plan.Curve, left time.Duration) bool {
	if product := s.holder.Lease.Product; c.Watts == 0 || !product.Granted(c) || c.Shape != product.Shape || s.learning() {
		return false
	}
	more := a.Reach(c).Watts
	if s.ledger.SureFor(a) > left { // its held plan does so already
		more = max(0, more-a.Reach(a.Held.Curve).Watts)
	}
	return s.holder.Outlast(more, s.ownBudget())
}

// away returns how much of the share others may be using.
func (s *Shard) away() unit.Watts { return s.loans.lent().outstanding + s.holder.Withheld() }
