package shard

// NoteLoss says that the shard's log may lack entries that were committed, so
// devices may hold plans, and neighbours loans, that it knows nothing of. It
// empties the floor (promise 2) and raises no share (promise 5) until its orders
// show that the whole fleet has begun a new epoch for that loss.
func (s *Shard) NoteLoss(number uint64) {
	if number > s.loss {
		s.loss = number
		s.forget()
	}
}

// awaitsEpoch reports whether there has been a loss for which no epoch has begun.
func (s *Shard) awaitsEpoch() bool { return s.loss > s.orders.Loss }

func (s *Shard) forget() {
	s.unknownUntil = s.ledger.Forget()
	s.loans = loans{self: s.id}
}
