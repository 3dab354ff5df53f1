package shard

import (
	"time"

	"prearm/internal/core/handover"
	"prearm/internal/core/piecewise"
	"prearm/protocol/admission"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// This file tells managed batteries what to keep charge for. Each gets a part of the sale by its reach, whatever its charge is.
// No floor and no ceiling counts on that: the planner still gives shares only out of offers. See journal/coming.md.

const (
	// readyPercent of a sale is made ready. The planner aims over the share, and homes opt out or fall silent.
	readyPercent = 110
	// nearlyPercent of its part of the running sale is enough for a home to be told of the next instead.
	nearlyPercent = 90
)

// Outlook is what a shard's homes should have the charge for: the running sale, and a later one that needs more energy.
type Outlook struct {
	_ struct{} `cbor:",toarray"`

	Running, Next Sale
	// From is when the energy that is sold first rises.
	From unit.UTC
}

// A Sale is a shard's part of what is sold, with what it may have to cover for others. The zero Sale is none.
type Sale struct {
	_ struct{} `cbor:",toarray"`

	Watts   unit.Watts
	Sustain time.Duration
	// Turned says that it is not of the shard's present product.
	Turned bool
	// TakesSlow says that its product admits slow batteries.
	TakesSlow bool
}

// Energy returns what the sale could take from its homes.
func (s Sale) Energy() unit.Joules { return unit.Joules(s.Watts) * unit.Joules(s.Sustain/time.Second) }

// Managed sums the batteries that state a reach.
type Managed struct {
	_ struct{} `cbor:",toarray"`

	// Empty counts those that offer nothing now.
	Homes, Empty int
	// Offered is what they offer now, and Lasting how much of that would last for each of [checkin.LongSustains].
	Offered        unit.Watts
	Lasting, Reach checkin.Reach
}

// WithNotice returns how much more the shard's managed batteries could offer under its terms, if they were told in time.
func (m *Summary) WithNotice() unit.Watts {
	terms := &m.Assignment.Terms
	more := m.Metered.Managed.WithNotice(terms.Sustain)
	if admission.TakesSlow(terms.Product) {
		more += m.Metered.SlowManaged.WithNotice(terms.Sustain)
	}
	return more
}

// WithNotice returns how much more they could offer under a sustain time, if they were told in time.
func (m *Managed) WithNotice(sustain time.Duration) unit.Watts {
	return max(m.Reach.For(sustain)-m.Offered, 0)
}

func (m *Metered) managedHomes() int { return m.Managed.Homes + m.SlowManaged.Homes }

func (m *Managed) add(r *reading, sign unit.Watts) {
	if !r.managed() {
		return
	}
	if m.Homes += int(sign); r.offer == 0 {
		m.Empty += int(sign)
	}
	m.Offered += sign * unit.Watts(r.offer)
	for i := range r.reach {
		m.Lasting[i] += sign * r.lasting(i)
		m.Reach[i] += sign * unit.Watts(r.reach[i])
	}
}

func (r *reading) managed() bool { return r.reach[0] > 0 }

// setReach believes a home as far as it could be given a share (promise 8).
func (r *reading) setReach(stated checkin.Reach, most unit.Watts) {
	for i, w := range stated {
		most = min(most, w)
		r.reach[i] = int32(most)
	}
}

func (r *reading) wholeReach() (whole checkin.Reach) {
	for i, w := range r.reach {
		whole[i] = unit.Watts(w)
	}
	return whole
}

// coming returns what goes with a home's plan. One that is short of charge for the running sale hears of that, which is the more urgent.
func (s *Shard) coming(position int) plan.Coming {
	if s.readings.sum.managedHomes() == 0 || position >= len(s.readings.each) || !s.readings.each[position].managed() {
		return plan.Coming{}
	}
	r, o := &s.readings.each[position], &s.assignment.Outlook
	running := s.partOfSale(r, o.Running)
	next := s.partOfSale(r, o.Next)
	if next.Watts == 0 || unit.Watts(r.offer) < running.Watts.Percent(nearlyPercent) {
		return running
	}
	next.In = min(max(o.From.Sub(s.timeline.Now), 0), plan.Notice(next.Sustain))
	return next
}

// partOfSale returns a managed home's. Other homes count for half of what they offer, since nothing keeps their charge,
// and for nothing if those offers are of another product.
func (s *Shard) partOfSale(r *reading, sale Sale) plan.Coming {
	managed, slow := &s.readings.sum.Managed, &s.readings.sum.SlowManaged
	own, all, offered := r.wholeReach().For(sale.Sustain), managed.Reach.For(sale.Sustain), managed.Offered
	if own == 0 || sale.Watts == 0 || r.slow && !sale.TakesSlow {
		return plan.Coming{}
	}
	if sale.TakesSlow {
		all, offered = all+slow.Reach.For(sale.Sustain), offered+slow.Offered
	}
	if !sale.Turned {
		all += max(s.ledger.Fillable-offered, 0) / 2
	}
	return plan.Coming{Watts: max(handover.Portion(own, min(sale.Watts.Percent(readyPercent), all), all), 1), Sustain: sale.Sustain}
}

func (o *Outlook) append(b []byte) []byte {
	return wire.Uint(o.Next.append(o.Running.append(b)), o.From)
}

func readOutlook(r *wire.Reader) Outlook {
	return Outlook{Running: readSale(r), Next: readSale(r), From: unit.UTC(r.Uint())}
}

func (s *Sale) append(b []byte) []byte {
	if b = wire.Uint(b, s.Watts); s.Watts == 0 {
		return b
	}
	return wire.Flags(wire.Millis(b, s.Sustain), s.Turned, s.TakesSlow)
}

func readSale(r *wire.Reader) (s Sale) {
	if s.Watts = unit.Watts(r.Uint()); s.Watts != 0 {
		s.Sustain = r.Millis()
		r.Flags(&s.Turned, &s.TakesSlow)
	}
	return s
}

// appendReaches appends those of the managed homes, each after its position.
func (s *Shard) appendReaches(b []byte, drain func([]byte) []byte) []byte {
	b = wire.Uint(b, s.readings.sum.managedHomes())
	for i := range s.readings.each {
		if r := &s.readings.each[i]; r.managed() {
			b = drain(wire.Flags(r.wholeReach().Append(wire.Uint(b, i)), r.slow))
		}
	}
	return b
}

func (s *Shard) readReaches(from *piecewise.Reader) {
	for n := from.Count(); n > 0 && !from.Failed(); n-- {
		var position int
		var reach checkin.Reach
		var slow bool
		from.Next(func(r *wire.Reader) {
			position, reach = readPosition(r, len(s.readings.each)), checkin.ReadReach(r)
			r.Flags(&slow)
		})
		if !from.Failed() {
			r := s.readings.each[position]
			r.slow = slow
			r.setReach(reach, checkin.MaxWatts)
			s.readings.set(position, r)
		}
	}
}
