package shard

import "time"

// NoteLoss says that the shard's log may lack entries that were committed, so devices may hold plans,
// and neighbours loans, that it knows nothing of. It empties the floor (promise 2) and raises no share
// (promise 5) until its assignment shows that the whole fleet has begun a new epoch for that loss.
func (s *Shard) NoteLoss(number uint64) {
	if number > s.loss {
		s.loss = number
		s.forget(s.assignment.Terms.Lease)
	}
}

// awaitsEpoch reports whether there has been a loss for which no epoch has begun.
func (s *Shard) awaitsEpoch() bool { return s.loss > s.assignment.Loss }

// forget drops the loans, and has the ledger relearn its plans. lease is the longest that a forgotten
// plan can have.
func (s *Shard) forget(lease time.Duration) {
	s.ledger.Forget(lease)
	s.loans = loans{self: s.id}
	s.pardon(NeverGranted) // the plans that they named may be among the forgotten ones
}
