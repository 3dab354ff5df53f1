package device

import (
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

func TestEachPlanBringsAFallbackWithinTheEnvelope(t *testing.T) {
	step := func(w unit.Watts) checkin.NewFallback {
		return checkin.NewFallback{Given: true, Curve: plan.Curve{Level: 10}.WithWatts(w)}
	}
	r := confinedRig()
	for i, c := range []struct {
		sent checkin.NewFallback
		want unit.Watts
	}{{step(50), 50}, {step(0), 0}, {step(201), 0}, {checkin.NewFallback{}, 200}} {
		r.tell(0, checkin.Reply{Plan: usualPlan(plan.Version(i + 1)), Fallback: c.sent})
		r.run(time.Second, plan.Nominal)
		r.boot()
		r.run(2*time.Second, plan.Nominal)
		r.run(10*time.Second, 49_500)
		if r.Setpoint() != c.want {
			t.Errorf("after a plan with %+v and a reboot, it delivers %d W, want %d W", c.sent, r.Setpoint(), c.want)
		}
		r.run(time.Minute, plan.Nominal)
	}
}
