package device

import (
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
)

var usualSale = plan.Coming{Watts: 2000, Sustain: 15 * time.Minute, In: 30 * time.Minute}

func TestAComingSaleEndsWithItsLeaseOrTheNextPlan(t *testing.T) {
	r := confinedRig()
	r.tell(0, checkin.Reply{Plan: usualPlan(1), Coming: usualSale, Next: time.Minute})
	r.run(time.Minute, plan.Nominal)
	if c := r.Coming(r.now); c.Watts != 2000 || c.In > 29*time.Minute || c.In < 29*time.Minute-time.Second {
		t.Errorf("a minute on, the sale is %+v", c)
	}
	if c := r.Coming(r.now.Add(time.Minute)); c != (plan.Coming{}) {
		t.Errorf("after the lease, it is %+v", c)
	}
	r.tell(0, checkin.Reply{Plan: usualPlan(1), Coming: plan.Coming{Watts: 3000, Sustain: 15 * time.Minute}})
	if c := r.Coming(r.now); c.Watts != 2000 {
		t.Errorf("a plan that was refused brought %+v", c)
	}
	r.run(2*time.Second, plan.Nominal)
	if r.tell(0, checkin.Reply{Plan: usualPlan(2)}); r.plan.Version != 2 || r.Coming(r.now) != (plan.Coming{}) {
		t.Errorf("under version %d, which came with none, it is %+v", r.plan.Version, r.Coming(r.now))
	}
}

// Promise 9.
func TestAComingSaleOutsideTheEnvelopeIsDropped(t *testing.T) {
	for name, spoil := range map[string]func(*plan.Coming){
		"over the rating": func(c *plan.Coming) { c.Watts = 3001 },
		"a long hold":     func(c *plan.Coming) { c.Sustain = 20*time.Minute - plan.RestoreWindow + time.Millisecond },
		"a short sustain": func(c *plan.Coming) { c.Sustain, c.In = time.Minute-time.Millisecond, 0 },
		"too far off":     func(c *plan.Coming) { c.In = plan.Notice(c.Sustain) + time.Millisecond },
	} {
		r, sale := confinedRig(), usualSale
		spoil(&sale)
		if r.tell(0, checkin.Reply{Plan: usualPlan(1), Coming: sale}); r.plan.Version != 1 || r.Coming(r.now) != (plan.Coming{}) {
			t.Errorf("%s: it holds version %d, with %+v", name, r.plan.Version, r.Coming(r.now))
		}
	}
}

func TestOnlyACommandedBatteryStatesAReachAndOnlyWhatIsLent(t *testing.T) {
	for commanded, want := range map[bool]checkin.Reach{false: {}, true: {2000, 2000, 900, 0}} {
		r := newRig(1)
		r.natural.Commanded, r.natural.Withheld, r.natural.Reach = commanded, 1000, checkin.Reach{3000, 2500, 900, -1}
		r.boot()
		if r.run(time.Second, plan.Nominal); r.request.Number == 0 || r.request.Reach != want {
			t.Errorf("commanded %v: it asks %+v", commanded, r.request)
		}
	}
}
