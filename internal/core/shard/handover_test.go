package shard_test

import (
	"slices"
	"testing"
	"time"

	"prearm/internal/core/directive"
	"prearm/internal/core/ledger"
	"prearm/internal/core/roster"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// reserve is the percentage of the whole contract that a dip would get now.
func (w *world) reserve() float64 {
	var deliverable, sold float64
	for _, r := range w.regions {
		deliverable += w.deliverable(r) * float64(r.assignment.Share)
		sold += float64(r.assignment.Share)
	}
	return deliverable / sold
}

func TestARegionIsHandedOverAndBackWithNoHole(t *testing.T) {
	t.Parallel()
	for cover, allowed := range map[int]float64{100: 100, 25: 100, 10: 88} {
		w := newWorld(t, 4, static, 800, 2000, 1200)
		for _, r := range w.regions {
			r.assignment.Cover = cover
			r.assignment.Revision++
		}
		w.delay, w.loss = 200*time.Millisecond, 0.01
		w.run(30 * time.Second)
		north, least := w.regions[0], 200.0
		watch := func() { least = min(least, w.reserve()) }
		north.cut = true
		w.run(static.CheckIn, watch)
		if !north.Summary().Silent || w.regions[1].Summary().Silent {
			t.Error("a check-in period into the cut, the north alone is not silent")
		}
		w.run(static.Lease, watch)
		if borrowed, share := w.regions[1].Summary().Borrowed, w.regions[1].assignment.Share; borrowed > share.Percent(cover) {
			t.Errorf("with a cover of %d%%, %d W are borrowed on a share of %d W", cover, borrowed, share)
		}
		north.cut = false
		w.run(30*time.Second, watch)
		if least < 0.97*allowed || north.floor() < 97 {
			t.Errorf("with a cover of %d%% the reserve fell to %.1f%%, and the north is back at %.1f%%", cover, least, north.floor())
		}
	}
}

// A charger's sensor fails in a cut, and it responds unseen. The region has lent nothing.
// The charger is the last home to be heard again.
func TestHomesThatReturnFromACutLeaveRoomForOneThatRespondsUnseen(t *testing.T) {
	w := newWorld(t, 4, static, 60)
	w.run(time.Minute)
	north := w.regions[0]
	stuck := north.homes[slices.IndexFunc(north.homes, func(h *home) bool { return h.plan.Curve.Watts == 7000 })]
	stuck.dark = true
	north.cut = true
	w.run(static.Lease + 10*time.Second)
	if ceiling := north.Summary().Ceiling[plan.Deepest]; ceiling != 0 {
		t.Fatalf("%d W are still in the ceiling, so the room is not at stake", ceiling)
	}

	north.cut = false
	w.run(15*time.Second, func() {
		if inForce := w.inForce(north, plan.Full) + stuck.plan.Curve.Watts; inForce > north.assignment.Share.Percent(contract.CeilingPercent) {
			t.Fatalf("with the unseen response, %d W are in force on a share of %d W", inForce, north.assignment.Share)
		}
	})
	// A home that stays away has more likely lost power, and the region cannot wait for it.
	w.until("the share being back", 15*time.Second, func() bool { return north.floor() >= 97 })
}

// A sensor that reads low releases long after the others. By then its home has left the ceiling, but its load is still off.
func TestALoadThatWasReleasedLateIsCountedAgain(t *testing.T) {
	w, l := armedLiar(t, static, 0)
	response := l.held
	ceiling := func() unit.Watts {
		d, _ := w.regions[0].Device(l.ID)
		return d.Ceiling
	}
	w.until("leaving the ceiling", 2*static.Lease, func() bool { return ceiling() == 0 })
	l.ask(checkin.Request{Version: response.Version, Holding: response.Curve})
	l.ask(checkin.Request{Version: l.held.Version, Holding: response.Curve, Left: time.Minute})
	if ceiling() != response.Curve.Watts {
		t.Errorf("%d W are still off, and %d W are counted", response.Curve.Watts, ceiling())
	}
	l.ask(checkin.Request{Version: l.held.Version, Left: time.Minute})
	if ceiling() != 0 {
		t.Errorf("the load is restored, and %d W are counted", ceiling())
	}
}

func TestHomesThatHearNoReplyAreHandedOverAndBack(t *testing.T) {
	t.Parallel()
	for _, percent := range []int{100, 30, 10} {
		w := newWorld(t, 4, static, 800, 2000, 1200)
		w.delay, w.loss = 200*time.Millisecond, 0.01
		w.run(30 * time.Second)
		north, least := w.regions[0], 200.0
		watch := func() { least = min(least, w.reserve()) }
		deafen := func(deaf bool) {
			for _, h := range north.homes[:len(north.homes)*percent/100] {
				h.deaf = deaf
			}
		}
		deafen(true)
		w.run(static.CheckIn, watch)
		if s := north.Summary(); s.CutOff() != (percent == 100) {
			t.Errorf("%d%% hear nothing: a check-in period later %d devices are said to have missed a plan", percent, s.MissedPlan)
		}
		w.run(2*static.Lease, watch)
		if own := w.deliverable(north); percent < 100 && own < 97 {
			t.Errorf("%d%% hear nothing: the north's other homes fill only %.1f%% of its share", percent, own)
		}
		deafen(false)
		w.run(30*time.Second, watch)
		if least < 97 || north.floor() < 97 {
			t.Errorf("%d%% hear nothing: the reserve fell to %.1f%%, and the north is back at %.1f%%", percent, least, north.floor())
		}
	}
}

// The replies come back before any lease has ended.
func TestHomesThatHearNoReplyForAWhileKeepTheirPlans(t *testing.T) {
	w := armed(t, 1, static, 1000)
	w.drift = 0
	r := w.regions[0]
	least, reported := 200.0, 200.0
	for _, deaf := range []bool{true, false} {
		for _, h := range r.homes {
			h.deaf = deaf
		}
		w.run(time.Minute, func() { least, reported = min(least, w.deliverable(r)), min(reported, r.floor()) })
	}
	if least < 100 || reported < 97 {
		t.Errorf("the reserve fell to %.1f%%, and was reported at %.1f%%", least, reported)
	}
}

func TestACrowdsLeasesEndEvenly(t *testing.T) {
	w := newWorld(t, 1, static, 2000)
	w.run(3 * time.Second)
	ending := map[time.Duration]int{}
	for _, h := range w.regions[0].homes {
		ending[h.expires/time.Second]++
		if shortest := static.Lease - static.CheckIn*5/4; h.plan.Lease < shortest || h.plan.Lease > static.Lease {
			t.Fatalf("%s has a lease of %v", h.Name, h.plan.Lease)
		}
	}
	for second, n := range ending {
		if n > 2000/8 {
			t.Errorf("%d of 2,000 leases end in second %d", n, second)
		}
	}
}

func TestSilentHomesLeaveTheCeilingAsTheirLoadsComeBack(t *testing.T) {
	w := armed(t, 5, static, 1000)
	r := w.regions[0]
	r.cut, w.quiet = true, false
	w.run(static.Lease + 10*time.Second)
	for calm := time.Duration(0); calm <= plan.QuietAfter; calm += time.Second {
		w.now += time.Second
		w.commit(r, shard.Entry{Calm: ledger.Calm{Age: time.Second, For: calm}})
		w.now += 300 * time.Millisecond
		w.commit(r, shard.Entry{})
		for _, h := range r.homes {
			d, _ := r.Device(h.ID)
			mayBeOff := calm < max(plan.ReleasedAfter, 3*time.Second+h.ID.RestoreDelay(h.plan.Restore))
			// It may have taken its last plan or kept the one before, and the ledger goes by whole slots.
			surelyOn := calm >= max(plan.ReleasedAfter, 3*time.Second+max(d.Held.Restore, d.Sent.Restore).End())
			if mayBeOff && d.Ceiling < h.plan.Curve.Watts || surelyOn && d.Ceiling > 0 {
				t.Fatalf("after %v of calm, a home that restores in slot %d is counted for %d W of %d", calm, h.plan.Restore, d.Ceiling, h.plan.Curve.Watts)
			}
		}
	}
}

// After such a dip homes restore at their own moments, which may be later than their slots.
func TestSilentHomesStayInTheCeilingAfterADipThatMayHaveOutlastedTheSustainTime(t *testing.T) {
	w := armed(t, 5, static, 200)
	r := w.regions[0]
	w.quiet = false
	w.commit(r, shard.Entry{Calm: ledger.Calm{For: time.Minute}})
	r.cut = true
	w.run(static.Sustain)
	for calm := time.Duration(0); calm <= plan.RestoreWindow; calm += time.Second {
		w.now += time.Second
		w.commit(r, shard.Entry{Calm: ledger.Calm{Age: time.Second, For: calm}})
		for _, h := range r.homes {
			if d, _ := r.Device(h.ID); d.Ceiling < h.plan.Curve.Watts {
				t.Fatalf("after %v of calm, a home is counted for %d W of %d", calm, d.Ceiling, h.plan.Curve.Watts)
			}
		}
	}
}

// A fifth of the homes lie, and save their votes for the same beat. A dip begins as the silent homes' leases end.
func TestLiarsCannotCarryOnePoll(t *testing.T) {
	w := armed(t, 1, static, 2000)
	r := w.regions[0]
	var liars []*liar
	for position := range 400 {
		liars = append(liars, w.liar(position))
	}
	silent := r.homes[1000:1200]
	for _, h := range silent {
		h.dark = true
	}
	burst := func(q func(*liar) checkin.Request) {
		for _, l := range liars {
			l.ask(q(l))
		}
	}
	renewal := func(l *liar) checkin.Request { return claiming(l.held, 0) }
	w.run(static.Lease-15*time.Second, w.every(20*time.Second, func() { burst(renewal) }))
	w.quiet = false
	responding := slices.DeleteFunc(slices.Clone(silent), func(h *home) bool { return h.expires <= w.now })
	w.run(3 * time.Second)
	for range 3 {
		burst(func(l *liar) checkin.Request {
			q := renewal(l)
			q.Calm, q.HeldFor = plan.QuietAfter, checkin.MaxHeldFor
			return q
		})
		w.run(11 * time.Second)
	}
	for _, h := range responding {
		if d, _ := r.Device(h.ID); d.Ceiling < h.plan.Curve.Watts {
			t.Fatalf("%s responds with %d W, and is counted for %d W", h.Name, h.plan.Curve.Watts, d.Ceiling)
		}
	}
}

func TestInMidEventOnlyARunningResponseIsFrozen(t *testing.T) {
	w := newWorld(t, 1, static, 4)
	w.quiet = false
	r, share := w.regions[0], unit.Watts(3000)
	first, second := w.liar(2), w.liar(3) // two heaters, of which the share needs one
	first.ask(checkin.Request{Offer: share})
	second.ask(checkin.Request{Offer: share})
	inEvent := func(l *liar, offer, holding unit.Watts, unanswered bool) unit.Watts {
		q := claiming(l.held, offer)
		q.Frozen, q.Unanswered, q.Holding = true, unanswered, plan.Curve{Watts: holding}
		l.ask(q)
		if ceiling := r.Summary().Ceiling[0]; ceiling > r.assignment.Share.Percent(contract.CeilingPercent) {
			t.Fatalf("the ceiling is %d W", ceiling)
		}
		return l.held.Curve.Watts
	}
	if inEvent(first, 0, share, false) != share || inEvent(second, share, 0, true) != 0 {
		t.Error("a response that is running out was not renewed as it is, or was replaced with no room")
	}
	if inEvent(first, 0, 0, false) != 0 || inEvent(first, share, 0, false) != 0 {
		t.Error("a response that has stopped kept its share, or got another")
	}
	if inEvent(second, share, 0, true) != share {
		t.Error("a home with power to spare did not take its place")
	}
}

func TestAStuckSensorThatFallsSilentStaysInTheCeiling(t *testing.T) {
	for name, c := range map[string]struct{ calm, unheard time.Duration }{
		"heard in a long calm":       {calm: time.Minute},
		"heard before any was quiet": {},
		"heard only afterwards":      {unheard: 2 * static.Lease},
	} {
		w := newWorld(t, 1, static, 400)
		l := w.liar(0)
		l.ask(checkin.Request{Offer: l.Rating})
		w.run(20*time.Second+c.calm, w.every(10*time.Second, func() { l.ask(claiming(l.held, l.Rating)) }))
		w.run(c.unheard)
		q := claiming(l.held, l.Rating)
		q.Frozen, q.Holding = true, q.Curve
		l.ask(q)
		ceiling := func() unit.Watts {
			d, _ := w.regions[0].Device(l.ID)
			return d.Ceiling
		}
		w.run(static.Sustain)
		if q.Holding.Watts == 0 || ceiling() != q.Holding.Watts {
			t.Errorf("%s: it still delivers %d W, and is counted for %d W", name, q.Holding.Watts, ceiling())
		}
		w.until("its response ending", static.Lease+plan.ReturnWindow+15*time.Second, func() bool { return ceiling() == 0 })
	}
}

func TestAStaggeredRegionsLeasesEndAtHalfThePace(t *testing.T) {
	w := newWorld(t, 1, static, 4000)
	r := w.regions[0]
	w.reorder(r, func(a *directive.Assignment) { a.Staggered = true })
	w.run(time.Minute)
	// An even spread over two check-in periods would end 500 in each window.
	const window, most = 5 * time.Second, 600
	ending := map[time.Duration]int{}
	for _, h := range r.homes {
		left := h.expires - w.now
		ending[left/window]++
		if least := static.Lease - static.CheckIn*5/2 - time.Second; left < least {
			t.Fatalf("%s has %v of its lease left, want %v or more", h.Name, left, least)
		}
	}
	for i, n := range ending {
		if n > most {
			t.Errorf("%d of 4,000 leases end in the %v from %v", n, window, i*window)
		}
	}
}

// A dip begins among the silent homes as their leases end. It takes 0.9 s to reach the others.
func TestADipMayTakeASecondToReachTheVoters(t *testing.T) {
	w := newWorld(t, 1, static, 6000)
	w.run(30 * time.Second)
	r := w.regions[0]
	silent := r.homes[:2000]
	for _, h := range silent {
		h.dark = true
	}
	w.run(static.Lease - 10*time.Second)
	responding := slices.DeleteFunc(slices.Clone(silent), func(h *home) bool { return h.curve(w.now).Watts == 0 })
	w.run(900 * time.Millisecond)
	w.quiet = false
	w.run(15 * time.Second)
	for _, h := range responding {
		if d, _ := r.Device(h.ID); d.Ceiling < h.plan.Curve.Watts {
			t.Fatalf("%s responds with %d W, and is counted for %d W", h.Name, h.plan.Curve.Watts, d.Ceiling)
		}
	}
	if len(responding) == 0 {
		t.Error("no silent home had a valid plan when the dip began")
	}
}

// The sensors of some homes fail after their region is cut off, so they respond and nobody
// hears of it. They are the last to come back. Promise 5 must hold even if every shard fills its ceiling.
func TestRoomIsKeptForFalseResponsesInASilentRegion(t *testing.T) {
	t.Parallel()
	terms := static
	terms.Lease, terms.CheckIn, terms.Sustain = 30*time.Second, 5*time.Second, 2*time.Minute
	w := newWorld(t, 1, terms, 2000, 4000)
	north, south := w.regions[0], w.regions[1]
	w.reorder(south, func(a *directive.Assignment) { a.Cover = 100 })
	w.run(30 * time.Second)
	north.cut = true

	var falseResponses unit.Watts
	fail := func(watts unit.Watts) (failed []*home) {
		for _, h := range north.homes {
			if share := h.plan.Curve.Watts; h.Kind == checkin.EVCharger && !h.dark && share > 0 && share <= watts {
				h.dark = true
				watts -= share
				falseResponses += share
				failed = append(failed, h)
			}
		}
		return failed
	}
	lastBack := fail(north.assignment.Share.Percent(1))
	firstBack := fail(north.assignment.Share.Percent(1))
	if len(lastBack) != 2 || len(firstBack) != 2 {
		t.Fatalf("%d and %d chargers failed, want 2 and 2", len(lastBack), len(firstBack))
	}
	w.run(terms.Lease + time.Second)

	limit := (north.assignment.Share + south.assignment.Share).Percent(contract.CeilingPercent)
	watch := func() {
		own := north.Summary()
		southsMost := (south.assignment.Share + own.Lent).Percent(contract.CeilingPercent)
		if most := own.Ceiling[plan.Deepest] + southsMost + falseResponses; most > limit {
			t.Fatalf("%d W could be in force, of which %d W are false responses; the limit is %d W", most, falseResponses, limit)
		}
	}
	w.run(30*time.Second, watch)
	if reserve := w.reserve(); reserve < 99 {
		t.Errorf("the room that is kept leaves a reserve of %.1f%%", reserve)
	}

	for _, h := range firstBack {
		h.dark = false
		falseResponses -= h.plan.Curve.Watts
	}
	north.cut = false
	w.run(15*time.Second, watch)

	north.cut = true
	w.run(terms.Lease + terms.Sustain + plan.ReturnWindow + 5*time.Second)
	if lent := north.Summary().Lent; lent != north.assignment.Share {
		t.Errorf("no response can still be running, but only %d W of %d are lent", lent, north.assignment.Share)
	}
}

// A renewal acknowledges the plan that was granted one interval before it, and the cut comes up to one interval later.
func TestASilentHomeIsReportedUntilItsAcknowledgedPlanEnds(t *testing.T) {
	w := newWorld(t, 1, static, 1000)
	w.run(time.Minute)
	r := w.regions[0]
	r.cut = true
	w.run(static.Lease - 2*static.LongestInterval() - time.Second)
	if floor := r.floor(); floor < 100 {
		t.Errorf("every acknowledged plan is still valid, but %.1f%% is reported", floor)
	}
}

// A dip begins while the shard is down, for longer than a lease. Others would lend on its word of calm.
func TestCalmFromBeforeAnOutageIsNotPassedOffAsFresh(t *testing.T) {
	const outage = 45 * time.Second
	terms := contract.NewTerms(contract.Static, 12*time.Second, static.Sustain)
	for _, rebooted := range []bool{false, true} {
		w := armed(t, 1, terms, 200)
		w.run(terms.Lease)
		r := w.regions[0]
		w.failover(r, outage, rebooted)
		w.now += outage
		w.quiet = false
		w.commit(r, shard.Entry{})
		if calm := r.Summary().Calm; calm.For > 0 && calm.Age < outage {
			t.Errorf("rebooted %v: after the outage the calm is said to be %v old", rebooted, calm.Age)
		}
	}
}

// The south has no leader, and so has filled none of the north's loan when the north's homes come back.
func TestALoanThatIsNotYetFilledIsRecalledAtOnce(t *testing.T) {
	w := armed(t, 1, static, 1000, 4000)
	north, south := w.regions[0], w.regions[1]
	north.cut = true
	w.run(time.Minute)
	w.failover(south, time.Hour, false)
	w.until("lending", 2*static.Lease, func() bool { return north.Summary().Lent > north.assignment.Share/3 })
	north.cut = false
	w.until("recalling the loan", 30*time.Second, func() bool {
		loan := north.Accounts()[0]
		return loan.Recalled == loan.Lent
	})
}

// The cut heals as the leases are ending, and the homes come back over 25 s. A dip would hold whatever was lent meanwhile.
func TestARegionWhoseHomesAreComingBackLendsNoMore(t *testing.T) {
	w := armed(t, 1, static, 1000, 4000)
	north := w.regions[0]
	north.cut = true
	w.until("lending", 2*static.Lease, func() bool { return north.Summary().Lent > 0 })
	for _, h := range north.homes {
		h.dark = true
	}
	north.cut = false
	var lent unit.Watts
	for i, h := range north.homes {
		h.dark = false
		if i%4 == 0 {
			w.run(tick)
		}
		if i == len(north.homes)/10 {
			lent = north.Accounts()[0].Lent
		}
	}
	if more := north.Accounts()[0].Lent - lent; more > 0 {
		t.Errorf("%d W more were lent after a tenth of the homes were back", more)
	}
}

// The share is halved in a dip, and the region is cut off at the release. Its plans fit, and its leases have long to run.
func TestSilentResponsesEndBeforeTheLeasesOfTheirSmallerPlans(t *testing.T) {
	for _, w := range []*world{armed(t, 5, static, 1000), armed(t, 5, droop(), 1000), newWorld(t, 5, droop(), 1000).drain().steady()} {
		r := w.regions[0]
		terms := r.assignment.Terms
		w.quiet, w.drift = false, 0
		for _, h := range r.homes {
			h.stuck = h.plan.Curve
		}
		w.reorder(r, func(a *directive.Assignment) { a.Share /= 2 })
		w.run(3 * terms.CheckIn)
		r.cut = true
		for calm := time.Duration(0); calm <= plan.QuietAfter; calm += time.Second {
			w.now += time.Second
			w.commit(r, shard.Entry{Calm: ledger.Calm{Age: time.Second, For: calm}})
			for _, h := range r.homes {
				mayBeOff := calm < 3*time.Second || h.stuck.Shape != plan.Line && calm < 3*time.Second+h.ID.RestoreDelay(h.plan.Restore)
				if d, _ := r.Device(h.ID); d.Ceiling < h.plan.Curve.Watts || mayBeOff && h.plan.Curve.Watts > 0 && d.Ceiling < h.stuck.Watts {
					t.Fatalf("%v: after %v of calm, a home with %+v and a response of %+v is counted for %d W", terms.Product, calm, h.plan, h.stuck, d.Ceiling)
				}
			}
		}
		s := r.Summary()
		if room := s.Assignment.Share.Percent(contract.CeilingPercent) - s.Ceiling[plan.Deepest] + s.Doubt; !s.Shrunk || room < 13_000 {
			t.Errorf("%v: shrunk is %v, and there are %d W for two stuck sensors", terms.Product, s.Shrunk, room)
		}
	}
}

// A lender keeps room for two of its largest homes. One of a megawatt is enrolled by mistake, and taken out again.
func TestARevokedDevicesRatingHoldsBackNoLoan(t *testing.T) {
	for _, fromSnapshot := range []bool{false, true} {
		w := newWorld(t, 4, static, 200, 1000)
		w.run(30 * time.Second)
		north := w.regions[0]
		huge := north.homes[0].Applicant
		huge.ID, huge.Name, huge.Rating = huge.ID+1<<40, "huge", checkin.MaxWatts
		for _, e := range []shard.Entry{{Order: &directive.Order{Enroll: []roster.Applicant{huge}}}, {Order: &directive.Order{Revoke: []roster.Revoked{{Device: huge.ID}}}}} {
			if out := w.commit(north, e); out.Err != nil {
				t.Fatal(out.Err)
			}
		}
		if fromSnapshot {
			var err error
			if north.Shard, err = shard.Restore(north.Snapshot()); err != nil {
				t.Fatal(err)
			}
		}
		north.cut = true
		w.run(static.Lease + 30*time.Second)
		if lent, share := north.Summary().Lent, north.assignment.Share; lent < share.Percent(80) {
			t.Errorf("%d W of %d W are lent", lent, share)
		}
	}
}
