package device

import (
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
)

// The release replaces a request long before that would be given up for its age.
func TestAnUndatedClaimSaysWhetherItFollowsAReply(t *testing.T) {
	for _, answered := range []bool{false, true} {
		r := armedRig(1, plan.Curve{Watts: 1000})
		r.run(3*time.Minute, 49_600)
		r.answer(checkin.Reply{})
		for last := r.request.Number; r.request.Number == last; {
			r.run(SamplePeriod, 49_600)
		}
		if r.request.Nonce != 0 || r.request.Left != 0 {
			t.Fatalf("after a reply it sends %+v", r.request)
		}
		if answered {
			r.answer(checkin.Reply{})
		}
		for last := r.request.Number; r.request.Number == last; {
			r.run(SamplePeriod, plan.Nominal)
		}
		if q := r.request; q.Holding.Watts == 0 || (q.Nonce == 0) != answered {
			t.Errorf("the last request was answered: %v. The next is %+v", answered, q)
		}
	}
}

// The home boots in a dip. Its first reply comes just after the release, and its power then fails.
func TestAReplyThatJustMissesTheReleaseStillDatesTheReport(t *testing.T) {
	r := newRig(1)
	r.boot()
	r.run(3*time.Second, 49_600)
	for at := r.now; r.Activated(); at = r.now {
		r.now = at.Add(SamplePeriod)
		r.Sample(r.now, plan.Nominal)
	}
	taken := r.Receive(r.now, r.retry.home, &checkin.Reply{Number: r.request.Number, Time: epoch.Add(time.Duration(r.now)), Plan: usualPlan(1)})
	if state, _, changed := r.Unsynced(); taken || r.plan.Version != 0 || !changed || len(state.Reports) != 1 || state.Reports[0].Crossing == 0 {
		t.Errorf("the reply was taken: %v. It holds version %d, and would write %+v", taken, r.plan.Version, state.Reports)
	}
}
