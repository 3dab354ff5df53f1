package device

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A thief grants one watt at the release, and frequency falls again before the load is restored.
func TestASmallerResponseLeavesTheLastOnesLoadOffUntilItsSlot(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		first, second := plan.Curve{Watts: 2000}, plan.Curve{Watts: 1}
		r := armedRig(rapid.Uint64().Draw(t, "seed"), first)
		r.run(time.Second, 49_600)
		r.run(1200*time.Millisecond, plan.Nominal)
		restored := r.HandBack()
		grant := usualPlan(2)
		grant.Curve = second
		r.answer(checkin.Reply{Plan: grant, Saved: 1})
		r.run(500*time.Millisecond, 49_600)
		dipEnds := r.now.Add(time.Duration(rapid.IntRange(0, 50).Draw(t, "seconds of the second dip")) * time.Second)
		for r.now < restored {
			if q := r.request; r.Setpoint() != first.Watts || q.Holding != first || q.Answered() || q.Frozen && q.Offer > second.Watts {
				t.Fatalf("%v before its slot it delivers %d W, and has said %+v", restored.Sub(r.now), r.Setpoint(), q)
			}
			if r.now < dipEnds {
				r.run(SamplePeriod, 49_600)
			} else {
				activated := r.Activated()
				if r.run(SamplePeriod, plan.Nominal); activated && !r.Activated() && r.now < restored {
					restored = r.now.Add(r.config.ID.RestoreDelay(grant.Restore)) // its slot counts from the last release
				}
			}
		}
		if r.Setpoint() > second.Watts || r.Activated() && (r.Setpoint() == 0 || r.holding() != second) {
			t.Fatalf("after its slot it delivers %d W, and holds %v", r.Setpoint(), r.holding())
		}
	})
}

// Otherwise a thief could leave some homes on the first release's ramp, and put the rest on the second's.
func TestALoadThatIsStillOffAtTheNextReleaseJoinsItsRamp(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := armedRig(rapid.Uint64().Draw(t, "seed"), plan.Curve{Watts: 2000})
		grant := usualPlan(2)
		grant.Curve = plan.Curve{}
		if r.config.ID.RestoreDelay(grant.Restore) < 3*time.Second {
			t.Skip("it is restored before the next release")
		}
		for range 2 {
			r.run(time.Second, 49_600)
			for r.Activated() {
				r.run(SamplePeriod, plan.Nominal)
			}
			if want := r.now.Add(r.config.ID.RestoreDelay(grant.Restore)); r.Setpoint() != 2000 || r.HandBack() != want {
				t.Fatalf("it delivers %d W until %v, want 2,000 W until %v", r.Setpoint(), r.HandBack(), want)
			}
			r.answer(checkin.Reply{Plan: grant, Saved: 1})
		}
	})
}

// A thief chooses the sustain time, and by granting in mid-dip also when the response starts.
func TestNoServerMovesTheMomentAtWhichAResponseEnds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := armedRig(rapid.Uint64().Draw(t, "seed"), plan.Curve{})
		for !r.Activated() {
			r.run(SamplePeriod, 49_600)
		}
		crossed := r.now
		r.run(time.Duration(rapid.IntRange(21, 100).Draw(t, "seconds until the grant"))*time.Second, 49_600)
		grant := usualPlan(2)
		grant.Sustain = time.Duration(rapid.IntRange(0, 3_600_000).Draw(t, "sustain")) * time.Millisecond
		r.answer(checkin.Reply{Plan: grant})

		lasts := r.HandBack().Sub(r.now)
		if lasts < grant.Sustain || lasts >= grant.Sustain+plan.ReturnWindow || r.HandBack().Sub(crossed)%plan.ReturnWindow != r.config.ID.SustainEnd(0) {
			t.Fatalf("under a sustain time of %v it lasts %v, until %v after the crossing", grant.Sustain, lasts, r.HandBack().Sub(crossed))
		}
	})
}

// If devices took the earlier of the two, load would return twice as fast after a dip that ends near the sustain time.
func TestAResponseEndsInItsSlotOrAtItsOwnMomentButNotAtTheEarlier(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := armedRig(rapid.Uint64().Draw(t, "seed"), plan.Curve{})
		grant := usualPlan(2)
		grant.Curve, grant.Sustain = plan.Curve{Watts: 2000}, time.Minute
		r.run(21*time.Second, plan.Nominal)
		r.answer(checkin.Reply{Plan: grant})
		for r.Setpoint() == 0 {
			r.run(SamplePeriod, 49_600)
		}
		sustained, ownMoment := r.now.Add(grant.Sustain), r.HandBack()
		r.run(time.Duration(rapid.IntRange(30, 90).Draw(t, "seconds of the dip"))*time.Second, 49_600)
		for r.Activated() {
			r.run(SamplePeriod, plan.Nominal)
		}
		want := ownMoment
		if r.now <= sustained {
			want = r.now.Add(r.config.ID.RestoreDelay(grant.Restore))
		}
		if r.now < want && (r.Setpoint() == 0 || r.HandBack() != want) {
			t.Fatalf("released %v after the sustain time, it delivers %d W until %v, not %v", r.now.Sub(sustained), r.Setpoint(), r.HandBack(), want)
		}
	})
}

// The fleet is by then letting go at its own moments, and a later release's ramp would add to that (rules 13 and 15).
func TestAResponseThatOutlastedItsSustainTimeKeepsItsMomentThroughALaterDip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := armedRig(rapid.Uint64().Draw(t, "seed"), plan.Curve{})
		grant := usualPlan(2)
		grant.Curve, grant.Sustain = plan.Curve{Watts: 2000}, 10*time.Second
		grant.Lease = 5 * time.Second // so the later dip finds only the fallback
		r.run(21*time.Second, plan.Nominal)
		r.answer(checkin.Reply{Plan: grant})
		r.run(time.Second, 49_790)
		ownMoment := r.HandBack()
		r.run(11*time.Second, 49_790)
		r.run(1600*time.Millisecond, plan.Nominal)
		r.run(400*time.Millisecond, 49_790)
		if r.now >= ownMoment {
			return
		}
		for r.Setpoint() == grant.Curve.Watts {
			r.run(SamplePeriod, plan.Nominal)
		}
		if late := r.now.Sub(ownMoment); late < 0 || late > SamplePeriod {
			t.Fatalf("its load came back at %v, and its own moment was %v", r.now, ownMoment)
		}
	})
}

// The cluster has counted on the last dip's load only to come back (promise 5).
func TestWhatIsLeftOfTheLastResponseNeverRisesAgain(t *testing.T) {
	r := armedRig(1, plan.Curve{Watts: 2000})
	r.run(time.Second, 49_600)
	r.run(1200*time.Millisecond, plan.Nominal)
	grant := usualPlan(2)
	grant.Curve = plan.Curve{Watts: 100}
	r.answer(checkin.Reply{Plan: grant, Saved: 1})
	r.run(500*time.Millisecond, 49_600)
	for _, least := range []unit.Watts{-1000, -3000} {
		r.natural.Least = least
		r.observe()
		if r.Setpoint() != 500 {
			t.Errorf("with a limit of %d W it delivers %d W, want 500 W", least, r.Setpoint())
		}
	}
}

// Its ramp would otherwise add to that of the responses which began at the crossing.
func TestALateResponseComesBackAfterTheFirstOnes(t *testing.T) {
	for _, c := range []struct{ released, slot, want time.Duration }{
		{-1, 10, 10}, {1, 10, 55}, {74, 29, 74}, {40, 31, 31}, {76, 10, 10},
	} {
		r := response{firstRamp: unit.Instant(0).Add(time.Hour), window: plan.ReturnWindow, slot: c.slot * time.Second, ending: ending{never, never, c.slot * time.Second}}
		now := r.firstRamp.Add(c.released * time.Second)
		if r.release(now); r.ends.Sub(now) != c.want*time.Second {
			t.Errorf("%d: it is restored %v after the release", c, r.ends.Sub(now))
		}
	}
}
