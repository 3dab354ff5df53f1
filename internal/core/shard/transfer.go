package shard

import (
	"cmp"
	"math"
	"slices"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// A home goes from one shard to another in three steps. It is stood down to a plan of no watts, so that no budget
// has to go with it. It is released, after which its old shard serves it no more. And its new shard adopts its state.
// The old shard keeps that state, and the reports that it saved. See journal/moves.md.

// A Presence is how a shard stands to a device.
type Presence uint8

// The presences. A contact has only the first three.
const (
	Here     Presence = iota
	Leaving           // it is being stood down
	Gone              // it has been released
	Ready             // it is leaving, and holds nothing
	Expelled          // it is revoked
	Absent
)

// Served reports whether the shard answers the device.
func (p Presence) Served() bool { return p == Here || p == Leaving || p == Ready }

// A Transfer takes some devices one step each. Repeating it changes nothing.
type Transfer struct {
	// Stay undoes Leave.
	Leave, Stay, Release []checkin.DeviceID `json:",omitempty"`
	// Adopt has the parcels of devices that other shards have released.
	Adopt [][]byte `json:",omitempty"`
}

// travel is the part of a contact that is about its moves.
type travel struct {
	presence Presence
	// suspended says that it was when it was released.
	suspended bool
	// origin, unless zero, is the shard that enrolled it, in place of the one that its id names.
	origin ID
	moves  uint32
	// after is the last version that it was granted before its last move.
	after plan.Version
	// reports says which of its stubs are believed.
	reports provenance
}

// enrolledHere reports whether this is a member's first shard.
func (s *Shard) enrolledHere(c *contact) bool { return cmp.Or(c.travel.origin, c.id.Shard()) == s.id }

// noteOrigin makes a new member whose id names another shard like one that has come from there, and that has been forgotten there.
func (s *Shard) noteOrigin(c *contact) {
	if c.id.Shard() != s.id {
		c.travel.origin, s.roster.stays = s.id, append(s.roster.stays, Stay{Device: c.id, Index: s.index})
	}
}

// A Stay is a device's time in a shard. It is noted when the device arrives, or first leaves the shard that enrolled it.
type Stay struct {
	Device checkin.DeviceID
	Index  uint64 // of the entry that noted it
	// Moves is how many came before it, and Since the time of the last of those.
	Moves uint32
	Since unit.UTC
}

// Whereabouts are what a shard has of a device.
type Whereabouts struct {
	Presence Presence
	Moves    uint32
	// Parcel, if it is gone, is all of its state.
	Parcel []byte
}

// Whereabouts returns those of some devices.
func (s *Shard) Whereabouts(devices []checkin.DeviceID) ([]Whereabouts, error) {
	all := make([]Whereabouts, len(devices))
	for n, id := range devices {
		i, presence := s.presence(id)
		if all[n].Presence = presence; presence != Absent {
			all[n].Moves = s.contacts[i].travel.moves
		}
		if presence == Gone {
			all[n].Parcel = s.pack(i)
		}
	}
	return all, nil
}

// Released reports whether the shard that said this had let the device go. Only its new shard can then say how it is.
func (d *Device) Released() bool { return d.State == StateRevoked && d.Revoked == 0 }

func (s *Shard) presence(id checkin.DeviceID) (position int, _ Presence) {
	i, known := s.roster.positions.Find(id)
	switch {
	case !known:
		return 0, Absent
	case s.roster.members[i].Revoked != 0:
		return i, Expelled
	case s.contacts[i].travel.presence == Leaving && s.holdsNothing(i):
		return i, Ready
	}
	return i, s.contacts[i].travel.presence
}

// holdsNothing reports whether a device is in no plan's watts (promise 5), and is not known to be in the middle of a dip.
// It has no fallback either, unless it cannot be reached or takes no later one: its new shard may have no room for that.
func (s *Shard) holdsNothing(position int) bool {
	a := s.ledger.Account(position)
	shedsFallback := a.Fallback > 0 && s.contacts[position].fallbacks.limit > 0 && a.Sure()
	return a.Ceiling().Watts == 0 && !shedsFallback && (!a.InDip() || !a.Sure() || s.ledger.Belied(a))
}

func (s *Shard) transfer(t *Transfer, at unit.UTC) {
	for _, id := range t.Leave {
		if i, presence := s.presence(id); presence == Here {
			s.contacts[i].travel.presence, s.roster.leaversWaitUntil = Leaving, 0
		}
	}
	for _, id := range t.Stay {
		if i, presence := s.presence(id); presence == Leaving || presence == Ready {
			s.contacts[i].travel.presence = Here
		}
	}
	for _, id := range t.Release {
		if i, presence := s.presence(id); presence == Ready {
			c := &s.contacts[i]
			c.travel.presence, c.travel.suspended = Gone, c.suspended
			s.stopServing(i)
			s.departures = append(s.departures, Stay{Device: id, Index: s.index, Moves: c.travel.moves, Since: at})
		}
	}
	s.noteFirstStays(t.Release)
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
		return i, presence.Served() && p.contact.travel.moves >= s.contacts[i].travel.moves
	}
	for n := range parcels {
		if _, is := missed(&parcels[n]); is {
			returned = append(returned, parcels[n].member.ID)
		}
	}
	s.noteFirstStays(returned)
	for _, p := range parcels {
		i, is := missed(&p)
		if !is {
			continue
		}
		c := &s.contacts[i]
		if c.travel.moves == 0 {
			c.travel.reports.own = maxRemembered
		}
		c.travel.presence, c.travel.moves, c.travel.after = Here, p.contact.travel.moves+1, p.contact.granted
		if p.member.PublicKey == s.roster.members[i].PublicKey {
			s.rerate(i, p.member.Rating)
			s.rerate(i, cmp.Or(p.contact.about.limit, p.member.Rating))
			s.setSuspended(i, p.contact.travel.suspended)
			s.setRemoved(i, p.contact.about.removed)
			s.roster.labels[i].tags = p.label.tags
		}
		s.roster.stays = append(s.roster.stays, Stay{Device: c.id, Index: s.index, Moves: c.travel.moves, Since: at})
	}
}

// noteFirstStays lets statements read other shards for the devices that this one enrolled, and is told to release. It does not
// wait until they are ready: after a loss the order is a repeat, and their new shards are already saving their reports (promise 4).
func (s *Shard) noteFirstStays(devices []checkin.DeviceID) {
	if len(devices) == 0 {
		return
	}
	unnoted := make(map[checkin.DeviceID]bool, len(devices))
	for _, id := range devices {
		_, unnoted[id] = s.roster.positions.Find(id)
	}
	for _, stay := range s.roster.stays {
		delete(unnoted, stay.Device)
	}
	for _, id := range devices {
		if unnoted[id] {
			s.roster.stays, unnoted[id] = append(s.roster.stays, Stay{Device: id, Index: s.index}), false
		}
	}
}

// A parcel is a device's state. Its contact's times count from when it was packed, since no two shards share a clock.
type parcel struct {
	member  Member
	contact contact
	label   label     // but for the name, which the member has
	stubs   stubStore // has the contact's
	// held and sent are its plans, so that a request which is sent again gets the same answer (promise 3).
	held, sent plan.Plan
	// epoch is the one in which it was packed, or zero if that was in the previous format.
	epoch uint64
}

// pack uses the snapshot's own encodings, so that no part of a device's state can be left behind.
func (s *Shard) pack(position int) []byte {
	m, c, a := s.roster.member(position), s.contacts[position], s.ledger.Account(position)
	m.Earliest, _ = m.Told(&s.timeline)
	c.filing.quotaFull -= s.ledger.Now.Slow
	c.filing.activeUntil -= s.age
	p := parcel{member: m, contact: c, label: s.roster.labels[position], held: a.Held.Plan, sent: a.Sent.Plan, epoch: s.assignment.Epoch}
	return p.pack(&s.stubs)
}

func (p *parcel) pack(stubs *stubStore) []byte {
	b := appendContact(appendMember(nil, p.member), &p.contact, &p.label, stubs)
	return wire.Uint(checkin.AppendPlan(checkin.AppendPlan(b, p.held), p.sent), p.epoch)
}

func unpack(packed []byte) (parcel, error) {
	r := wire.NewReader(packed)
	p := parcel{member: readMember(&r)}
	p.contact, p.held, p.sent = readContact(&r, &p.label, &p.stubs), checkin.ReadPlan(&r), checkin.ReadPlan(&r)
	if r.More() {
		p.epoch = r.Uint()
	}
	if p.member.Revoked != 0 || p.member.Rating <= 0 || p.member.Rating > checkin.MaxWatts {
		r.Fail()
	}
	return p, r.End()
}

func (s *Shard) adopt(p parcel, at unit.UTC) {
	m, c := p.member, p.contact
	i, presence := s.presence(m.ID)
	switch presence {
	case Absent:
		if i, m.Index = len(s.contacts), s.index; i == 0 {
			s.roster.openedAt = s.ledger.Now.Slow
		}
		s.roster.add(m)
		s.ledger.Open(m.Kind, 0)
		s.contacts = append(s.contacts, contact{})
	case Gone:
		s.roster.readmit(i, m.Rating, s.index, s.timeline.Now)
	default:
		return
	}
	suspended := c.travel.suspended
	c.id, c.rating, c.voter, c.breaches, c.suspended = m.ID, m.Rating, voter{}, 0, false
	c.travel = travel{moves: c.travel.moves + 1, after: c.granted, origin: c.travel.origin, reports: provenance{doubted: c.travel.reports.doubted}}
	if p.epoch != s.assignment.Epoch {
		c.doubtEarlierShards()
	}
	c.filing.stubs = s.stubs.addBase(p.stubs.base(c.filing.stubs))
	c.filing.quotaFull += s.ledger.Now.Slow
	c.filing.activeUntil += s.age
	p.label.name = s.roster.labels[i].name
	s.contacts[i], s.roster.labels[i] = c, p.label
	s.setSuspended(i, suspended)
	s.setRemoved(i, c.about.removed)
	s.countPooled(i, +1)
	s.ledger.Receive(i, p.held, p.sent)
	s.ledger.SetFallback(i, unit.Watts(max(c.fallbacks.held, c.fallbacks.sent)))
	s.roster.stays = append(s.roster.stays, Stay{Device: m.ID, Index: s.index, Moves: c.travel.moves, Since: at})
}

// readmit counts a member again that had gone. Its rating may have been raised meanwhile.
func (r *roster) readmit(position int, rating unit.Watts, index uint64, now unit.UTC) {
	m := &r.members[position]
	if at := slices.Index(r.leaving, position); at >= 0 {
		r.leaving = slices.Delete(r.leaving, at, at+1)
		r.uncount(m.Rating)
	}
	if rating != m.Rating {
		r.raises = append(r.raises, raise{position, index, now, m.Rating})
	}
	m.Rating, r.largest = rating, max(r.largest, rating)
	r.ratings[rating]++
	r.unserved--
}

// staysThrough returns the stays that had been noted by a log entry.
func staysThrough(stays []Stay, index uint64) []Stay {
	return slices.DeleteFunc(slices.Clone(stays), func(s Stay) bool { return s.Index > index })
}

// allDepartures adds those that the previous format did not keep. Such a device left when it was last heard, or later.
func (s *Shard) allDepartures() []Stay {
	all, kept := slices.Clip(s.departures), make(map[Stay]bool, len(s.departures))
	for _, d := range all {
		kept[Stay{Device: d.Device, Moves: d.Moves}] = true
	}
	for _, stay := range s.roster.stays {
		i, _ := s.roster.positions.Find(stay.Device)
		if c := &s.contacts[i]; c.travel.presence == Gone && c.travel.moves == stay.Moves && !kept[Stay{Device: stay.Device, Moves: stay.Moves}] {
			stay.Since = max(c.heard, stay.Since, s.roster.members[i].Enrolled)
			all = append(all, stay)
		}
	}
	return all
}

// Movers returns the devices of the extract's stays.
func (x *Extract) Movers() map[checkin.DeviceID]bool {
	movers := make(map[checkin.DeviceID]bool, len(x.Stays))
	for _, s := range x.Stays {
		movers[s.Device] = true
	}
	return movers
}

func (t travel) append(b []byte) []byte {
	hasReports := t.reports != provenance{}
	if b = wire.Flags(wire.Uint(b, t.presence), t.suspended, t.origin != 0, hasReports); t.origin != 0 {
		b = wire.Uint(b, t.origin)
	}
	if hasReports {
		b = t.reports.append(b)
	}
	return wire.Uint(wire.Uint(b, t.moves), t.after)
}

func readTravel(r *wire.Reader) travel {
	t := travel{presence: Presence(r.UpTo(uint64(Gone)))}
	var hasOrigin, hasReports bool
	if r.Flags(&t.suspended, &hasOrigin, &hasReports); hasOrigin {
		t.origin = ID(r.UpTo(math.MaxUint16))
	}
	if hasReports {
		t.reports = readProvenance(r)
	}
	t.moves, t.after = uint32(r.UpTo(math.MaxUint32)), plan.Version(r.Uint())
	return t
}

func appendStay(b []byte, s Stay) []byte {
	return wire.Uint(wire.Uint(wire.Uint(wire.Fixed(b, s.Device), s.Index), s.Moves), s.Since)
}

func readStay(r *wire.Reader) Stay {
	return Stay{Device: checkin.DeviceID(r.Fixed()), Index: r.Uint(), Moves: uint32(r.UpTo(math.MaxUint32)), Since: unit.UTC(r.Uint())}
}

// appendTransfer appends a transfer, or nil.
func appendTransfer(b []byte, t *Transfer) []byte {
	if b = wire.Flags(b, t != nil); t == nil {
		return b
	}
	b = wire.List(wire.List(wire.List(b, t.Leave, wire.Fixed), t.Stay, wire.Fixed), t.Release, wire.Fixed)
	return wire.List(b, t.Adopt, wire.Bytes)
}

func readTransfer(r *wire.Reader) *Transfer {
	var present bool
	if r.Flags(&present); !present {
		return nil
	}
	ids := func() []checkin.DeviceID {
		return wire.ReadList(r, func(r *wire.Reader) checkin.DeviceID { return checkin.DeviceID(r.Fixed()) })
	}
	return &Transfer{Leave: ids(), Stay: ids(), Release: ids(), Adopt: wire.ReadList(r, (*wire.Reader).Bytes)}
}
