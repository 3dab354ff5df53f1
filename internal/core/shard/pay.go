package shard

import (
	"cmp"

	"prearm/internal/core/availability"
	"prearm/internal/core/earnings"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// This file joins a shard to the records by which its region and its homes are paid.

// Availability returns the floor in each period that overlaps the query's true times, in order.
func (s *Shard) Availability(q availability.Query) []availability.PeriodFloor {
	floors := s.availability.Answer(&s.log.Timeline, q, s.stays.Unended(s.mover))
	if !s.log.HasLost() {
		return floors
	}
	return availability.WithLost(floors, s.log.LostOn(s.log.Map(q.Clocks)), q)
}

// BeginHeldSum returns the sum of the tallies that are not yet in the history.
func (s *Shard) BeginHeldSum(q earnings.HeldQuery) *earnings.HeldSum {
	return s.earnings.BeginHeldSum(q, &s.log, len(s.contacts))
}

// BeginOffers returns a reader that has the offers which are not yet in the history.
func (s *Shard) BeginOffers(q earnings.OffersQuery) *earnings.OffersReader {
	return s.earnings.BeginOffers(q, &s.log, &s.roster)
}

// lookAt returns a home's floor and its offer, and drops its reading if it is gone.
func (s *Shard) lookAt(position int) (held, offered unit.Watts) {
	a := s.ledger.Account(position)
	if !a.Sure() {
		s.readings.Drop(position)
		return a.Floor().Watts, 0
	}
	return a.Floor().Watts, s.paidOffer(position)
}

// paidOffer returns the watts by which a home is paid just now. One that is responding offers no more than its share, which
// the planner chose. So it counts with what it offered before the dip, for as long as it offers anything.
func (s *Shard) paidOffer(position int) unit.Watts {
	c, offer := &s.contacts[position], s.ledger.Account(position).Offer
	if offer > 0 {
		offer = max(offer, c.offeredBefore)
	}
	return min(offer, cmp.Or(c.about.limit, s.roster.Rating(position))) // promise 8
}

func (s *Shard) appendOffersBefore(b []byte) []byte {
	watts := make([]int64, len(s.contacts))
	for i := range watts {
		watts[i] = int64(s.contacts[i].offeredBefore)
	}
	return wire.Bytes(b, earnings.Pack(watts))
}

func (s *Shard) readOffersBefore(r *wire.Reader) {
	for position, watts := range earnings.Unpack(r.Bytes(), len(s.contacts)) {
		s.contacts[position].offeredBefore = unit.Watts(watts)
	}
}

// disownFormer disowns devices that have left. It passes over any that never came.
func (s *Shard) disownFormer(devices []checkin.DeviceID) {
	for _, id := range devices {
		if i, known := s.roster.Find(id); known {
			s.disown(i)
		}
	}
}

// disown takes a member out of the books, for all the time that it was in this shard.
func (s *Shard) disown(position int) {
	if !s.roster.Disown(position, s.log.Index) {
		return
	}
	c := &s.contacts[position]
	for _, visit := range s.stays.Visits(s.mover(c.id), &s.log) {
		s.availability.Disown(&s.log.Timeline, &visit, c.mostHeld)
		s.quarters.Disown(position, &visit, &s.log)
	}
}
