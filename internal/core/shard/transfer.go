package shard

import (
	"cmp"

	"prearm/internal/core/filing"
	"prearm/internal/core/moves"
	"prearm/internal/core/quarters"
	"prearm/internal/core/roster"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// This file takes a home through the steps of a move, which package moves describes. It is here because each touches all of the home's state.

// Whereabouts returns those of some devices.
func (s *Shard) Whereabouts(devices []checkin.DeviceID) ([]moves.Whereabouts, error) {
	all := make([]moves.Whereabouts, len(devices))
	for n, id := range devices {
		i, presence := s.presence(id)
		if all[n].Presence = presence; presence != moves.Absent {
			all[n].Moves = s.contacts[i].travel.Moves()
		}
		if presence == moves.Gone {
			all[n].Parcel = s.pack(i)
		}
	}
	return all, nil
}

func (s *Shard) presence(id checkin.DeviceID) (position int, _ moves.Presence) {
	i, known := s.roster.Find(id)
	switch {
	case !known:
		return 0, moves.Absent
	case s.roster.Revoked(i):
		return i, moves.Expelled
	case s.contacts[i].travel.Presence() == moves.Leaving && s.holdsNothing(i):
		return i, moves.Ready
	}
	return i, s.contacts[i].travel.Presence()
}

// holdsNothing reports whether a device is in no plan's watts (promise 5), and is not known to be in the middle of a dip.
// It has no fallback either, unless it cannot be reached or takes no later one: its new shard may have no room for that.
func (s *Shard) holdsNothing(position int) bool {
	a := s.ledger.Account(position)
	shedsFallback := a.Fallback > 0 && s.contacts[position].fallbacks.limit > 0 && a.Sure()
	return a.Ceiling().Watts == 0 && !s.continuous.MayHold(position) && !shedsFallback && (!a.InDip() || !a.Sure() || s.ledger.Belied(a))
}

func (s *Shard) transfer(t *moves.Transfer, at unit.UTC) {
	for _, id := range t.Leave {
		if i, presence := s.presence(id); presence == moves.Here {
			s.contacts[i].travel.Leave()
			s.leaversWaitUntil = 0
		}
	}
	for _, id := range t.Stay {
		if i, presence := s.presence(id); presence == moves.Leaving || presence == moves.Ready {
			s.contacts[i].travel.Stay()
		}
	}
	for _, id := range t.Release {
		if i, presence := s.presence(id); presence == moves.Ready {
			c := &s.contacts[i]
			c.travel.Release(c.suspended)
			s.setService(i, at, outOfService)
			s.stays.Depart(id, &c.travel, s.log.Index, at)
		}
	}
	s.stays.NoteFirstStays(t.Release, &s.roster, s.log.Index)
	s.expireSuspects()
	var parcels []parcel
	for _, packed := range t.Adopt {
		if p, err := unpack(packed); err == nil {
			parcels = append(parcels, p)
		}
	}
	s.takeBack(parcels, at)
	for _, p := range parcels {
		s.adopt(p, at)
	}
}

// takeBack takes the parcels of devices that have been away, though the shard still serves them: it has forgotten their leaving, or
// could not release them again in time. It has heard from them since, so it takes only what the operator changed, and the count of moves.
func (s *Shard) takeBack(parcels []parcel, at unit.UTC) {
	var returned []checkin.DeviceID
	missed := func(p *parcel) (position int, _ bool) {
		i, presence := s.presence(p.member.ID)
		return i, presence.Served() && p.contact.travel.Moves() >= s.contacts[i].travel.Moves()
	}
	for n := range parcels {
		if _, is := missed(&parcels[n]); is {
			returned = append(returned, parcels[n].member.ID)
		}
	}
	s.stays.NoteFirstStays(returned, &s.roster, s.log.Index)
	for _, p := range parcels {
		i, is := missed(&p)
		if !is {
			continue
		}
		c := &s.contacts[i]
		if c.travel.Moves() == 0 {
			c.filing.NeverLeft()
		}
		c.travel.CatchUp(&p.contact.travel, p.contact.granted)
		if p.member.PublicKey == s.roster.Member(i).PublicKey {
			if p.member.Rating > s.roster.Rating(i) { // it has had that rating, whatever its last is
				s.setService(i, at, func(v *service) { v.rating = p.member.Rating })
			}
			s.setService(i, at, func(v *service) { *v = p.service() })
			s.roster.SetTags(i, p.label.Tags)
		}
		s.stays.Arrive(c.id, &c.travel, s.log.Index, at)
	}
}

// A parcel is a device's state. Its contact's times count from when it was packed, since no two shards share a clock.
type parcel struct {
	member  roster.Member
	contact contact
	label   roster.Label
	stubs   filing.StubStore // has the contact's
	// held and sent are its plans, so that a request which is sent again gets the same answer (promise 3).
	held, sent plan.Plan
	// epoch is the one in which it was packed, or zero if that was in the previous format.
	epoch uint64
	// tallied says how far its tallies of a continuous product have counted, and where the rest are to earn.
	tallied quarters.Parcel
}

func (p *parcel) service() service {
	return service{cmp.Or(p.contact.about.limit, p.member.Rating), p.contact.travel.LeftSuspended(), p.contact.about.removed}
}

// pack uses the snapshot's own encodings, so that no part of a device's state can be left behind.
func (s *Shard) pack(position int) []byte {
	m, c, a := s.roster.Member(position), s.contacts[position], s.ledger.Account(position)
	m.Earliest, _ = m.Told(&s.log.Timeline)
	c.filing.Shift(-s.ledger.Now.Slow, -s.log.Age)
	p := parcel{member: m, contact: c, label: s.roster.Label(position), held: a.Held.Plan, sent: a.Sent.Plan, epoch: s.assignment.Epoch}
	p.tallied = s.quarters.Pack(position, s.id)
	return p.pack(s.Stubs())
}

func (p *parcel) pack(stubs *filing.StubStore) []byte {
	b := appendContact(roster.AppendMember(nil, p.member), &p.contact, p.label, stubs)
	return p.tallied.Append(wire.Uint(checkin.AppendPlan(checkin.AppendPlan(b, p.held), p.sent), p.epoch))
}

func unpack(packed []byte) (parcel, error) {
	r := wire.NewReader(packed)
	p := parcel{member: roster.ReadMember(&r)}
	p.contact, p.held, p.sent = readContact(&r, &p.label, &p.stubs), checkin.ReadPlan(&r), checkin.ReadPlan(&r)
	if r.More() {
		p.epoch = r.Uint()
	}
	p.tallied = quarters.ReadParcel(&r)
	if p.member.Revoked != 0 || p.member.Rating <= 0 || p.member.Rating > checkin.MaxWatts {
		r.Fail()
	}
	return p, r.End()
}

func (s *Shard) adopt(p parcel, at unit.UTC) {
	m, c := p.member, p.contact
	i, presence := s.presence(m.ID)
	switch presence {
	case moves.Absent:
		if i, m.Index = len(s.contacts), s.log.Index; i == 0 {
			s.openedAt = s.ledger.Now.Slow
		}
		s.roster.Add(m)
		s.ledger.Open(m.Kind, 0)
		s.contacts = append(s.contacts, contact{})
	case moves.Gone:
		s.roster.Readmit(i, m.Rating, &s.log)
	default:
		return
	}
	c.id, c.rating, c.voter, c.breaches, c.suspended = m.ID, m.Rating, voter{}, 0, false
	c.travel.Arrive(c.granted)
	s.Stubs().Receive(&c.filing, &p.stubs)
	if p.epoch != s.assignment.Epoch {
		c.filing.DoubtEarlierShards()
	}
	c.filing.Shift(s.ledger.Now.Slow, s.log.Age)
	s.contacts[i] = c
	s.roster.SetLabel(i, p.label)
	s.setService(i, at, func(v *service) { *v = p.service() })
	s.countPooled(i, +1)
	s.ledger.Receive(i, p.held, p.sent)
	s.quarters.Adopt(i, p.tallied, &s.log)
	s.ledger.SetFallback(i, unit.Watts(max(c.fallbacks.held, c.fallbacks.sent)))
	s.stays.Arrive(m.ID, &c.travel, s.log.Index, at)
}

// mover returns a member as the record of stays sees it.
func (s *Shard) mover(id checkin.DeviceID) moves.Mover {
	i, _ := s.roster.Find(id)
	return moves.Mover{Member: s.roster.Member(i), Travel: s.contacts[i].travel, Heard: s.contacts[i].heard}
}

// Retag is the [directive.Retagger] of parcels. It leaves a malformed one as it is.
func Retag(packed []byte, retag func(checkin.DeviceID, string) string) []byte {
	if p, err := unpack(packed); err == nil {
		if tags := retag(p.member.ID, p.label.Tags); tags != p.label.Tags {
			p.label.Tags = tags
			return p.pack(&p.stubs)
		}
	}
	return packed
}
