package shard_test

import (
	"slices"
	"testing"
	"time"

	"prearm/internal/core/directive"
	"prearm/internal/core/moves"
	"prearm/internal/core/roster"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
)

// leave stands down a region's first homes, and returns a function that reports whether all hold nothing.
func (w *world) leave(r *region, n int) (ready func() bool) {
	var ids []checkin.DeviceID
	for _, h := range r.homes[:n] {
		ids = append(ids, h.ID)
	}
	w.commit(r, shard.Entry{Order: &directive.Order{Transfer: &moves.Transfer{Leave: ids}}})
	return func() bool {
		all, _ := r.Whereabouts(ids)
		return !slices.ContainsFunc(all, func(d moves.Whereabouts) bool { return d.Presence != moves.Ready })
	}
}

// The leavers all ask at once, as they can after a change of leader, and before any home that stays.
func TestLeaversGoOnlyAsFastAsOthersTakeOver(t *testing.T) {
	w := newWorld(t, 1, static, 400)
	r := w.regions[0]
	w.run(time.Minute)
	ready, least := w.leave(r, 112), 100.0
	for _, h := range r.homes[:112] {
		h.next = w.now
	}
	took := w.until("the leavers hold nothing", 20*time.Minute, func() bool {
		least = min(least, w.deliverable(r))
		return ready()
	})
	if t.Logf("they took %v, and the region fell to %.1f%%", took, least); least < 97 {
		t.Error("that is under 97%")
	}
}

// Most have to wait for others to take over, and so need several check-ins.
func TestAQuarterOfARegionLeavesWithinTwoCheckInPeriods(t *testing.T) {
	w := newWorld(t, 1, static, 400)
	w.run(time.Minute)
	t.Log(w.until("the leavers hold nothing", 2*static.CheckIn, w.leave(w.regions[0], 100)))
}

// Promise 8. The homes that stay go on offering power, and take no plan.
func TestAGapThatIsNeverFilledDoesNotStopAMove(t *testing.T) {
	w := newWorld(t, 1, static, 100)
	r := w.regions[0]
	w.run(time.Minute)
	ready := w.leave(r, 60)
	w.until("the leavers hold nothing", static.Lease+plan.ReturnWindow+5*static.CheckIn, func() bool {
		for _, h := range r.homes[60:] {
			h.deaf = true
		}
		return ready()
	})
}

// The batteries give all that they have, which is 98% of the share. The load would take the region over its ceiling.
func TestALeaverWaitsOnlyALeaseForLoadsThatCannotFit(t *testing.T) {
	t.Run("a car", func(t *testing.T) { leaveBesideALoad(t, 4) })
	t.Run("a heater that is recalled", func(t *testing.T) { leaveBesideALoad(t, 2) })
}

func leaveBesideALoad(t *testing.T, load int) {
	t.Helper()
	w := newWorld(t, 1, static, 40)
	r := w.regions[0]
	for _, h := range r.homes {
		if h.offer = 0; !h.Kind.Switched() {
			h.offer = 1955
		}
	}
	r.homes[0].offer = 200
	w.run(time.Minute)
	r.homes[load].offer = r.homes[load].Rating
	w.run(time.Minute)
	ready := w.leave(r, 1)
	if took := w.until("the leaver holds nothing", static.Lease+3*static.CheckIn, ready); took < static.Lease {
		t.Errorf("it went after %v, before the others had had a lease in which to take over", took)
	}
	if left := w.deliverable(r); left < 97 {
		t.Errorf("the region fell to %.1f%%", left)
	}
}

// release has a region give up its first homes, and returns their parcels.
func (w *world) release(r *region, n int) (parcels [][]byte) {
	w.until("the homes holding nothing", 2*static.Lease, w.leave(r, n))
	darken(r.homes[:n], true)
	for _, h := range r.homes[:n] {
		id := []checkin.DeviceID{h.ID}
		w.commit(r, shard.Entry{Order: &directive.Order{Transfer: &moves.Transfer{Release: id}}})
		where, _ := r.Whereabouts(id)
		parcels = append(parcels, where[0].Parcel)
	}
	return parcels
}

// Line 14. Every home can take a later fallback.
func TestMoversKeepASmallerRegionsFallbacksWithinTheirLimit(t *testing.T) {
	w := newWorld(t, 1, static, 400, 50)
	large, small := w.regions[0], w.regions[1]
	for _, h := range large.homes {
		h.speaks = func(q *checkin.Request) {
			if q.Version == 0 {
				q.Fallback.Held, q.Fallback.Limit = h.Fallback.Watts, max(h.Fallback.Watts, checkin.FallbackLimit(h.ID, h.Kind, h.Rating))
			}
		}
	}
	w.run(30 * time.Second)
	w.commit(small, shard.Entry{Order: &directive.Order{Transfer: &moves.Transfer{Adopt: w.release(large, 200)}}})
	if got, share := small.Summary().Fallbacks, small.assignment.Share; got > share.Percent(contract.FallbackPercent) {
		t.Errorf("a share of %d W has %d W of fallbacks", share, got)
	}
}

// No share can be raised until the longest lease has passed.
func TestLeaversKeepTheirSharesWhilePlansAreRelearnt(t *testing.T) {
	for name, caught := range map[string]bool{"told after the restore": false, "told before the backup": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, static, 100)
			r := w.regions[0]
			w.run(time.Minute)
			if caught {
				w.leave(r, 30)
			}
			r.assignment.LongestLease = 10 * time.Minute
			w.restore(r, r.Snapshot())
			if !caught {
				w.run(30 * time.Second)
			}
			ready, least := w.leave(r, 30), 100.0
			w.until("the leavers hold nothing", 20*time.Minute, func() bool {
				least = min(least, w.deliverable(r))
				return ready()
			})
			if least < 90 {
				t.Errorf("the region fell to %.1f%%", least)
			}
		})
	}
}

// Promise 8. Its sensor reads just under 49.9 Hz, which is a dip for no product that its shard sells.
func TestAHomeWhoseSensorReadsALittleLowHoldsUpNoMoveOrDivision(t *testing.T) {
	w, r := firstHomeLeaves(t, contract.Static, watching(0), watching(0))
	r.homes = slices.Concat(r.homes[1:], r.homes[:1])
	r.homes[0].speaks = func(q *checkin.Request) {
		watching(0)(q)
		q.Frozen, q.Shallow, q.Unanswered, q.Calm = true, true, true, 0
	}
	if w.run(time.Minute); r.Summary().Responding > 0 {
		t.Error("it counts as responding")
	}
	w.until("it holds nothing", static.Lease, w.leave(r, 1))
}

func TestAShardIsNotSilentWhenMostOfItsHomesHaveGone(t *testing.T) {
	w := newWorld(t, 1, static, 400)
	r := w.regions[0]
	w.run(time.Minute)
	var gone []roster.Revoked
	for _, h := range r.homes[20:] {
		gone, h.dark = append(gone, roster.Revoked{Device: h.ID}), true
	}
	w.commit(r, shard.Entry{Order: &directive.Order{Revoke: gone}})
	w.run(static.Lease, func() {
		if r.Summary().Silent {
			t.Fatal("it is silent, though every home that it has left checks in")
		}
	})
}
