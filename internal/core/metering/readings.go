// Package metering sums what a shard's homes last measured, and how long they say that their offers would last.
// No floor, ceiling or payment depends on it. It is shown to the operator, and tells managed batteries what to keep charge for.
package metering

import (
	"time"

	"prearm/internal/core/ledger"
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

// Readings has one shard's, by position in its roster. The zero value is empty.
type Readings struct {
	each []reading
	sum  Metered
	at   int64 // the sum of theirs
}

func (rs *Readings) set(position int, r reading) {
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

func second(slow unit.Instant) uint32 { return uint32(time.Duration(slow)/time.Second) + 1 }

// A Source is what its shard knows of a home that sends a reading.
type Source struct {
	Account *ledger.Account
	Rating  unit.Watts
	// MostReach is the largest share that it could be given.
	MostReach unit.Watts
	// Draw is what it surely measured.
	Draw unit.Watts
	// OldAgent and EarlierAgent are as in [Metered].
	OldAgent, EarlierAgent bool
}

// Drop forgets a home's reading.
func (rs *Readings) Drop(position int) { rs.set(position, reading{}) }

// Has reports whether a home has one.
func (rs *Readings) Has(position int) bool {
	return position < len(rs.each) && rs.each[position].at != 0
}

// Prefetch reads the memory that Note will need. The caller must store the result, or the compiler drops the read.
func (rs *Readings) Prefetch(position int) uint64 {
	if position < len(rs.each) {
		return uint64(rs.each[position].at)
	}
	return 0
}

// Planned returns how much a home that has a reading delivers by its plan.
func (rs *Readings) Planned(position int) unit.Watts {
	return unit.Watts(rs.each[position].delivered - rs.each[position].unplanned)
}

// OldAgents returns the positions of the first few homes that run one.
func (rs *Readings) OldAgents(most int) (positions []int) {
	for i := 0; len(positions) < min(rs.sum.OldAgents, most); i++ {
		if rs.each[i].oldAgent {
			positions = append(positions, i)
		}
	}
	return positions
}

// Sum returns the totals at a time on the slow clock.
func (rs *Readings) Sum(now unit.Instant) Metered {
	m := rs.sum
	if m.Homes > 0 {
		m.Age = time.Duration(int64(second(now))-rs.at/int64(m.Homes)) * time.Second
	}
	return m
}

// Note takes the telemetry of a request, at a time on the slow clock. It believes a home as far as its rating (promise 8).
func (rs *Readings) Note(position int, q *checkin.Request, from *Source, now unit.Instant) {
	t, a, rating := &q.Telemetry, from.Account, from.Rating
	r := reading{draw: int32(min(max(from.Draw, -rating), rating)), delivered: int32(min(t.Delivered, rating)), at: second(now), oldAgent: from.OldAgent}
	r.earlierAgent = from.EarlierAgent
	offer := a.Offer
	if a.Slow() {
		offer = a.OfferToAny()
	}
	if q.Stamina.Given && offer > 0 {
		r.offer, r.percent, r.switched, r.slow = int32(offer), q.Stamina.Percent, a.Switched, a.Slow()
	} else if before := rs.each; q.HasReports() && offer > 0 && position < len(before) && before[position].offer > 0 {
		r.offer, r.percent, r.switched, r.slow = int32(offer), before[position].percent, a.Switched, a.Slow()
	}
	if r.offer > 0 { // one that offers nothing is about to lose its share
		r.restoring = int32(min(t.Restoring, rating))
	}
	if before := rs.each; q.HasReports() && position < len(before) {
		q.Reach = before[position].wholeReach()
	}
	if !a.Switched {
		r.setReach(q.Reach, from.MostReach)
		r.slow = r.slow || r.managed() && a.Slow()
	}
	if cut := q.Holding.Watts - a.Floor().Watts; q.Frozen && cut > 0 {
		r.unplanned = int32(unit.Watts(r.delivered) * cut / q.Holding.Watts)
	}
	rs.set(position, r)
}

// Append appends all but the reaches.
func (rs *Readings) Append(b []byte) []byte {
	return wire.List(b, rs.each, func(b []byte, r reading) []byte {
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

// Read reads what Append wrote of so many homes, and asks which agent each runs.
func (rs *Readings) Read(r *wire.Reader, homes int, agent func(position int) (old, earlier bool)) {
	*rs = Readings{each: make([]reading, r.UpTo(uint64(homes)))}
	for i := range rs.each {
		read := readReading(r)
		if read.at != 0 {
			read.oldAgent, read.earlierAgent = agent(i)
		}
		rs.set(i, read)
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
