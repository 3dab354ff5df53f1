package device

import (
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
)

// releasedAfter returns a device that has had the replies, and has just been released from a dip of a second.
func releasedAfter(seed uint64, replies ...checkin.Reply) *rig {
	r := newRig(seed)
	r.boot()
	for i, a := range replies {
		for !r.exchange.open {
			r.run(SamplePeriod, plan.Nominal)
		}
		a.Plan, a.Time = usualPlan(plan.Version(i+1)), epoch.Add(time.Duration(r.now))
		r.tell(0, a)
	}
	r.run(time.Second, 49_600)
	for r.Activated() {
		r.run(SamplePeriod, plan.Nominal)
	}
	return r
}

func (r *rig) timeToReport() time.Duration {
	released := r.now
	for len(r.request.Reports) == 0 && r.now.Sub(released) < time.Minute {
		r.run(SamplePeriod, plan.Nominal)
	}
	return r.now.Sub(released)
}

func TestReportsAreSpreadEvenlyOverTheTimeThatWasNamed(t *testing.T) {
	const devices, spread = 400, 8 * time.Second
	var quarters [4]int
	for seed := range uint64(devices) {
		after := releasedAfter(seed, checkin.Reply{Next: 20 * time.Second, Spread: spread}).timeToReport()
		if after > spread+SamplePeriod {
			t.Fatalf("device %d reported after %v", seed, after)
		}
		quarters[min(4*after/spread, 3)]++
	}
	for _, n := range quarters {
		if n < devices/6 {
			t.Fatalf("the four quarters had %v reports", quarters)
		}
	}
}

func TestASpreadHoldsOnlyUntilTheNextReply(t *testing.T) {
	r := releasedAfter(1, checkin.Reply{Next: time.Second, Spread: time.Hour}, checkin.Reply{Next: 20 * time.Second})
	if after := r.timeToReport(); after > SamplePeriod {
		t.Errorf("it reported after %v", after)
	}
}

// A stolen gateway may name any spread (promise 9).
func TestNoSpreadPutsOffARenewal(t *testing.T) {
	const next = 20 * time.Second
	if after := releasedAfter(1, checkin.Reply{Next: next, Spread: 24 * time.Hour}).timeToReport(); after > next {
		t.Errorf("it reported after %v", after)
	}
}

func TestAFallenOfferDoesNotWaitForTheSpread(t *testing.T) {
	r := releasedAfter(1, checkin.Reply{Next: 20 * time.Second, Spread: 24 * time.Hour})
	r.natural.Lasting = 0
	r.observe()
	if after := r.timeToReport(); after > SamplePeriod {
		t.Errorf("it told of %d W after %v", r.request.Offer, after)
	}
}
