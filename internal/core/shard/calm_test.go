package shard_test

import (
	"fmt"
	"testing"
	"time"

	"prearm/internal/core/directive"
	"prearm/internal/core/ledger"
	"prearm/internal/core/roster"
	"prearm/internal/core/shard"
	"prearm/internal/sys/depth"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A dip begins as the north is cut off, and its homes respond for 14 minutes. The cut misses a few of them.
func TestALiarInARegionThatIsCutOffCannotVoteADipAway(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	for name, c := range map[string]struct{ liars, honest int }{
		"control: two honest homes": {0, 2}, "a liar and an honest home": {1, 1}, "two liars": {2, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := armed(t, 1, static, 1000, 4000)
			north, south := w.regions[0], w.regions[1]
			var liars []*liar
			for position := range c.liars {
				liars = append(liars, w.liar(position))
			}
			var responding, most unit.Watts
			for _, h := range north.homes[c.liars+c.honest:] {
				h.dark = true
				responding += h.curve(w.now).Watts
			}
			w.quiet = false
			w.run(14*time.Minute, w.every(time.Second, func() {
				for _, l := range liars {
					q := claiming(l.held, 0)
					q.Calm, q.HeldFor = plan.QuietAfter, checkin.MaxHeldFor
					l.ask(q)
				}
				most = max(most, responding+w.inForce(south, plan.Full))
			}))
			if sold := north.assignment.Share + south.assignment.Share; most > sold.Percent(contract.CeilingPercent) {
				t.Errorf("%d W were in force, which is %d%% of the contract", most, 100*most/sold)
			}
		})
	}
}

// A dip begins as the north is cut off, and its homes respond for ten minutes. The cut misses a few of them.
func TestAFewVotersCannotVoteADipAway(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	for _, c := range []struct{ north, liars, honest int }{
		{1000, 0, 2},
		{1000, 1, 1},
		{1000, 2, 0},
		{1000, 3, 0},
		{1000, 5, 0},
		{1000, 10, 0},
		{100, 1, 0},
		{100, 2, 0},
		{30, 0, 3},
		{30, 1, 2},
		{25, 1, 1},
		{29, 2, 0},
	} {
		for _, start := range []time.Duration{0, 4 * time.Second, 8 * time.Second, 12 * time.Second, 16 * time.Second} {
			t.Run(fmt.Sprintf("%d homes, %d liars and %d honest, from %v", c.north, c.liars, c.honest, start), func(t *testing.T) {
				t.Parallel()
				w := armed(t, 1, static, c.north, 4*c.north)
				north, south := w.regions[0], w.regions[1]
				var liars []*liar
				var ratings unit.Watts
				for position := range c.liars {
					liars = append(liars, w.liar(position))
					ratings += liars[position].Rating
				}
				var responding, most unit.Watts
				for _, h := range north.homes[c.liars+c.honest:] {
					h.dark = true
					responding += h.curve(w.now).Watts
				}
				w.quiet = false
				w.run(start)
				w.run(5*time.Minute, w.every(time.Second, func() {
					for _, l := range liars {
						q := claiming(l.held, 0)
						q.Calm, q.HeldFor = plan.QuietAfter, checkin.MaxHeldFor
						l.ask(q)
					}
					most = max(most, responding+w.inForce(south, plan.Full))
				}))
				if sold := north.assignment.Share + south.assignment.Share; most > sold.Percent(contract.CeilingPercent)+ratings {
					t.Errorf("%d W were in force, which is %d%% of the contract", most, 100*most/sold)
				}
			})
		}
	}
}

// A dip outlasts the sustain time, so each home restores its load at its own moment and not in its slot. The
// shard had no leader for a part of the dip. A silent home's response must stay in the ceiling all the same.
func TestAFailoverDoesNotMakeADipSeemShort(t *testing.T) {
	for name, outage := range map[string]time.Duration{"no outage": 0, "an outage": time.Minute} {
		t.Run(name, func(t *testing.T) {
			w := armed(t, 1, static, 400)
			r := w.regions[0]
			w.run(time.Minute)
			w.quiet, r.cut = false, true
			responding := r.Summary().Ceiling[plan.Deepest]
			idle := func(d time.Duration) {
				for end := w.now + d; w.now < end; w.now += time.Second {
					w.commit(r, shard.Entry{})
				}
			}

			idle(5 * time.Minute)
			if outage > 0 {
				w.failover(r, outage, false)
				w.now += outage
			}
			idle(static.Sustain + 10*time.Second - 5*time.Minute - outage)

			// Loads come back until 45 s after the sustain time, which is 35 s after the release.
			for calm := time.Second; calm <= 30*time.Second; calm += time.Second {
				w.now += time.Second
				w.commit(r, shard.Entry{Calm: ledger.Calm{Age: time.Second, For: calm}})
			}
			if counted := r.Summary().Ceiling[plan.Deepest]; counted < responding {
				t.Errorf("any of %d W may still be off, and the ceiling counts %d W", responding, counted)
			}
		})
	}
}

func TestSuspendedHomesThatCheckInAreNotCutOff(t *testing.T) {
	w := armed(t, 1, static, 300)
	r := w.regions[0]
	for _, h := range r.homes[:285] {
		w.commit(r, shard.Entry{Order: &directive.Order{Suspension: directive.Suspension{Action: directive.Suspend, Device: h.ID}}})
	}
	w.run(time.Minute, func() {
		if s := r.Summary(); s.Suspended != 285 || s.CutOff() {
			t.Fatalf("with %d homes suspended, it is cut off: %v", s.Suspended, s.CutOff())
		}
	})
	r.cut = true
	if w.run(30 * time.Second); !r.Summary().Silent {
		t.Error("a true cut goes unnoticed")
	}
}

// A timed response outlasts its dip, so calm does not end it (promise 5). But none can have begun without one.
func TestATimedPlanLeavesTheCeilingIfNoDipCameSinceItsHomeWasHeard(t *testing.T) {
	for name, c := range map[string]struct{ dip, responding, freed bool }{
		"no dip": {freed: true}, "a dip in its lease": {dip: true}, "it was heard responding": {responding: true},
	} {
		t.Run(name, func(t *testing.T) {
			timed, err := contract.Definition{Name: "timed", Nominal: 50, Trigger: 49.8, Manner: "timed", Release: 49.85, Endurance: 1800}.Product()
			if err != nil {
				t.Fatal(err)
			}
			w, r := firstHomeLeaves(t, timed, func(q *checkin.Request) {
				if watching(0)(q); c.responding {
					q.Holding = q.Curve
				}
			}, watching(0))
			w.quiet = !c.dip
			w.run(time.Minute)
			w.quiet = true
			w.run(2 * static.Lease)
			if counted := r.Summary().Ceiling[plan.Deepest]; (counted == 0) != c.freed {
				t.Errorf("the ceiling counts %d W", counted)
			}
		})
	}
}

// O1431. The others were cut off long ago, so they are enrolled and have no lease.
func TestAShardWithAbsentHomesIsNotSilentWhenMostOthersHaveGone(t *testing.T) {
	w := newWorld(t, 1, static, 600)
	r := w.regions[0]
	for _, h := range r.homes[400:] {
		h.dark = true
	}
	w.run(2 * static.Lease)
	var gone []roster.Revoked
	for _, h := range r.homes[20:400] {
		gone, h.dark = append(gone, roster.Revoked{Device: h.ID}), true
	}
	w.commit(r, shard.Entry{Order: &directive.Order{Revoke: gone}})
	w.run(static.Lease, func() {
		if r.Summary().Silent {
			t.Fatal("it is silent, though every home that it has left with a lease checks in")
		}
	})
}
