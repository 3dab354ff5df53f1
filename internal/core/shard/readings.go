package shard

import (
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// Metered sums what the homes that hold a valid plan last measured. No share and no payment depends on it.
type Metered struct {
	_ struct{} `cbor:",toarray"`

	Homes int
	// OldAgents and EarlierAgents count those that run one.
	OldAgents, EarlierAgents int
	Draw, Delivered          unit.Watts
	// Unplanned is the part of Delivered that comes from responses whose plans have since been cut. No floor has it.
	Unplanned unit.Watts
	// Age is the mean time since those readings arrived.
	Age time.Duration
	// Restoring is the power by which those in a test of it are bringing their charge back.
	Restoring unit.Watts
	// Slow has what slow batteries say of their stamina, whether or not the product takes them. They are in neither Stated nor Lasting.
	Slow Stamina
	// SlowManaged is the same for Managed.
	SlowManaged Managed
	// Stated sums the offers of those that say how long theirs would last.
	Stated unit.Watts
	// Lasting is how much of that would last for each of [checkin.LongSustains], and LastingSwitched the loads' part.
	Lasting, LastingSwitched [len(checkin.LongSustains)]unit.Watts
	Managed                  Managed
}

// A Stamina sums the offers of some homes that say how long theirs would last.
type Stamina struct {
	_ struct{} `cbor:",toarray"`

	Stated  unit.Watts
	Lasting [len(checkin.LongSustains)]unit.Watts
}

// A reading is one home's. at counts seconds on the ledger's slow clock, from 1. The zero reading is none.
type reading struct {
	draw, delivered, unplanned int32
	restoring                  int32
	at                         uint32
	// offer is zero unless percent says how much of it would last.
	offer        int32
	percent      [len(checkin.LongSustains)]uint8
	reach        [len(checkin.LongSustains)]int32 // zero unless the home is managed
	switched     bool
	slow         bool
	oldAgent     bool // a copy of the contact's
	earlierAgent bool // by the label's program
}

func (r *reading) lasting(i int) unit.Watts {
	return unit.Watts(r.offer) * unit.Watts(r.percent[i]) / 100
}

func (m *Metered) addOffer(r *reading, sign unit.Watts) {
	if r.oldAgent {
		m.OldAgents += int(sign)
	} else if r.earlierAgent {
		m.EarlierAgents += int(sign)
	}
	if r.slow {
		m.SlowManaged.add(r, sign)
		m.Slow.Stated += sign * unit.Watts(r.offer)
		for i, percent := range r.percent {
			m.Slow.Lasting[i] += sign * (unit.Watts(r.offer) * unit.Watts(percent) / 100)
		}
		return
	}
	m.Stated += sign * unit.Watts(r.offer)
	m.Managed.add(r, sign)
	for i := range r.percent {
		lasting := sign * r.lasting(i)
		if m.Lasting[i] += lasting; r.switched {
			m.LastingSwitched[i] += lasting
		}
	}
}

// readings are by position in the roster.
type readings struct {
	each []reading
	sum  Metered
	at   int64 // the sum of theirs
}

func (rs *readings) set(position int, r reading) {
	if position >= len(rs.each) && r.at == 0 {
		return
	}
	rs.each = append(rs.each, make([]reading, max(position+1-len(rs.each), 0))...)
	old := rs.each[position]
	rs.each[position] = r
	rs.sum.Homes += int(min(r.at, 1)) - int(min(old.at, 1))
	rs.sum.Draw += unit.Watts(r.draw - old.draw)
	rs.sum.Delivered += unit.Watts(r.delivered - old.delivered)
	rs.sum.Unplanned += unit.Watts(r.unplanned - old.unplanned)
	rs.sum.Restoring += unit.Watts(r.restoring - old.restoring)
	rs.sum.addOffer(&old, -1)
	rs.sum.addOffer(&r, 1)
	rs.at += int64(r.at) - int64(old.at)
}

func (s *Shard) second() uint32 { return uint32(time.Duration(s.ledger.Now.Slow)/time.Second) + 1 }

// noteReading believes a home as far as its rating (promise 8).
func (s *Shard) noteReading(position int, q *checkin.Request, rating unit.Watts, allowed bound) {
	t := &q.Telemetry
	if !t.Given {
		return
	}
	about := &s.contacts[position].about
	r := reading{draw: int32(min(max(measuredDraw(q, about), -rating), rating)), delivered: int32(min(t.Delivered, rating)), at: s.second(), oldAgent: about.oldAgent}
	r.earlierAgent = s.runsEarlierAgent(position)
	a := s.ledger.Account(position)
	offer := a.Offer
	if a.Slow() {
		offer = a.OfferToAny()
	}
	if q.Stamina.Given && offer > 0 {
		r.offer, r.percent, r.switched, r.slow = int32(offer), q.Stamina.Percent, a.Switched, a.Slow()
	} else if before := s.readings.each; q.HasReports() && offer > 0 && position < len(before) && before[position].offer > 0 {
		r.offer, r.percent, r.switched, r.slow = int32(offer), before[position].percent, a.Switched, a.Slow()
	}
	if r.offer > 0 { // one that offers nothing is about to lose its share
		r.restoring = int32(min(t.Restoring, rating))
	}
	if before := s.readings.each; q.HasReports() && position < len(before) {
		q.Reach = before[position].wholeReach()
	}
	if !a.Switched && s.contacts[position].travel.presence != Leaving {
		r.setReach(q.Reach, allowed.most)
		r.slow = r.slow || r.managed() && a.Slow()
	}
	if cut := q.Holding.Watts - a.Floor().Watts; q.Frozen && cut > 0 {
		r.unplanned = int32(unit.Watts(r.delivered) * cut / q.Holding.Watts)
	}
	s.readings.set(position, r)
}

func (s *Shard) metered() Metered {
	m := s.readings.sum
	if m.Homes > 0 {
		m.Age = time.Duration(int64(s.second())-s.readings.at/int64(m.Homes)) * time.Second
	}
	return m
}

// appendSelling appends what the shard keeps for the month's end and for telemetry.
func (s *Shard) appendSelling(b []byte) []byte {
	return wire.List(s.looks.append(b), s.readings.each, func(b []byte, r reading) []byte {
		b = wire.Uint(wire.Uint(wire.Uint(wire.Int(b, r.draw), r.delivered), r.at), r.unplanned)
		if b = wire.Uint(b, r.offer); r.offer > 0 {
			b = append(wire.Flags(b, r.switched, r.slow, r.restoring > 0), r.percent[:]...)
		}
		if r.restoring > 0 {
			b = wire.Uint(b, r.restoring)
		}
		return b
	})
}

func (s *Shard) readSelling(r *wire.Reader) {
	s.readLooks(r)
	s.readings = readings{each: make([]reading, r.UpTo(uint64(len(s.contacts))))}
	for i := range s.readings.each {
		read := readReading(r)
		read.oldAgent = read.at != 0 && s.contacts[i].about.oldAgent
		read.earlierAgent = read.at != 0 && s.runsEarlierAgent(i)
		s.readings.set(i, read)
	}
}

func readReading(r *wire.Reader) reading {
	whole := readMeasured(r)
	whole.unplanned = int32(r.UpTo(uint64(checkin.MaxWatts)))
	if whole.offer = int32(r.UpTo(uint64(checkin.MaxWatts))); whole.offer > 0 {
		var restores bool
		r.Flags(&whole.switched, &whole.slow, &restores)
		for i := range whole.percent {
			whole.percent[i] = uint8(r.UpTo(100))
		}
		if restores {
			whole.restoring = int32(r.UpTo(uint64(checkin.MaxWatts)))
		}
	}
	return whole
}

func readMeasured(r *wire.Reader) reading {
	return reading{draw: int32(r.Within(int64(checkin.MaxWatts))), delivered: int32(r.UpTo(uint64(checkin.MaxWatts))), at: uint32(r.UpTo(1<<32 - 1))}
}
