package standby

import (
	"slices"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/ledger"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

const (
	// leastPlan is the shortest plan worth granting. A holder takes its lease to have lapsed that much early.
	leastPlan = time.Second
	// raiseInterval keeps a lease from following every wobble of the homes' offers.
	raiseInterval = 5 * time.Second
	// reclaimTime is enough to hear from every taker that is running.
	reclaimTime = 5 * time.Second
)

// A Holder is a shard's side of its own lease. Its times are on the ledger's fast clock, which is never behind a witness's.
type Holder struct {
	Lease Lease
	// Roll is the one that the lease is to have.
	Roll Roll
	// AtStake is the most of any lease that a taker could act on: the last that was renewed, and those written since.
	AtStake unit.Watts
	// Awaited are the takers of lapsed leases that have yet to say what they took. Lapsed is the last such series.
	Awaited []Taker
	Lapsed  uint64

	renewed                 bool
	written, ends, lapsedAt unit.Instant
	// began is the series' first renewal, on the slow clock, or zero. heard is its last.
	began, heard unit.Instant
	// unaccounted is the most that the awaited takers can have between them.
	unaccounted unit.Watts
	// estranged are the witnesses of a lapsed lease, until they have renewed another.
	estranged []topology.NodeID
	// recalled says that the series is being given up, for want of a renewal. claimants are then the takers that have yet to waive it.
	recalled  bool
	claimants []checkin.ShardID
	// outlasting is the most that plans can give which were granted to outlast the recalled lease.
	outlasting unit.Watts
}

// Advance lets the lease lapse if it is over, and then takes in a renewal. If a third of the term has passed without one, it
// recalls the lease. That leaves time for the takers to answer, and for homes to get plans that outlast it.
func (h *Holder) Advance(clock ledger.Clock, r Renewal) {
	now := clock.Fast
	if h.AtStake > 0 && h.ends.Sub(now) < leastPlan {
		h.lapse(now)
	}
	if r.Number != 0 && r.Number == h.Lease.Number {
		h.renew(clock, r)
	}
	if h.AtStake > 0 && !h.recalled && h.ends.Sub(now) < h.Lease.Term*2/3 {
		h.recalled, h.claimants = true, shardsOf(h.Lease.Takers)
	}
}

func (h *Holder) renew(clock ledger.Clock, r Renewal) {
	h.renewed, h.AtStake, h.heard = true, h.Lease.Watts, clock.Fast.Add(-r.Age)
	h.ends = max(h.ends, h.endFrom(h.heard))
	if h.began == 0 {
		h.began = max(clock.Slow, 1)
	}
	if slices.Equal(h.estranged, h.Lease.Witnesses) {
		h.estranged = nil
	}
}

func (h *Holder) endFrom(t unit.Instant) unit.Instant {
	return t.Add(h.Lease.Term - plan.Drift(h.Lease.Term))
}

func (h *Holder) lapse(now unit.Instant) {
	for _, t := range h.Lease.Takers {
		if h.recalled && !slices.Contains(h.claimants, t.Shard) {
			continue
		}
		i := h.awaits(t.Shard)
		if i < 0 {
			i, h.Awaited = len(h.Awaited), append(h.Awaited, Taker{Shard: t.Shard})
		}
		h.Awaited[i].Most += h.Lease.part(t, h.AtStake, sum(h.Lease.Takers))
	}
	h.unaccounted = min(h.unaccounted+h.AtStake, sum(h.Awaited))
	h.recalled, h.claimants, h.outlasting = false, nil, 0
	h.Lapsed, h.lapsedAt, h.estranged = h.Lease.Series, now, h.Lease.Witnesses
	h.Lease, h.AtStake, h.began = Lease{}, 0, 0
}

func (h *Holder) awaits(id checkin.ShardID) int {
	return slices.IndexFunc(h.Awaited, func(t Taker) bool { return t.Shard == id })
}

// Skip says that the fast clock has leapt, though no time has passed.
func (h *Holder) Skip(d time.Duration) {
	if h.AtStake > 0 {
		h.ends = h.ends.Add(d)
	}
}

// Follow writes a new lease, at a log entry, if the terms or the roll call for one. want.Term is the lease of a plan.
func (h *Holder) Follow(self checkin.ShardID, index uint64, now unit.Instant, want Terms) {
	old := h.Lease
	if len(h.Roll.Witnesses) == 0 && len(old.Witnesses) == 0 {
		return
	}
	want.Term += h.Roll.renewalAge()
	want.Watts = min(want.Watts, sum(h.Roll.Takers))
	next := Lease{Shard: self, Number: index, Series: old.Series, Roll: old.Roll, Terms: want}
	sameForm := !h.recalled && old.Like(h.Roll) && old.Term == want.Term && old.Product == want.Product && old.Epoch == want.Epoch
	switch {
	case !sameForm && h.AtStake > 0:
		// Takers may act on different leases. So all that are at stake have one form, and an empty lease comes between two forms.
		next.Terms = old.Terms
		if next.Watts = 0; old.Watts == 0 {
			return
		}
	case !sameForm:
		if next.Roll = h.Roll; h.recalled { // some takers may have waived the series
			next.Series, h.recalled, h.claimants, h.outlasting = 0, false, nil, 0
		}
	case want == old.Terms:
		return
	case want.Watts > old.Watts && want.Revision == old.Revision && (!h.renewed || now.Sub(h.written) < raiseInterval):
		return
	}
	if h.AtStake == 0 && (!sameForm || !h.renewed) {
		next.Watts = 0 // a shard that is cut off stakes nothing more
	} else {
		h.written = now
	}
	if next.Series == 0 {
		next.Series = index
	}
	if h.Lease, h.renewed = next, false; h.AtStake == 0 {
		h.ends = h.endFrom(now)
	}
	h.AtStake = max(h.AtStake, next.Watts)
}

// Changing reports whether a taker could still act on an earlier lease.
func (h *Holder) Changing() bool { return h.AtStake > 0 && !h.renewed }

// Limit cuts the lease of a plan, so that it ends before the share may be taken.
func (h *Holder) Limit(now unit.Instant, lease time.Duration) time.Duration {
	if h.recalled && len(h.claimants) == 0 {
		return lease
	}
	return h.Bound(now, lease)
}

// Bound cuts the lease of a plan, so that it ends before the witnesses can show a lapse, whatever the takers have waived.
func (h *Holder) Bound(now unit.Instant, lease time.Duration) time.Duration {
	if h.AtStake == 0 {
		return lease
	}
	return min(lease, h.ends.Sub(now).Truncate(time.Millisecond))
}

// Outlast reports whether plans of so many more watts may outlast a recalled lease, and if so counts them. All of those must fit
// in a budget, beside what could be taken of it.
func (h *Holder) Outlast(more, budget unit.Watts) bool {
	if !h.recalled || h.outlasting+more+h.claimed() > budget {
		return false
	}
	h.outlasting += more
	return true
}

// claimed returns what the takers that have not waived a recalled lease could take.
func (h *Holder) claimed() (watts unit.Watts) {
	all := sum(h.Lease.Takers)
	for _, t := range h.Lease.Takers {
		if slices.Contains(h.claimants, t.Shard) {
			watts += h.Lease.part(t, h.AtStake, all)
		}
	}
	return min(watts, h.AtStake)
}

// Pledged returns how much of the share may be in force once the lease has lapsed. The shard may neither lend that nor give it up.
func (h *Holder) Pledged() unit.Watts {
	if h.outlasting == 0 || h.claimed() == 0 {
		return h.AtStake
	}
	return max(h.AtStake, h.outlasting+h.claimed())
}

// Withheld returns how much of the share the awaited takers may have armed.
func (h *Holder) Withheld() unit.Watts { return min(h.unaccounted, sum(h.Awaited)) }

// Reclaiming reports whether the lease has only just lapsed, and most of what is withheld may yet turn out to be free.
func (h *Holder) Reclaiming(now unit.Instant) bool {
	return len(h.Awaited) > 0 && now.Sub(h.lapsedAt) < reclaimTime
}

// Asks returns the takers that are asked to take no more of a series, or of any before it.
func (h *Holder) Asks() (takers []checkin.ShardID, series uint64) {
	if takers = shardsOf(h.Awaited); !h.recalled {
		return takers, h.Lapsed
	}
	return slices.Compact(slices.Sorted(slices.Values(append(takers, h.claimants...)))), h.Lease.Series
}

// Settle takes a taker's last word on the leases that have lapsed or are recalled, and reports whether it may have taken any.
func (h *Holder) Settle(taker checkin.ShardID, t Takeover) bool {
	if i := slices.Index(h.claimants, taker); i >= 0 && t.Series == h.Lease.Series && t.Closed && t.Taken == 0 {
		h.claimants = slices.Concat(h.claimants[:i], h.claimants[i+1:])
	}
	i := h.awaits(taker)
	if i < 0 || t.Series < h.Lapsed || t.Series == h.Lapsed && !t.Closed {
		return false
	}
	if t.Series == h.Lapsed {
		h.unaccounted = max(0, h.unaccounted-max(0, t.Taken))
	}
	h.Awaited = slices.Delete(h.Awaited, i, i+1)
	h.unaccounted = min(h.unaccounted, sum(h.Awaited))
	return true
}

// MayTake reports whether the holder may act on another shard's lapse. If it was
// itself away when that lease ended, the other takers may have divided its part.
func (h *Holder) MayTake(now ledger.Clock, l *Lapse) bool {
	return h.began != 0 && now.Fast.Sub(h.heard) <= freshFor && now.Slow.Sub(h.began) > l.Age && !slices.Equal(h.estranged, l.Witnesses)
}

// A Takeover is a taker's record of another shard's lapse.
type Takeover struct {
	Shard  checkin.ShardID
	Series uint64
	// Taken is the most that it has held.
	Taken unit.Watts
	// Seen is when it learnt of the lapse, on its slow clock.
	Seen unit.Instant
	// Closed says that the shard is back, so it takes no more. Asked says that the shard still waits to hear so.
	Closed, Asked bool
}
