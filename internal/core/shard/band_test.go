package shard_test

import (
	"testing"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/directive"
	"prearm/internal/core/ledger"
	"prearm/internal/core/shard"
	"prearm/internal/core/standby"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// high is static with the release of FCR-D, since a world is audited at the usual levels.
var (
	high, _ = contract.Definition{Name: "high", Nominal: 50, Trigger: 49.8, Manner: "latch", Release: 49.95}.Product()
	wide    = high.Rules.Band()
)

// basic, bandOnly and watching make a home's requests those of three kinds of device.
func basic(*checkin.Request) {}

func bandOnly(q *checkin.Request) { q.Telemetry.Given = !q.AckOnly }

func watching(band plan.Band) func(*checkin.Request) {
	return func(q *checkin.Request) { q.Telemetry.Given, q.OwnRelease, q.CalmBand = !q.AckOnly, true, band }
}

// firstHomeLeaves returns a region of a fleet with the wide band, once its only home with a share has fallen silent.
func firstHomeLeaves(t *testing.T, sold contract.Product, first, others func(*checkin.Request)) (*world, *region) {
	w := newWorld(t, 1, static.Under(sold), 40)
	r := w.regions[0]
	w.reorder(r, func(a *directive.Assignment) { a.Band, a.FirstBand = wide, wide })
	for _, h := range r.homes {
		h.offer, h.speaks = 0, others
	}
	r.homes[0].offer, r.homes[0].speaks = 4000, first
	if w.run(time.Minute); r.Summary().Ceiling[plan.Deepest] == 0 {
		t.Fatal("it was given no share")
	}
	r.homes[0].dark = true
	return w, r
}

// Promise 5.
func TestCalmIsEvidenceOnlyOfTheBandInWhichItWasSeen(t *testing.T) {
	for name, c := range map[string]struct {
		sold           contract.Product
		silent, voters func(*checkin.Request)
		freed          bool
	}{
		"basic devices cannot see a dip of a higher product": {high, watching(wide), basic, false},
		"nor can those that watch a lower band":              {high, watching(wide), watching(0), false},
		"those that watch its own can":                       {high, watching(wide), watching(wide), true},
		"as can those that know only the fleet's":            {high, watching(wide), bandOnly, true},
		"basic devices see every dip of static":              {contract.Static, basic, basic, true},
		"calm over its release is enough":                    {contract.Static, watching(0), watching(0), true},
	} {
		t.Run(name, func(t *testing.T) {
			w, r := firstHomeLeaves(t, c.sold, c.silent, c.voters)
			w.run(2 * static.Lease)
			if counted := r.Summary().Ceiling[plan.Deepest]; (counted == 0) != c.freed {
				t.Errorf("a lease after its own ended, the ceiling counts %d W", counted)
			}
		})
	}
}

func TestAnEarlierProductsBandIsWatchedUntilItsPlansAreOver(t *testing.T) {
	w, r := firstHomeLeaves(t, high, watching(0), watching(0))
	w.reorder(r, func(a *directive.Assignment) { a.Terms = static })
	if w.run(2 * static.Lease); r.Summary().Ceiling[plan.Deepest] == 0 {
		t.Error("calm over 49.85 Hz has ended a response of a higher product")
	}
	for _, h := range r.homes {
		h.speaks = watching(wide)
	}
	if w.run(static.Lease); r.Summary().Ceiling[plan.Deepest] > 0 || r.Summary().Band != plan.UsualBand {
		t.Errorf("after calm in the fleet's band it counts %d W, and watches %v", r.Summary().Ceiling[plan.Deepest], r.Summary().Band.Trigger())
	}
}

// Promise 5. The taker cannot know which devices the silent shard had.
func TestASilentShardsShareIsTakenOnlyAfterCalmInTheFleetsBand(t *testing.T) {
	for _, calm := range []plan.Band{plan.UsualBand, wide} {
		w, r := firstHomeLeaves(t, contract.Static, watching(calm), watching(calm))
		for _, h := range r.homes {
			h.offer = h.Rating
		}
		roll := standby.Roll{Witnesses: []topology.NodeID{1, 2, 3, 4, 5, 6, 7}}
		lapse := standby.Lapse{Lease: standby.Lease{Shard: 2, Number: 1, Series: 1, Roll: roll, Terms: standby.Terms{Watts: 1000, Share: 1000}}}
		var taken bool
		for end := w.now + time.Minute; w.now < end && !taken; {
			w.run(tick)
			w.commit(r, shard.Entry{
				Neighbours: []shard.Neighbour{{Shard: 2, Unheard: true, ShareNow: 1000}},
				Standby:    standby.News{Roll: &roll, Renewal: standby.Renewal{Number: r.Notice().Lease.Number}, Lapses: []standby.Lapse{lapse}},
			})
			taken = r.Summary().Borrowed > 0
		}
		if taken != (calm == wide) {
			t.Errorf("with calm over %v, the share is taken: %v", calm.Release(), taken)
		}
	}
}

// Promise 5. A home that is cut off plays a test to its end, whatever becomes of that test.
func TestOnlyHomesThatPlayATestCanSayThatItsSignalIsCalm(t *testing.T) {
	const length = 10 * time.Minute
	for name, c := range map[string]struct{ played, replaced, freed bool }{
		"the others play it":         {played: true, freed: true},
		"they have stopped":          {},
		"they play one in its place": {played: true, replaced: true},
	} {
		t.Run(name, func(t *testing.T) {
			var held unit.UTC
			w, r := firstHomeLeaves(t, contract.Static, watching(0), func(q *checkin.Request) {
				watching(0)(q)
				q.Telemetry.Test = held
			})
			order := func(lasts time.Duration) {
				start := r.Summary().Time.Add(time.Second)
				w.reorder(r, func(a *directive.Assignment) {
					a.Test = directive.Test{Signed: "signed", Start: start, End: start.Add(lasts)}
				})
				if w.run(time.Second); c.played {
					held = start
				}
			}
			if order(length); c.replaced {
				order(length + time.Minute)
			}
			if w.run(2 * static.Lease); (r.Summary().Ceiling[plan.Deepest] == 0) != c.freed {
				t.Errorf("in the test the ceiling counts %d W", r.Summary().Ceiling[plan.Deepest])
			}
			if w.run(length - static.Lease); r.Summary().Ceiling[plan.Deepest] > 0 {
				t.Error("two minutes after the test, the silent home is still counted")
			}
		})
	}
}

// Promise 8. A fallback begins at 49.8 Hz, which is calm for a deeper product.
func TestAFallbackInAShallowDipIsNoFalseResponse(t *testing.T) {
	for _, shallow := range []bool{true, false} {
		w, r := firstHomeLeaves(t, contract.Static, watching(0), watching(0))
		w.run(time.Minute)
		r.homes[1].lying = !shallow
		r.homes[1].speaks = func(q *checkin.Request) {
			watching(0)(q)
			q.Frozen, q.Shallow, q.Calm = true, shallow, 0
		}
		if w.run(static.Lease); (r.Summary().Suspects == 0) != shallow {
			t.Errorf("shallow: %v, and there are %d suspects", shallow, r.Summary().Suspects)
		}
	}
}

// Promise 5. All machines were off for a time that no clock shows, and a dip came and went in it.
func TestCalmIsNotTakenForUnbrokenAcrossAGapOfUnknownLength(t *testing.T) {
	timed, err := contract.Definition{Name: "timed", Nominal: 50, Trigger: 49.8, Manner: "timed", Release: 49.85, Endurance: 30}.Product()
	if err != nil {
		t.Fatal(err)
	}
	terms := static.Under(timed)
	terms.Lease, terms.CheckIn = 24*time.Second, 4*time.Second
	w := armed(t, 1, terms, 40)
	r := w.regions[0]
	for _, h := range r.homes {
		h.speaks = watching(0)
	}
	if w.run(3 * time.Minute); r.Summary().Ceiling[plan.Deepest] == 0 {
		t.Fatal("no share was given")
	}
	r.cut = true
	w.failover(r, time.Minute, true)
	w.now += time.Minute
	for range 30 {
		w.now += time.Second
		w.commit(r, shard.Entry{Calm: ledger.Calm{Age: time.Second, For: plan.QuietAfter}})
	}
	if r.Summary().Ceiling[plan.Deepest] == 0 {
		t.Error("a response may have begun 90 s ago, and is not counted")
	}
}
