package continuous

import (
	"time"

	"prearm/internal/core/directive"
	"prearm/internal/core/handover"
	"prearm/internal/core/standby"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

const (
	// The plans aim a little above the usable room, and never pass a limit. The band between is what lets one home rise before another falls.
	aimPerMille, limitPerMille = 1005, 1020
	// stillPercent is how far from its part a home's share may be, and stay. Each change costs an acknowledgement.
	stillPercent = 2
	// sparePercent of what is wanted is the room that homes are asked to keep, so that some can take over from others.
	// While dips have nothing to spare it is tightPercent.
	sparePercent, tightPercent = 110, 101
	// dearest is about the most watts of an offer for dips that one watt of room costs: two hours of a store, against 25 minutes.
	dearest = 5
	// A home lacks charge if it offers under fullPercent of its room. After that has grown, it has clearing to take the power from its plan for dips.
	fullPercent, clearing = 95, 10 * time.Second
	// tallyPace is the mean time between two homes' turns to send their tallies.
	tallyPace = 72 * time.Millisecond
	// soon is when a home is to come back that has been told to make room for a share which is wanted now.
	soon = 2 * time.Second
)

// A Setting is what the planner needs to know of its shard, for one entry.
type Setting struct {
	Assignment *directive.Assignment
	Time       unit.UTC
	Members    int
	// ForDips is what the shard is to arm for dips, and OfferedForDips what its homes offer for that.
	ForDips, OfferedForDips unit.Watts
	// Learning says that no share may rise, after a restore or an accepted loss.
	Learning bool
	// Holder has the shard's own lease, and Lapses are those of other shards' that the entry tells of.
	Holder *standby.Holder
	Lapses []standby.Lapse
}

// A Home is what the shard knows of one that checks in.
type Home struct {
	// Rating bounds what it can have in force, and Most what it may be asked for. That is zero for a load, or a home that is benched.
	Rating, Most unit.Watts
	// InForce is what it may have in force for dips, and Planned what it will have once it has taken this reply. Those come out of Most.
	InForce, Planned unit.Watts
	// Leaving says that it is moving to another shard.
	Leaving bool
}

// left returns the most that a continuous plan may have beside the other. Both travel in one reply, so a share that the
// home holds can stay beside a cut of the other. It rises only into what is free already.
func (h Home) left(held unit.Watts) unit.Watts {
	return max(0, h.Most-h.InForce, min(held, h.Most-h.Planned))
}

// Begin comes after [Ledger.Advance], and before the entry's check-ins. It returns the room that the plans no longer need.
func (l *Ledger) Begin(s Setting) {
	if l.setting = s; !l.learning() {
		l.account.Return((l.ceiling*1000 + limitPerMille - 1) / limitPerMille)
	}
}

// CheckIn takes in a new request, and decides its grant. next is when the home was to come back, and it returns when it is to now.
func (l *Ledger) CheckIn(position int, q *checkin.Request, about Home, next time.Duration) time.Duration {
	s, terms := &q.Continuous, l.setting.Assignment.Continuous
	if s.Product == 0 || terms == nil {
		return next
	}
	if s.Product != terms.Product || q.FullWithin > s.Product.Terms().FullWithin {
		about.Most = 0
	}
	if more := position + 1 - len(l.homes); more > 0 {
		l.homes = append(l.homes, make([]home, more)...)
	}
	h := &l.homes[position]
	l.count(h, -1)
	defer func() {
		h.heardUntil = l.after(l.offerStands(h))
		l.putBack(h)
	}()
	known := h.heardUntil != 0
	l.hear(h, s, about.Rating)
	h.offer, h.reach = min(s.Offer, about.left(h.held.watts)), min(s.Reach, about.Most)
	if about.Leaving {
		h.reach = 0
	}
	h.lacks = h.offer < h.room.Percent(fullPercent) && (h.lacks || l.slow >= h.clearedBy)
	// Until all have been heard, as after an outage, the first would seem to be the only ones. They would keep all their power from dips.
	if q.AckOnly || !known && h.held.watts == 0 {
		return next
	}
	reserved := max(h.held.watts, h.room)
	if l.grant(h, q, about.Leaving); h.sent.lease == 0 {
		return next
	}
	if h.room > reserved.Percent(sparePercent) && l.planned+h.sent.watts < l.account.Usable() && !l.learning() {
		next = min(next, soon)
	}
	return min(next, plan.LongestContinuousInterval, l.lease()/3).Truncate(time.Millisecond)
}

// offerStands returns for how long a home is counted on. One that has a plan comes back well within its lease, so once that
// has ended others must be free to cover for it. Any other comes back only as often as its plan for dips needs.
func (l *Ledger) offerStands(h *home) time.Duration {
	if h.sent.lease > 0 || h.sent.ends == 0 && h.held.ends != 0 {
		return l.lease()
	}
	return l.setting.Assignment.Terms.Lease
}

func (l *Ledger) lease() time.Duration {
	return min(l.setting.Assignment.Terms.Lease, plan.LongestContinuousLease)
}

// grant plans a home that the totals leave out.
func (l *Ledger) grant(h *home, q *checkin.Request, leaving bool) {
	terms, left, usable := l.setting.Assignment.Continuous, q.Continuous.Left, l.account.Usable()
	if terms.Series != seriesOf(l.setting.Holder) { // the room may have been forfeited
		if usable = 0; h.held.watts > 0 {
			return
		}
	}
	l.keepRoom(h, l.roomWanted(usable))
	h.coming = max(h.room, steady(h.coming, portion(h.reach, terms.Coming.Percent(sparePercent), l.reach+h.reach), h.reach))
	watts, fits := l.share(h, usable, leaving), max(perMille(usable, limitPerMille)-l.ceiling, 0)
	if leaving {
		fits = 0
	}
	g := grant{version: q.Number, watts: min(watts, fits), lease: l.lease(), at: l.fast}
	switch rest := min(watts, h.held.watts); {
	case rest > fits && left > l.lease()/2:
		// Others have yet to come down. A plan that ends with the one that it holds adds nothing, and lets all come down evenly.
		g.watts, g.lease, g.ends = rest, left, h.held.ends
		h.sureUntil = surely(h.sureUntil.Add(-left), left)
	case g.watts > 0:
		g.lease = l.setting.Holder.Bound(l.fast, g.lease)
	case h.room+h.coming == 0: // it would tally for as long as it had a lease
		if g.lease = 0; left == 0 {
			return
		}
	}
	if g.ends == 0 {
		// The request came after the held plan was sent, so the new lease cannot have started before that.
		g.ends, h.sureUntil = l.after(g.lease), min(h.sureUntil, surely(h.held.at, g.lease))
	}
	h.sent, h.confirm = g, g.watts != h.held.watts || g.watts > 0 && h.sureUntil.Sub(l.fast) < l.lease()/2
}

// share returns what a home should have, if the ceiling lets it: a part in proportion to its reach, or more while the shard is short.
// Its offer would not do for that, since offers follow the sale.
func (l *Ledger) share(h *home, usable unit.Watts, leaving bool) unit.Watts {
	old, aim := min(h.held.watts, h.offer), perMille(usable, aimPerMille)
	needed := min(old, max(usable-l.floor, 0)) // until others have acknowledged more
	part := portion(h.reach, aim, l.reach+h.reach)
	switch {
	case leaving:
		return min(needed, l.offered-l.floor)
	case l.learning() && l.planned+old > perMille(usable, limitPerMille): // none may rise, but all come down to a smaller sale
		return min(max(part, needed), old)
	case l.learning():
		return old
	}
	if l.planned+part < usable {
		part = aim - l.planned
	}
	if all := l.planned + old; near(old, part) && usable <= all && all <= perMille(usable, limitPerMille) {
		return old
	}
	return min(max(min(part, h.room), needed), h.offer)
}

// roomWanted returns the room that all homes are to keep. What is beyond the sale comes out of their offers for dips,
// so it is only as much as leaves those about as much to spare.
func (l *Ledger) roomWanted(usable unit.Watts) unit.Watts {
	terms := l.setting.Assignment.Continuous
	wanted := max(terms.Room, usable).Percent(sparePercent)
	if l.setting.ForDips == 0 {
		return wanted
	}
	return min(wanted, max(terms.Own, usable).Percent(tightPercent)+l.surplusForDips()/dearest)
}

func (l *Ledger) surplusForDips() unit.Watts {
	return max(l.setting.OfferedForDips-l.setting.ForDips.Percent(contract.CeilingPercent), 0)
}

// keepRoom sets the power that a home is to keep free, so that all offers come to what is wanted. Each keeps its part by reach.
// Those that can fill their rooms also divide what the others lack.
func (l *Ledger) keepRoom(h *home, wanted unit.Watts) {
	filled := portion(h.reach, max(wanted-l.lackingOffers, 0), l.reach-l.lackingReach+h.reach)
	if h.lacks {
		filled = min(filled, h.offer.Percent(sparePercent)) // any more would only be lost to dips
	}
	due, most := max(filled, portion(h.reach, wanted, l.reach+h.reach)), h.reach
	if l.setting.ForDips > 0 && l.surplusForDips() == 0 {
		most = due
	}
	room := steady(h.room, due, most)
	if room.Percent(fullPercent) > h.room {
		h.clearedBy = l.after(clearing)
	}
	h.room = room
}

// steady returns next, unless old is near it and within a bound.
func steady(old, next, most unit.Watts) unit.Watts {
	if near(old, next) && old <= most {
		return old
	}
	return next
}

// Grant returns what goes in the reply to a home's newest request. A request that is sent again gets the same plan (promise 3).
func (l *Ledger) Grant(position int, request checkin.Number) checkin.ContinuousGrant {
	if position >= len(l.homes) || l.setting.Assignment == nil { // a leader may answer a resend straight after it has read a snapshot
		return checkin.ContinuousGrant{}
	}
	h, terms := &l.homes[position], l.setting.Assignment.Continuous
	if h.sent.ends == 0 || h.sent.version != request || terms == nil {
		return checkin.ContinuousGrant{}
	}
	p := plan.Continuous{Product: terms.Product, Watts: h.sent.watts, Lease: h.sent.lease, Room: h.room, Coming: h.coming}
	p.In = min(max(terms.From.Sub(l.setting.Time), 0), plan.Notice(p.Product.Terms().Endurance))
	every := min(max(time.Duration(l.setting.Members)*tallyPace, time.Minute), checkin.MaxTallyEvery).Truncate(time.Second)
	return checkin.ContinuousGrant{Continuous: p, Confirm: h.confirm, TallyEvery: every}
}

// portion returns one's part of some watts, in proportion to all, and no more than one itself.
func portion(one, watts, all unit.Watts) unit.Watts {
	return handover.Portion(one, min(watts, all), all)
}

func near(old, part unit.Watts) bool { return max(old-part, part-old) <= part.Percent(stillPercent) }

func perMille(w, n unit.Watts) unit.Watts { return w * n / 1000 }
