package shard

import (
	"fmt"
	"slices"
	"sort"

	"prearm/protocol/checkin"
	"prearm/protocol/wire"
)

// This file answers questions about the roster, and changes nothing.

// Device returns what is known of one member.
func (s *Shard) Device(id checkin.DeviceID) (Device, error) {
	i, ok := s.roster.positions.Find(id)
	if !ok {
		return Device{}, ErrNotEnrolled
	}
	return s.device(i), nil
}

// Lookup is [Shard.Device] for several members.
func (s *Shard) Lookup(ids []checkin.DeviceID) (devices []Device, err error) {
	devices = make([]Device, len(ids))
	for i := 0; i < len(ids) && err == nil; i++ {
		devices[i], err = s.Device(ids[i])
	}
	return devices, err
}

// Named returns the id of the member that each name was given to, or zero.
func (s *Shard) Named(names []string) ([]checkin.DeviceID, error) {
	ids := make([]checkin.DeviceID, len(names))
	for n, name := range names {
		if i, ok := s.roster.positions.Find(checkin.Place(name, []ID{s.id})); ok {
			ids[n] = s.roster.members[i].ID
		}
	}
	return ids, nil
}

// PublicKey returns the key that a device was enrolled with, or zero if it is
// unknown or revoked.
func (s *Shard) PublicKey(id checkin.DeviceID) checkin.PublicKey {
	_, key := s.Claimant(id)
	return key
}

// Members are sent by the thousand, so they are encoded as a snapshot has them.
type Members []Member

// MarshalBinary writes them compactly.
func (m Members) MarshalBinary() ([]byte, error) { return wire.List(nil, m, appendMember), nil }

// UnmarshalBinary reads what MarshalBinary wrote.
func (m *Members) UnmarshalBinary(b []byte) error {
	r := wire.NewReader(b)
	*m = wire.ReadList(&r, readMember)
	return r.End()
}

// Enrolments returns some devices as they were enrolled, or [ErrNotEnrolled].
func (s *Shard) Enrolments(devices []checkin.DeviceID) (Members, error) {
	members := make(Members, len(devices))
	for i, id := range devices {
		position, ok := s.roster.positions.Find(id)
		if !ok {
			return nil, fmt.Errorf("%v: %w", id, ErrNotEnrolled)
		}
		members[i] = s.rated(position)
	}
	return members, nil
}

// Roster returns up to limit members, in order of enrolment, from a position.
func (s *Shard) Roster(from uint64, limit int) (members Members) {
	for i := from; i < uint64(len(s.roster.members)) && len(members) < limit; i++ {
		members = append(members, s.rated(int(i)))
	}
	return members
}

func (s *Shard) device(i int) Device {
	c, a, l := &s.contacts[i], s.ledger.Account(i), &s.roster.labels[i]
	state, cause := s.standing(i)
	return Device{
		State: state, Cause: cause, HighestRating: s.roster.members[i].Rating, Program: l.program, Tags: l.tags,
		FullWithin: s.contacts[i].about.fullWithin(), SensorLag: s.contacts[i].about.sensorLag(),
		Member: s.rated(i), Heard: c.heard, Offer: a.Offer, Revocation: s.roster.revocations[c.id],
		LargestFallback: s.largestFallback(i), Held: a.Held.Plan, Sent: a.Sent.Plan, Left: s.ledger.SureFor(a),
		Floor: a.Floor().Watts, Ceiling: a.Ceiling().Watts, Responding: a.Frozen, Saved: c.filing.count,
		MovedAfter: c.travel.after, Breaches: c.breaches, Suspended: c.suspended, Unproved: c.about.unproved,
	}
}

// members returns copies of the members that a query asks for. Its Through must be set.
func (s *Shard) members(q Query) (members []Member) {
	all := s.roster.members
	all = all[:sort.Search(len(all), func(i int) bool { return all[i].Index > q.Through })]
	switch i, ok := s.roster.positions.Find(q.Device); {
	case q.NoMembers:
	case q.Device == 0:
		members = slices.Grow(members, len(all))
		for position := range all {
			members = append(members, s.roster.member(position))
		}
		s.undoChanges(members, 0, &q)
	case ok && i < len(all):
		members = []Member{s.roster.member(i)}
		s.undoChanges(members, i, &q)
	}
	return members
}
