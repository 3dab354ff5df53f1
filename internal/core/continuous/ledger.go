// Package continuous is a shard's ledger and planner for a continuous product, such as FCR-N. Such a plan ends with its
// lease, so the ledger needs only a floor that is surely there (promise 2), and a ceiling that cannot be passed (promise 5).
// The planner keeps both close to the room that the shard has been lent. See journal/fcr-n.md.
package continuous

import (
	"math"
	"time"

	"prearm/internal/core/directive"
	"prearm/internal/core/ledger"
	"prearm/internal/core/room"
	"prearm/internal/core/roster"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// tick is what deadlines are rounded to, on the safe side. So there are at most four passes over the homes in a second of each clock.
const tick = unit.Instant(250 * time.Millisecond)

const never = unit.Instant(math.MaxInt64)

// A Ledger is the continuous plans of one shard's homes. The zero Ledger is empty, and stays so in a fleet that has no such product.
type Ledger struct {
	// homes are by position in the roster, as far as the last that has offered.
	homes []home
	totals
	account room.Account
	// epoch and lastTheft are the assignment's, once it has named a product.
	epoch, lastTheft uint64
	// doubtUntil is when, on the slow clock, the last plan has ended that a stolen node can have granted.
	doubtUntil unit.Instant

	// The rest is not stored. Nothing expires before dueFast or dueSlow, and the others are set for each entry.
	dueFast, dueSlow unit.Instant
	fast, slow       unit.Instant
	setting          Setting
}

// A grant is a plan that a home may hold. The zero grant is none.
type grant struct {
	version checkin.Number
	watts   unit.Watts
	// lease is zero in a plan that the ledger knows of only by the home's word.
	lease time.Duration
	// at is when it was sent, on the fast clock, and ends the latest that it can end, on the slow one.
	at, ends unit.Instant
}

// A home is one account. Two plans are enough, since a device takes only the reply to its newest request.
type home struct {
	held, sent grant
	// sureUntil, unless zero, is the earliest that it can be without a plan, on the fast clock.
	sureUntil unit.Instant
	// What it offers stands until heardUntil, on the slow clock.
	offer, reach unit.Watts
	heardUntil   unit.Instant
	// These went with the last plan that it was sent.
	room, coming unit.Watts
	confirm      bool
	// lacks says that it offers less than its room, though it has had until clearedBy, on the slow clock, to free that.
	lacks     bool
	clearedBy unit.Instant
}

// newest returns the share of the last plan that it was sent.
func (h *home) newest() unit.Watts {
	if h.sent.ends != 0 {
		return h.sent.watts
	}
	return h.held.watts
}

func (h *home) floor() unit.Watts {
	if h.sureUntil == 0 {
		return 0
	}
	return min(h.held.watts, h.newest(), h.offer)
}

type totals struct {
	floor, ceiling unit.Watts
	// planned is what the floor will be, once every plan has been acknowledged.
	planned, offered, reach unit.Watts
	// lackingOffers and lackingReach are those of the homes that cannot fill their rooms.
	lackingOffers, lackingReach unit.Watts
	// offering counts the homes with any reach, and heard all those of which anything is yet to expire.
	offering, heard int
}

func (t *totals) count(h *home, sign int) {
	w := unit.Watts(sign)
	t.floor, t.ceiling = t.floor+w*h.floor(), t.ceiling+w*max(h.held.watts, h.sent.watts)
	t.planned, t.offered, t.reach = t.planned+w*min(h.newest(), h.offer), t.offered+w*h.offer, t.reach+w*h.reach
	if h.lacks {
		t.lackingOffers, t.lackingReach = t.lackingOffers+w*h.offer, t.lackingReach+w*h.reach
	}
	if h.reach > 0 {
		t.offering += sign
	}
	if h.heardUntil != 0 {
		t.heard += sign
	}
}

// Floor returns the shares of the unexpired plans that homes have acknowledged, as far as they still offer them.
func (l *Ledger) Floor() unit.Watts { return l.floor }

// Share returns one home's part of the floor.
func (l *Ledger) Share(position int) unit.Watts {
	if position >= len(l.homes) {
		return 0
	}
	return l.homes[position].floor()
}

// Holding returns how one home stands at a time on the fast clock, or nil if nothing that it said of the product still stands.
func (l *Ledger) Holding(position int, now unit.Instant) *roster.Holding {
	if position >= len(l.homes) || l.homes[position].heardUntil == 0 {
		return nil
	}
	h := &l.homes[position]
	return &roster.Holding{Held: h.held.watts, Sent: h.newest(), Floor: h.floor(), Reach: h.reach, Left: max(h.sureUntil.Sub(now), 0)}
}

// MayHold reports whether a home may have a share in force.
func (l *Ledger) MayHold(position int) bool {
	return position < len(l.homes) && max(l.homes[position].held.watts, l.homes[position].sent.watts) > 0
}

// Reserved returns how much of a home's rating its plan for dips must leave: its share, or the room that it was told to keep for one.
func (l *Ledger) Reserved(position int) unit.Watts {
	if position >= len(l.homes) {
		return 0
	}
	h := &l.homes[position]
	return max(h.held.watts, h.sent.watts, h.room)
}

// AtRest reports whether time alone can change nothing.
func (l *Ledger) AtRest() bool {
	return l.heard == 0 && l.doubtUntil == 0 && l.account.Held() == l.account.Usable()
}

// Advance moves time on to an entry, and takes the room that the shard's assignment gives.
func (l *Ledger) Advance(now *ledger.Clock, a *directive.Assignment) {
	if a.Continuous == nil && l.epoch == 0 {
		return
	}
	if l.fast, l.slow = now.Fast, now.Slow; l.slow >= l.doubtUntil {
		l.doubtUntil = 0
	}
	if l.epoch != 0 && a.LastTheft > l.lastTheft {
		l.noteTheft(a.ReturnTimeout)
	}
	if a.Epoch != l.epoch { // the lender's copy may have gone back, and is now the only one
		l.account = room.Account{}
	}
	if l.epoch, l.lastTheft = a.Epoch, a.LastTheft; a.Continuous != nil {
		l.account.Merge(a.Continuous.Account)
	}
	if l.fast >= l.dueFast || l.slow >= l.dueSlow {
		l.dueFast, l.dueSlow = never, never
		for i := range l.homes {
			if h := &l.homes[i]; h.heardUntil != 0 {
				l.count(h, -1)
				l.putBack(h)
			}
		}
	}
}

// noteTheft empties the floor. A stolen node can have changed any home's plan, until that home has found the cluster again.
func (l *Ledger) noteTheft(returnTimeout time.Duration) {
	l.doubtUntil = l.after(returnTimeout + plan.LongestContinuousLease)
	for i := range l.homes {
		l.homes[i].sureUntil = 0
	}
	l.floor = 0
}

// Close takes out a home that may be asked for nothing. Its plan stays in the ceiling until its lease ends.
func (l *Ledger) Close(position int) {
	if position < len(l.homes) {
		h := &l.homes[position]
		l.count(h, -1)
		h.offer, h.reach = 0, 0
		l.putBack(h)
	}
}

// WriteOff empties the account of a device that is disowned, or that has begun a new boot. One keeps no plan on its disk, and may
// never speak of the product again (promise 2).
func (l *Ledger) WriteOff(position int) {
	if position < len(l.homes) {
		h := &l.homes[position]
		l.count(h, -1)
		*h = home{heardUntil: h.heardUntil}
		l.putBack(h)
	}
}

// putBack drops what has expired of an account that was taken out of the totals, and counts the rest.
func (l *Ledger) putBack(h *home) {
	if h.heardUntil = max(h.heardUntil, h.held.ends, h.sent.ends); h.heardUntil <= l.slow {
		*h = home{}
		return
	}
	l.dueSlow = min(l.dueSlow, h.heardUntil)
	for _, g := range [...]*grant{&h.held, &h.sent} {
		if g.ends > l.slow {
			l.dueSlow = min(l.dueSlow, g.ends)
		} else if g.ends != 0 {
			*g, h.sureUntil = grant{}, 0 // the home may have had either
		}
	}
	if h.sureUntil > l.fast {
		l.dueFast = min(l.dueFast, h.sureUntil)
	} else {
		h.sureUntil = 0
	}
	l.count(h, +1)
}

// hear settles which plan a home holds. A request that names one voids the other.
func (l *Ledger) hear(h *home, s *checkin.ContinuousState, rating unit.Watts) {
	names := func(g grant) bool { return s.Left > 0 && g.ends != 0 && g.version == s.Version && g.watts == s.Watts }
	switch {
	case names(h.sent):
		h.held, h.sureUntil = h.sent, 0
	case names(h.held):
	case s.Left > 0 && l.learning():
		h.held, h.sureUntil = grant{version: s.Version, watts: min(s.Watts, rating), ends: l.after(s.Left)}, 0
	default: // a request that comes late, or lies, cannot raise the ceiling
		h.held, h.sureUntil = grant{}, 0
	}
	if h.sent = (grant{}); h.held.lease > 0 { // the request was made after that plan was sent
		h.sureUntil = max(h.sureUntil, surely(h.held.at, min(s.Left, h.held.lease)))
	}
}

// learning reports whether homes, here or in another shard, may hold plans that no ledger has seen.
func (l *Ledger) learning() bool { return l.setting.Learning || l.doubtUntil != 0 }

// after returns the latest, on the slow clock, that a lease can end which a device has already begun to time.
func (l *Ledger) after(lease time.Duration) unit.Instant {
	return (l.slow.Add(lease+2*plan.Drift(lease))/tick + 1) * tick
}

// surely returns the earliest that a lease can end which began after a time. The device takes a margin for drift off it, so drift counts twice.
func surely(after unit.Instant, lease time.Duration) unit.Instant {
	return max(after.Add(lease-2*plan.Drift(lease)), 0) / tick * tick
}
