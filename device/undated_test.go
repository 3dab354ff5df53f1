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
