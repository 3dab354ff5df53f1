package shard

import (
	"fmt"

	"prearm/internal/core/roster"
	"prearm/protocol/checkin"
)

// This file answers questions about the roster, and changes nothing.

// Device returns what is known of one member.
func (s *Shard) Device(id checkin.DeviceID) (roster.Device, error) {
	i, ok := s.roster.Find(id)
	if !ok {
		return roster.Device{}, roster.ErrNotEnrolled
	}
	return s.device(i), nil
}

// Lookup is [Shard.Device] for several members.
func (s *Shard) Lookup(ids []checkin.DeviceID) (devices []roster.Device, err error) {
	devices = make([]roster.Device, len(ids))
	for i := 0; i < len(ids) && err == nil; i++ {
		devices[i], err = s.Device(ids[i])
	}
	return devices, err
}

// Named returns the id of the member that each name was given to, or zero.
func (s *Shard) Named(names []string) ([]checkin.DeviceID, error) {
	return s.roster.Named(names, s.id), nil
}

// Enrolments returns some devices as they were enrolled, or [roster.ErrNotEnrolled].
func (s *Shard) Enrolments(devices []checkin.DeviceID) (roster.Members, error) {
	members := make(roster.Members, len(devices))
	for i, id := range devices {
		position, ok := s.roster.Find(id)
		if !ok {
			return nil, fmt.Errorf("%v: %w", id, roster.ErrNotEnrolled)
		}
		members[i] = s.rated(position)
	}
	return members, nil
}

// Page returns up to limit members, in order of enrolment, from a position.
func (s *Shard) Page(from uint64, limit int) (members roster.Members) {
	for i := from; i < uint64(s.roster.Len()) && len(members) < limit; i++ {
		members = append(members, s.rated(int(i)))
	}
	return members
}

func (s *Shard) device(i int) roster.Device {
	c, a, l := &s.contacts[i], s.ledger.Account(i), s.roster.Label(i)
	state, cause := s.standing(i)
	return roster.Device{
		State: state, Cause: cause, HighestRating: s.roster.Rating(i), Program: l.Program, Tags: l.Tags,
		FullWithin: s.contacts[i].about.fullWithin(), SensorLag: c.about.sensorLag(), Continuous: s.continuous.Holding(i, s.ledger.Now.Fast),
		Member: s.rated(i), Heard: c.heard, Offer: a.Offer, Revocation: s.roster.Revocation(c.id),
		LargestFallback: s.largestFallback(i), Held: a.Held.Plan, Sent: a.Sent.Plan, Left: s.ledger.SureFor(a),
		Floor: a.Floor().Watts, Ceiling: a.Ceiling().Watts, Responding: a.Frozen, Saved: c.filing.Count(),
		MovedAfter: c.travel.After(), Breaches: c.breaches, Suspended: c.suspended, Unproved: c.about.unproved,
	}
}

// Roster returns the shard's roster. Only the shard may change it.
func (s *Shard) Roster() *roster.Roster { return &s.roster }

// Deserted reports whether no member can hold a valid plan.
func (s *Shard) Deserted() bool { return s.ledger.Present == 0 }

// HasCheckedIn reports whether the member at a position has ever been heard.
func (s *Shard) HasCheckedIn(position int) bool { return s.contacts[position].heard != 0 }
