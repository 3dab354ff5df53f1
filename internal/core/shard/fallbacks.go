package shard

import (
	"math"

	"prearm/internal/core/moves"
	"prearm/internal/core/roster"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// Each plan brings a fallback, so the plan's version and its acknowledgement serve for both. A shard counts the larger
// of the one acknowledged and the one sent, and raises none unless the sum has room. See journal/fallback.md.

// steadyPercent is how far below its allowance a battery's fallback is left as it is.
const steadyPercent = 90

// fallbacks is what a shard knows of one device's.
type fallbacks struct {
	// limit is the most watts that the device would take, or zero if it keeps its credential's for good.
	limit int32
	// held and sent are the watts of the one that it has acknowledged, and of the newest that it may have taken.
	held, sent int32
	// enrolled is the watts of its credential's.
	enrolled int32
}

func enrolledWith(c plan.Curve) fallbacks {
	return fallbacks{held: int32(c.Watts), sent: int32(c.Watts), enrolled: int32(c.Watts)}
}

func (f fallbacks) append(b []byte) []byte {
	return wire.Uint(wire.Uint(wire.Uint(wire.Uint(b, f.limit), f.held), f.sent), f.enrolled)
}

func readFallbacks(r *wire.Reader) fallbacks {
	watts := func() int32 { return int32(r.UpTo(math.MaxInt32)) }
	return fallbacks{limit: watts(), held: watts(), sent: watts(), enrolled: watts()}
}

// pooled sums the switched loads that are enrolled, which pool their allowances.
type pooled struct {
	loads int
	sent  unit.Watts
}

// countPooled adds a member to that sum, or with a sign of -1 takes it away.
func (s *Shard) countPooled(position, sign int) {
	if c := &s.contacts[position]; c.rating != 0 && s.ledger.Account(position).Switched {
		s.pooled.loads += sign
		s.pooled.sent += unit.Watts(sign) * unit.Watts(c.fallbacks.sent)
	}
}

// hearFallback notes which fallback a request acknowledges. It comes before the ledger hears the request.
func (s *Shard) hearFallback(position int, q *checkin.Request) {
	c, a := &s.contacts[position], s.ledger.Account(position)
	switch f := &c.fallbacks; {
	case q.Fallback.Limit > 0:
		most := max(checkin.FallbackLimit(c.id, a.Kind(), c.rating), unit.Watts(f.enrolled))
		f.limit, f.held = int32(min(q.Fallback.Limit, most)), int32(min(q.Fallback.Held, most))
	case q.Nonce != 0 && !q.HasReports(): // its program has been changed for one that keeps the credential's
		f.limit, f.held = 0, max(f.held, f.sent, f.enrolled)
	case q.Version == a.Held.Version:
	case q.Version == a.Sent.Version:
		f.held = f.sent
	default: // the shard has forgotten that plan, or a thief granted it
		f.held = max(f.limit, f.enrolled)
	}
}

// grantFallback chooses the fallback of the plan that has just been granted, if one has.
func (s *Shard) grantFallback(position int) {
	c, a := &s.contacts[position], s.ledger.Account(position)
	f := &c.fallbacks
	if f.limit == 0 && f.held == f.enrolled && f.sent == f.enrolled && a.Fallback == unit.Watts(f.enrolled) {
		return
	}
	s.countPooled(position, -1)
	if f.sent = f.held; a.Sent.Version != a.Held.Version {
		room := max(unit.Watts(f.held), s.assignment.FallbackBudget()-s.ledger.Fallbacks+a.Fallback)
		if (c.travel.Presence() == moves.Leaving || c.about.removed) && a.Sent.Curve.Watts == 0 {
			room = 0 // if it is moving, its new shard gives it what there is room for
		}
		f.sent = int32(s.nextFallback(c, a.Switched, room))
	}
	s.countPooled(position, +1)
	s.ledger.SetFallback(position, unit.Watts(max(f.held, f.sent)))
}

// nextFallback returns the watts that bring a device's fallback into line with the fleet as it is, within the given room.
func (s *Shard) nextFallback(c *contact, switched bool, room unit.Watts) unit.Watts {
	f, allowance := &c.fallbacks, s.assignment.FallbackBudget()/unit.Watts(s.roster.Served())
	if f.limit == 0 {
		return unit.Watts(f.enrolled)
	}
	limit := c.rated(switched).of(unit.Watts(f.limit))
	if switched {
		if limit > min(room, allowance*unit.Watts(s.pooled.loads+1)-s.pooled.sent) {
			return 0
		}
		return limit
	}
	due := min(allowance, limit, room)
	for _, steady := range [...]unit.Watts{unit.Watts(f.enrolled), unit.Watts(f.held)} {
		if due.Percent(steadyPercent) <= steady && steady <= due {
			return steady
		}
	}
	return due
}

// sentFallback returns the fallback that goes with the device's outstanding grant.
func (s *Shard) sentFallback(position int) checkin.NewFallback {
	c := &s.contacts[position]
	if c.fallbacks.sent == c.fallbacks.enrolled {
		return checkin.NewFallback{}
	}
	return checkin.NewFallback{Given: true, Curve: roster.FallbackCurve(c.id, s.ledger.Account(position).Switched, unit.Watts(c.fallbacks.sent))}
}

// doubtFallback counts the largest fallback that a stolen node may have left with a device, until it takes another plan.
func (s *Shard) doubtFallback(position int) {
	if c := &s.contacts[position]; c.rating != 0 && c.fallbacks.limit > 0 {
		c.fallbacks.held = max(c.fallbacks.held, c.fallbacks.limit)
		s.ledger.SetFallback(position, unit.Watts(max(c.fallbacks.held, c.fallbacks.sent)))
	}
}

// largestFallback returns the largest that a member may hold.
func (s *Shard) largestFallback(position int) plan.Curve {
	m, f := s.roster.Member(position), s.contacts[position].fallbacks
	if most := max(f.held, f.sent); most != f.enrolled {
		return roster.FallbackCurve(m.ID, m.Kind.Switched(), unit.Watts(most))
	}
	return m.Fallback
}
