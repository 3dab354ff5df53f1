package device

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
)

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
		if lasts < grant.Sustain || lasts >= grant.Sustain+plan.RestoreWindow || r.HandBack().Sub(crossed)%plan.RestoreWindow != r.config.ID.Stagger() {
			t.Fatalf("under a sustain time of %v it lasts %v, until %v after the crossing", grant.Sustain, lasts, r.HandBack().Sub(crossed))
		}
	})
}
