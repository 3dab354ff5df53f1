package liar

import (
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
)

func TestOnlyAHomeThatOffersAContinuousProductLiesOfOne(t *testing.T) {
	for strategy := range continuousLies {
		l := New(Config{Rating: 3000, Strategy: strategy})
		l.Wake()
		grant := checkin.ContinuousGrant{Continuous: plan.Continuous{Product: plan.FCRN, Watts: 500, Lease: time.Minute}}
		l.Hear(start, &checkin.Reply{Number: 7, Continuous: grant})
		state := checkin.ContinuousState{Product: plan.FCRN, Offer: 600, Reach: 900, Version: 7, Watts: 500, Left: 59 * time.Second}
		for _, state := range []checkin.ContinuousState{state, {}} {
			var q checkin.Request
			l.Cover(&checkin.Request{Number: 8, Continuous: state})
			l.Forge(start.Add(time.Second), &q)
			if lies := !cmp.Equal(q.Continuous, state) || q.Tallies != nil || q.Trace.Data != nil; lies != (state.Product != 0) {
				t.Errorf("%s made %+v of %+v", strategy, q, state)
			}
		}
	}
}
