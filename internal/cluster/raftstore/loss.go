package raftstore

import "prearm/protocol/wire"

const lossFile = "loss"

// Loss returns the number of the newest loss of entries that the operator has
// accepted, or zero. Package multiraft says how that number is used.
func (s *Store) Loss() uint64 { return s.loss.Load() }

// NoteLoss saves the number of an accepted loss, if it is the highest so far.
// Calls must not overlap. A failure goes to the guard.
func (s *Store) NoteLoss(number uint64) {
	if number <= s.loss.Load() {
		return
	}
	_ = s.guard.Background("noting an accepted loss", func() error { return s.folder.replace(lossFile, wire.Uint(nil, number)) })
	s.loss.Store(number)
}

func (s *Store) readLoss() error {
	b, err := s.folder.read(lossFile)
	if err != nil || b == nil {
		return err
	}
	r := wire.NewReader(b)
	s.loss.Store(r.Uint())
	return r.End()
}
