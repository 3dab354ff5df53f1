package shard

import (
	"slices"
	"time"

	"prearm/internal/contract"
	"prearm/internal/planner"
	"prearm/internal/unit"
)

const (
	// lendAfter is how long a gap must last before it is lent out.
	lendAfter = 3 * time.Second
	// lendStep, a percentage of the share, is the least worth lending or recalling.
	lendStep = 2
	// borrowMargin is the percentage of its offers that a borrower may commit.
	borrowMargin = 90
)

// A Neighbour is another shard's committed word. It may be any age: loans need
// no timer that spans two shards.
type Neighbour struct {
	Shard    ID
	Epoch    uint64
	Appetite unit.Watts
	Loans    []Loan // those with the shard that is being told
}

// NewsFor returns the part of a summary that concerns another shard.
func (m *Summary) NewsFor(id ID) Neighbour {
	n := Neighbour{Shard: m.Shard, Epoch: m.Orders.Epoch, Appetite: m.Appetite}
	for _, l := range m.Loans {
		if l.Lender == id || l.Borrower == id {
			n.Loans = append(n.Loans, l)
		}
	}
	return n
}

// loans are one shard's copies of its accounts. A lender learns late of a
// return, and a borrower late of a loan, so each errs on the side of less.
type loans struct {
	self     ID
	accounts []Loan
	// shortSince is when, on the slow hand, the present gap opened; zero if none.
	shortSince unit.Instant
}

type balance struct {
	outstanding unit.Watts
	standing    unit.Watts // the part that has not been recalled
}

func (l Loan) standing() unit.Watts { return l.Lent - max(l.Recalled, l.Returned) }

func (ls *loans) lent() balance     { return ls.sum(true) }
func (ls *loans) borrowed() balance { return ls.sum(false) }

func (ls *loans) sum(asLender bool) (b balance) {
	for _, l := range ls.accounts {
		if (l.Lender == ls.self) == asLender {
			b.outstanding += l.Outstanding()
			b.standing += l.standing()
		}
	}
	return b
}

func (ls *loans) account(lender, borrower ID) *Loan {
	i := slices.IndexFunc(ls.accounts, func(l Loan) bool { return l.Lender == lender && l.Borrower == borrower })
	if i < 0 {
		i, ls.accounts = len(ls.accounts), append(ls.accounts, Loan{Lender: lender, Borrower: borrower})
	}
	return &ls.accounts[i]
}

// trade takes in the neighbours' word, and moves budget to where it can be filled.
func (s *Shard) trade(neighbours []Neighbour) {
	neighbours = slices.DeleteFunc(slices.Clone(neighbours), func(n Neighbour) bool { return n.Epoch != s.orders.Epoch })
	usable := s.loans.borrowed().outstanding
	for _, n := range neighbours {
		for _, theirs := range n.Loans {
			ours := s.loans.account(theirs.Lender, theirs.Borrower)
			if theirs.Lender == s.id {
				ours.Returned = max(ours.Returned, theirs.Returned)
			} else {
				ours.Lent, ours.Recalled = max(ours.Lent, theirs.Lent), max(ours.Recalled, theirs.Recalled)
			}
		}
	}
	s.giveBack(usable)
	s.lendOrRecall(neighbours)
}

// giveBack returns what is not wanted, as far as the ceiling has shrunk. No plan
// rests on more than was usable before this entry.
func (s *Shard) giveBack(usable unit.Watts) {
	keep := max(s.borrowing(), min(usable, s.needs()-s.ownBudget()))
	excess := s.loans.borrowed().outstanding - keep
	for _, recalledOnly := range []bool{true, false} {
		for i := range s.loans.accounts {
			l := &s.loans.accounts[i]
			if l.Borrower != s.id {
				continue
			}
			back := min(excess, l.Outstanding())
			if recalledOnly {
				back = min(back, l.Recalled-l.Returned)
			}
			l.Returned += max(0, back)
			excess -= max(0, back)
		}
	}
}

func (s *Shard) lendOrRecall(neighbours []Neighbour) {
	l, share, lent := &s.ledger, s.orders.Share, s.loans.lent()
	step := share.Percent(lendStep)
	gap := max(0, share-l.Offered-l.Exposed)
	if gap == 0 || gap < lent.standing-step || lent.standing > share {
		s.recall(lent.standing - gap)
	}
	if gap <= lent.standing+step || !s.mayLend() {
		s.loans.shortSince = 0
		return
	}
	if s.loans.shortSince == 0 {
		s.loans.shortSince = l.Now.Slow
	}
	if l.Now.Slow.Sub(s.loans.shortSince) >= lendAfter {
		// Only what no device here can be using may go (promise 5).
		free := share - lent.outstanding - l.Ceiling.Needs(s.orders.Terms.Product) - l.Exposed
		s.lend(min(gap-lent.standing, free), neighbours)
	}
}

// mayLend rules out gaps that only seem so: while the first devices arrive,
// and while an event has frozen their terms.
func (s *Shard) mayLend() bool {
	return len(s.roster.members) > 0 && s.ledger.Now.Slow.Sub(s.roster.openedAt) >= s.orders.Terms.Lease &&
		!s.inEvent() && s.loans.borrowed().outstanding == 0
}

// inEvent reports whether more devices are frozen than may be lying or stuck.
func (s *Shard) inEvent() bool {
	return s.ledger.Frozen > max(s.ledger.Sure/10, s.enrolled()*witnessPercent/100)
}

// lend shares out an amount in proportion to the neighbours' appetites.
func (s *Shard) lend(amount unit.Watts, neighbours []Neighbour) {
	var appetite unit.Watts
	neighbours = slices.DeleteFunc(neighbours, s.yetToHear)
	for _, n := range neighbours {
		appetite += n.Appetite
	}
	if amount <= 0 || appetite == 0 {
		return
	}
	part := min(1000, 1000*amount/appetite)
	for _, n := range neighbours {
		if watts := n.Appetite * part / 1000; watts > 0 {
			s.loans.account(s.id, n.Shard).Lent += watts
		}
	}
}

// yetToHear reports whether a neighbour's appetite predates our last loan to it.
func (s *Shard) yetToHear(n Neighbour) bool {
	lent := func(accounts []Loan) unit.Watts {
		for _, l := range accounts {
			if l.Lender == s.id && l.Borrower == n.Shard {
				return l.Lent
			}
		}
		return 0
	}
	return lent(n.Loans) < lent(s.loans.accounts)
}

func (s *Shard) recall(amount unit.Watts) {
	for i := range s.loans.accounts {
		if l := &s.loans.accounts[i]; l.Lender == s.id && amount > 0 {
			back := min(amount, l.standing())
			l.Recalled = max(l.Recalled, l.Returned) + back
			amount -= back
		}
	}
}

// ownBudget is the share, less what others may be using of it.
func (s *Shard) ownBudget() unit.Watts { return max(0, s.orders.Share-s.loans.lent().outstanding) }

// borrowing is how much of others' budget the shard means to fill.
func (s *Shard) borrowing() unit.Watts {
	fillable := s.ledger.Offered*100/planner.Aim - s.orders.Share
	return max(0, min(s.loans.borrowed().standing, s.orders.Share.Percent(contract.BorrowPercent), fillable))
}

func (s *Shard) appetite() unit.Watts {
	if s.learning() || s.loans.lent().outstanding > 0 {
		return 0
	}
	share := s.orders.Share
	most := min(share.Percent(contract.BorrowPercent), s.ledger.Offered.Percent(borrowMargin)-share)
	return max(0, most-s.loans.borrowed().outstanding)
}

// needs is the least budget under whose ceiling the plans fit.
func (s *Shard) needs() unit.Watts {
	return (s.ledger.Ceiling.Needs(s.orders.Terms.Product)*100 + contract.CeilingPercent - 1) / contract.CeilingPercent
}

func (s *Shard) shrunk() bool {
	share, borrowed := s.orders.Share, s.loans.borrowed().outstanding
	return !s.forgetful() && s.loans.lent().outstanding <= share &&
		borrowed <= share.Percent(contract.BorrowPercent) && s.needs() <= s.ownBudget()+borrowed
}
