package planner

import (
	"testing"
	"time"

	"prearm/internal/core/ledger"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Two cars that draw 2 kW of 7.4 are heard first, and then batteries that could cover the budget. No home is responding.
func TestWastefulLoadsMakeWayWhileFrequencyRestsLow(t *testing.T) {
	const cars, homes, target = 2, 40, 60_000
	for state, activated := range map[string]bool{"in calm": false, "in an activation": true} {
		var l ledger.Ledger
		l.Now.Fast, l.Now.Slow = unit.Instant(time.Second), unit.Instant(time.Second)
		l.Allow(contract.Terms{Product: contract.Static, Lease: time.Minute, Sustain: time.Hour})
		decide := func(a *ledger.Account, others *ledger.Totals) (plan.Plan, bool) {
			c, recall := Decide(a, others, Budget{Product: contract.Static, Target: target, Limit: target, Largest: 7360}, 0, 0)
			return plan.Plan{Version: a.Sent.Version + 1, Curve: c, Lease: time.Minute, Sustain: time.Hour}, recall
		}
		checkIn := func(i int, offer, rating unit.Watts) {
			for _, decide := range []ledger.Decider{decide, nil} {
				sent := l.Account(i).Sent
				l.CheckIn(i, &checkin.Request{
					Frozen: activated, Unanswered: activated, AckOnly: decide == nil, Offer: offer, Version: sent.Version, Curve: sent.Curve, Left: sent.Lease / 2,
				}, rating, decide)
			}
		}
		for i := range homes {
			if i < cars {
				l.Open(checkin.EVCharger, 0)
			} else {
				l.Open(checkin.Battery, 0)
			}
		}
		for round := range 10 {
			for i := range homes {
				if i < cars {
					checkIn(i, 2000, 7360)
				} else if round > 1 {
					checkIn(i, 3000, 3000)
				}
			}
		}
		if l.Floor.Total < unit.Watts(target).Percent(97) {
			t.Errorf("%s the floor stays at %d W of %d W", state, l.Floor.Total, target)
		}
	}
}

// V805. The ceiling is full at about 91 kW, and the promise is 89,640 W. Without the heater it would be broken, and without a car it would not.
func TestASmallLoadLeavesAfterMoreWastefulOnesIfItWouldBreakThePromise(t *testing.T) {
	var l ledger.Ledger
	l.Now.Fast, l.Now.Slow = unit.Instant(time.Second), unit.Instant(time.Second)
	l.Allow(contract.Terms{Product: contract.Static, Lease: time.Minute, Sustain: time.Hour})
	decide := func(a *ledger.Account, others *ledger.Totals) (plan.Plan, bool) {
		c, recall := Decide(a, others, Budget{Product: contract.Static, Target: 100_000, Limit: 100_000, Largest: 7360}, 0, 0)
		return plan.Plan{Version: a.Sent.Version + 1, Curve: c, Lease: time.Minute, Sustain: time.Hour}, recall
	}
	checkIn := func(i int, offer, rating unit.Watts) unit.Watts {
		for _, decide := range []ledger.Decider{decide, nil} {
			sent := l.Account(i).Sent
			l.CheckIn(i, &checkin.Request{AckOnly: decide == nil, Offer: offer, Version: sent.Version, Curve: sent.Curve, Left: sent.Lease / 2}, rating, decide)
		}
		return l.Account(i).Held.Curve.Watts
	}
	l.Open(checkin.WaterHeater, 0)
	checkIn(0, 2000, 3680)
	for i := 1; i < 50; i++ {
		if i < 3 {
			l.Open(checkin.EVCharger, 0)
			checkIn(i, 1400, 7360)
		} else {
			l.Open(checkin.Battery, 0)
			checkIn(i, 3000, 3000)
		}
	}
	if heater, car := checkIn(0, 2000, 3680), checkIn(1, 1400, 7360); heater == 0 || car > 0 {
		t.Errorf("the heater keeps %d W and the car %d W, and %d W are armed", heater, car, l.Floor.Total)
	}
}

// V805. The cars are off after a dip. The ceiling is full at about 91 kW, the promise is 89,640 W, and the heater's leaving would break it.
func TestALoadWaitsForOneThatIsOffOnlyIfThatCouldKeepThePromise(t *testing.T) {
	for draw, waits := range map[unit.Watts]bool{600: true, 1900: false} {
		var l ledger.Ledger
		l.Now.Fast, l.Now.Slow = unit.Instant(time.Second), unit.Instant(time.Second)
		l.Allow(contract.Terms{Product: contract.Static, Lease: time.Minute, Sustain: time.Hour})
		decide := func(a *ledger.Account, others *ledger.Totals) (plan.Plan, bool) {
			c, recall := Decide(a, others, Budget{Product: contract.Static, Target: 100_000, Limit: 100_000, Largest: 7360}, 0, 0)
			return plan.Plan{Version: a.Sent.Version + 1, Curve: c, Lease: time.Minute, Sustain: time.Hour}, recall
		}
		checkIn := func(i int, offer, rating unit.Watts, holding plan.Curve) unit.Watts {
			for _, decide := range []ledger.Decider{decide, nil} {
				sent := l.Account(i).Sent
				l.CheckIn(i, &checkin.Request{AckOnly: decide == nil, Offer: offer, Version: sent.Version, Curve: sent.Curve, Left: sent.Lease / 2, Holding: holding}, rating, decide)
			}
			return l.Account(i).Held.Curve.Watts
		}
		checkIn(l.Open(checkin.WaterHeater, 0), 2000, 3680, plan.Curve{})
		for range 2 {
			car := l.Open(checkin.EVCharger, 0)
			checkIn(car, draw, draw+6000, plan.Curve{})
			checkIn(car, draw, draw+6000, l.Account(car).Held.Curve)
		}
		for range 47 {
			checkIn(l.Open(checkin.Battery, 0), 3000, 3000, plan.Curve{})
		}
		if armed, heater := l.Floor.Total, checkIn(0, 2000, 3680, plan.Curve{}); (heater > 0) != waits {
			t.Errorf("beside cars of %d W, with %d W armed, the heater keeps %d W", draw, armed, heater)
		}
	}
}
