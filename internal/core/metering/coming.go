package metering

import (
	"time"

	"prearm/internal/core/directive"
	"prearm/internal/core/handover"
	"prearm/internal/core/logbook"
	"prearm/internal/core/piecewise"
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

// Managed sums the batteries that state a reach.
type Managed struct {
	_ struct{} `cbor:",toarray"`

	// Empty counts those that offer nothing now.
	Homes, Empty int
	// Offered is what they offer now, and Lasting how much of that would last for each of [checkin.LongSustains].
	Offered        unit.Watts
	Lasting, Reach checkin.Reach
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

// Coming returns what goes with a home's plan, in a shard whose homes could fill so much.
// One that is short of charge for the running sale hears of that, which is the more urgent.
func (rs *Readings) Coming(position int, o *directive.Outlook, now unit.UTC, fillable unit.Watts) plan.Coming {
	if rs.sum.managedHomes() == 0 || position >= len(rs.each) || !rs.each[position].managed() {
		return plan.Coming{}
	}
	r := &rs.each[position]
	running := rs.partOfSale(r, fillable, o.Running)
	next := rs.partOfSale(r, fillable, o.Next)
	if next.Watts == 0 || unit.Watts(r.offer) < running.Watts.Percent(nearlyPercent) {
		return running
	}
	next.In = min(max(o.From.Sub(now), 0), plan.Notice(next.Sustain))
	return next
}

// partOfSale returns a managed home's. Other homes count for half of what they offer, since nothing keeps their charge,
// and for nothing if those offers are of another product.
func (rs *Readings) partOfSale(r *reading, fillable unit.Watts, sale directive.Sale) plan.Coming {
	managed, slow := &rs.sum.Managed, &rs.sum.SlowManaged
	own, all, offered := r.wholeReach().For(sale.Sustain), managed.Reach.For(sale.Sustain), managed.Offered
	if own == 0 || sale.Watts == 0 || r.slow && !sale.TakesSlow {
		return plan.Coming{}
	}
	if sale.TakesSlow {
		all, offered = all+slow.Reach.For(sale.Sustain), offered+slow.Offered
	}
	if !sale.Turned {
		all += max(fillable-offered, 0) / 2
	}
	return plan.Coming{Watts: max(handover.Portion(own, min(sale.Watts.Percent(readyPercent), all), all), 1), Sustain: sale.Sustain}
}

// AppendReaches appends those of the managed homes, each after its position.
func (rs *Readings) AppendReaches(b []byte, drain func([]byte) []byte) []byte {
	b = wire.Uint(b, rs.sum.managedHomes())
	for i := range rs.each {
		if r := &rs.each[i]; r.managed() {
			b = drain(wire.Flags(r.wholeReach().Append(wire.Uint(b, i)), r.slow))
		}
	}
	return b
}

// ReadReaches reads what AppendReaches wrote.
func (rs *Readings) ReadReaches(from *piecewise.Reader) {
	for n := from.Count(); n > 0 && !from.Failed(); n-- {
		var position int
		var reach checkin.Reach
		var slow bool
		from.Next(func(r *wire.Reader) {
			position, reach = logbook.ReadPosition(r, len(rs.each)), checkin.ReadReach(r)
			r.Flags(&slow)
		})
		if !from.Failed() {
			r := rs.each[position]
			r.slow = slow
			r.setReach(reach, checkin.MaxWatts)
			rs.set(position, r)
		}
	}
}
