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
