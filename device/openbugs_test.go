package device

import (
	"testing"
	"time"

	"prearm/internal/sys/known"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/warrant"
)

// Line 7. A hundred batteries hold a droop contract, and frequency recovers evenly in 10 s.
func TestLoadComesBackNoFasterThanPromisedUnderDroop(t *testing.T) {
	if known.Bug(t, "K11", "came back in 10 s") {
		return
	}
	const homes, each = 100, 1000
	var back unit.Watts
	for seed := range uint64(homes) {
		r := armedRig(seed, plan.Curve{Watts: each, Shape: plan.Line})
		r.run(5*time.Second, plan.Full)
		back += r.Setpoint()
		for step := range unit.Millihertz(100) {
			r.run(100*time.Millisecond, plan.Full+(plan.Trigger-plan.Full)*step/100)
		}
		back -= r.Setpoint()
	}
	if sold := unit.Watts(homes * each); back > sold.Percent(25) {
		t.Errorf("%d W of %d came back in 10 s", back, sold)
	}
}

// Line 18. The outage ends just after a send, the next is lost, and a round trip takes 0.2 s.
func TestANewHomeIsArmedInTimeThoughItLosesAPacket(t *testing.T) {
	if known.Bug(t, "K67", "after the outage") {
		return
	}
	var longest time.Duration
	for seed := range uint64(100) {
		r := newRig(seed)
		r.boot()
		var sends []unit.Instant
		r.sent = func(Send, int) { sends = append(sends, r.now) }
		r.run(3*time.Minute, plan.Nominal)
		for i := 2; i < len(sends); i++ {
			longest = max(longest, sends[i].Sub(sends[i-2])+200*time.Millisecond)
		}
	}
	if longest > 30*time.Second {
		t.Errorf("a home is armed %v after the outage", longest)
	}
}

// Line 18. The home was told that the links are so slow that it should wait 4 s, and then longer.
func TestAHomeKeepsItsPacingAcrossAReboot(t *testing.T) {
	if known.Bug(t, "N350", "after a reboot it sends") {
		return
	}
	paced, _ := sendsAfterARelease(1, 4*time.Second)
	r := newRig(1)
	r.boot()
	r.run(time.Second, plan.Nominal)
	r.tell(0, checkin.Reply{Plan: usualPlan(1), Next: time.Minute, Resend: 4 * time.Second})
	r.run(time.Second, plan.Nominal)
	sends := 0
	r.sent = func(Send, int) { sends++ }
	r.boot()
	if r.run(time.Minute, plan.Nominal); sends > len(paced)+2 {
		t.Errorf("after a reboot it sends %d times in a minute, and after a dip %d times", sends, len(paced))
	}
}

// Line 384. The authority signed the test, but any node's word stops it.
func TestAStolenNodeCannotStopATest(t *testing.T) {
	if known.Bug(t, "K94", "the test has stopped") {
		return
	}
	r, _ := testedRig(authority, func(*warrant.Test) {})
	r.run(10*time.Second, plan.Nominal)
	if !r.Testing() {
		t.Fatal("the test never began")
	}
	r.tell(0, checkin.Reply{StopTest: true, Next: time.Minute})
	if r.run(time.Second, plan.Nominal); !r.Testing() {
		t.Error("the test has stopped, with no signature")
	}
}
