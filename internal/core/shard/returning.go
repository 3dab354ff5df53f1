package shard

import (
	"slices"
	"time"

	"prearm/internal/core/ledger"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// Under a product for batteries alone, loads that are still off can take no plan. But after a release each comes back by itself,
// in a slot that its shard knows. So batteries may use the room that promise 5 leaves beside those, even if they are then cut off.
// See journal/tolerance.md.

// returning is what the shard knows of such responses.
type returning struct {
	// peak is the most that surely ran since their release. It stands as the limit until a time on the fast clock.
	// It is given up a check-in interval before that, so no lease that ends with it is shorter.
	peak unit.Watts
	ends unit.Instant
	// The slots before gone will be over within the change's one lease, in which the larger contract is the limit.
	gone plan.Slot
}

// noteReturning finds no room beside timed responses. They can outlast their peak, and a long dip could then find
// them beside a whole share, whose responses nothing can cut. A silent shard gives up its peak: a dip that it
// misses keeps the loads off for longer than that stands (promise 5).
func (s *Shard) noteReturning() {
	l, a, r := &s.ledger, &s.assignment, &s.returning
	if r.gone = 0; l.Foreign() == 0 || r.ends.Sub(l.Now.Fast) <= a.Terms.LongestInterval() || s.silent() {
		*r = returning{}
	}
	age := l.Now.Fast.Sub(s.calm.until)
	if disturbedSince := l.Now.Slow.Sub(s.calm.disturbed) <= age; l.Barred == 0 || a.Leeway == 0 || s.calm.length == 0 || disturbedSince {
		return
	}
	if forms, _ := l.LeftoversByForm(a.Terms.Product); slices.ContainsFunc(forms, func(f ledger.Leftover) bool { return f.Form.Rules.Manner == plan.Timed }) {
		return
	}
	window := s.restoreWindow()
	slotAt := func(sinceRelease time.Duration) plan.Slot {
		return plan.Slot(min(plan.Slots*min(max(0, sinceRelease), window)/window, time.Duration(plan.LastSlot)))
	}
	calm := s.calm.length + age // which is the least that it can be
	if running := l.ResponsesFrom(slotAt(calm+noticeDelay)) - max(0, l.Responses.Total-l.Foreign()) - l.Stuck - l.Headroom; running > r.peak {
		r.peak, r.ends = running, l.Now.Fast.Add(s.peakStands())
	}
	if left := s.swapLeft(); left > 0 {
		r.gone = slotAt(calm - plan.ReleaseDwell + left)
	}
}

func (s *Shard) restoreWindow() time.Duration {
	if s.assignment.SlowRestore {
		return plan.ReturnWindow
	}
	return plan.RestoreWindow
}

// peakStands returns for how long promise 5 counts old responses at their peak.
func (s *Shard) peakStands() time.Duration { return max(s.restoreWindow(), s.assignment.Terms.Lease) }

// room returns how far the watts in force may be over a ceiling.
func (r returning) room(l *ledger.Ledger, ceiling unit.Watts) unit.Watts {
	return max(0, r.peak-ceiling) + l.FreedBefore(r.gone)
}

func (r returning) append(b []byte) []byte {
	return wire.Uint(wire.Uint(wire.Uint(b, r.peak), r.ends), r.gone)
}

func readReturning(r *wire.Reader) returning {
	return returning{unit.Watts(r.Uint()), unit.Instant(r.Uint()), plan.Slot(r.UpTo(uint64(plan.LastSlot)))}
}
