package multiraft

// When the operator accepts a loss, a group goes on from a log that may lack
// committed entries, and its machine must know that before it answers anyone.
// The replicas that ended their census by that decision keep the loss's number on disk.
// They vote only for a candidate that knows it, and any majority includes one of
// them. Every leader's termStart record then carries the number to the machine.

// loss returns the number of the newest loss that any replica in the survey knows of.
func (s survey) loss() (number uint64) {
	for _, a := range s.answers {
		if a != nil {
			number = max(number, a.loss)
		}
	}
	return number
}

// numberLoss numbers a loss by the time of its decision, on which all replicas
// agree. Whatever the clocks did, the number is above those of earlier losses.
func (s survey) numberLoss(d Decision) uint64 {
	known, decided := s.loss(), uint64(d.Time)
	if known != 0 && known == decided {
		return known
	}
	return max(decided, known+1)
}
