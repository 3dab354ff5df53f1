package raftstore

import "prearm/protocol/wire"

const lossFile = "loss"

// A Loss is the operator's decision that a group goes on from a log which may lack committed
// entries. The zero value is no loss. Package multiraft says how it is used.
type Loss struct {
	// Number is above every term before the loss, and below every term after it.
	Number uint64
	// Decided identifies the operator's decision.
	Decided uint64
	// Kept is the end of the log that the group went on from.
	Kept Position
	// Previous is the number of the last loss that the kept log had gone through, or zero.
	Previous uint64
}

// GivesUp reports whether a log that ends at a position, and has never heard of this loss, may hold
// committed entries that the group has gone on without.
func (l Loss) GivesUp(last Position) bool {
	return last.Index != 0 && (l.Kept.Before(last) || last.Term < l.Previous)
}

// Append appends the encoded loss to b.
func (l Loss) Append(b []byte) []byte {
	return wire.Uint(l.Kept.Append(wire.Uint(wire.Uint(b, l.Number), l.Decided)), l.Previous)
}

// ReadLoss reads what [Loss.Append] wrote.
func ReadLoss(r *wire.Reader) Loss {
	return Loss{Number: r.Uint(), Decided: r.Uint(), Kept: ReadPosition(r), Previous: r.Uint()}
}

// Loss returns the newest loss that has been saved.
func (s *Store) Loss() Loss { return *s.loss.Load() }

// SaveLoss saves a loss, and cuts the history back to an index. Calls must not overlap.
func (s *Store) SaveLoss(l Loss, historyEnd uint64) error {
	s.saving <- struct{}{}
	defer func() { <-s.saving }()
	return s.guard.Background("saving an accepted loss", func() error {
		if s.Shelf != nil {
			if err := s.Shelf.Cut(max(historyEnd, s.SnapshotPosition().Index)); err != nil {
				return err
			}
		}
		if err := s.folder.replace(lossFile, l.Append(nil)); err != nil {
			return err
		}
		s.loss.Store(&l)
		return nil
	})
}

func (s *Store) readLoss() error {
	s.loss.Store(new(Loss))
	b, err := s.folder.read(lossFile)
	if err != nil || b == nil {
		return err
	}
	r := wire.NewReader(b)
	s.loss.Store(new(ReadLoss(&r)))
	return r.End()
}
