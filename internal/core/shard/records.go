package shard

import (
	"prearm/internal/core/earnings"
	"prearm/internal/core/quarters"
	"prearm/protocol/checkin"
)

// This file joins a shard to its books of a continuous product.

func (s *Shard) fileTallies(from *arrival, q *checkin.Request) {
	c := &s.contacts[from.position]
	h := quarters.Home{ID: c.id, Position: from.position, Rating: c.rating, Most: c.service().most(), Proved: from.proved}
	from.talliesSaved = s.quarters.Take(h, q, &s.log)
}

// noteShare follows the serving of a request.
func (s *Shard) noteShare(position int) {
	if s.request.Continuous.Product != 0 && s.continuous.Share(position) > 0 {
		s.quarters.NoteShare(position, s.continuous.Share(position), &s.log)
	}
}

// BeginRecords is [quarters.Book.BeginRecords].
func (s *Shard) BeginRecords(q quarters.RecordsQuery) *quarters.RecordsReader {
	return s.quarters.BeginRecords(q, &s.log)
}

// BeginLog is [quarters.Book.BeginLog].
func (s *Shard) BeginLog(q quarters.LogQuery) *quarters.LogReader {
	return s.quarters.BeginLog(q, &s.log)
}

// BeginWeights is [quarters.Book.BeginWeights].
func (s *Shard) BeginWeights(q earnings.OffersQuery) *quarters.WeightsReader {
	return s.quarters.BeginWeights(q, &s.log, &s.roster)
}

// UnfiledTallies is [quarters.Book.Unfiled].
func (s *Shard) UnfiledTallies() []byte { return s.quarters.Unfiled() }

// Index returns that of the last entry.
func (s *Shard) Index() uint64 { return s.log.Index }
