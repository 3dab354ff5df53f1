package multiraft

import "prearm/protocol/wire"

// When the operator accepts a loss, a group goes on from a log that may lack
// committed entries, and its machine must know that before it answers anyone.
// The seats that left their census on that word keep the loss's number on disk.
// They vote only for a candidate that knows it, and any majority includes one of
// them. Every leader's opening record then carries the number to the machine.

const lossFile = "loss"

func (s *store) readLoss() error {
	b, err := s.folder.read(lossFile)
	if err != nil || b == nil {
		return err
	}
	r := wire.NewReader(b)
	s.loss.Store(r.Uint())
	return r.End()
}

// noteLoss keeps the number of a loss, if it is the highest so far. Only the
// seat's own goroutine calls it. A failure has silenced the seat.
func (s *store) noteLoss(number uint64) {
	if number > s.loss.Load() {
		_ = s.guard.patient("noting an accepted loss", func() error { return s.folder.replace(lossFile, wire.Uint(nil, number)) })
		s.loss.Store(number)
	}
}

// loss returns the number of the newest loss that any seat in the roll knows of.
func (r roll) loss() (number uint64) {
	for _, a := range r.answers {
		if a != nil {
			number = max(number, a.loss)
		}
	}
	return number
}

// numberLoss numbers a loss by the time of its decision, on which all seats
// agree. Whatever the clocks did, the number is above those of earlier losses.
func (r roll) numberLoss(d Decision) uint64 {
	known, decided := r.loss(), uint64(d.Time)
	if known != 0 && known == decided {
		return known
	}
	return max(decided, known+1)
}
