package device

import (
	"math"
	"reflect"
	"testing"
	"time"
	"unsafe"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

func armedRig(seed uint64, curve plan.Curve) *rig {
	r := newRig(seed)
	r.boot()
	r.run(time.Second, plan.Nominal)
	r.answer(checkin.Reply{Plan: plan.Plan{Version: 1, Curve: curve, Lease: 2 * time.Minute, Sustain: time.Hour}})
	return r
}

func (r *rig) answer(a checkin.Reply) {
	a.Number, a.Time, a.Next = r.request.Number, epoch.Add(time.Duration(r.now)), 20*time.Second
	r.Receive(r.now, r.retry.home, &a)
	r.serve()
}

// swing rides a frequency that keeps a battery on the move, and then releases.
func (r *rig) swing(d time.Duration) {
	for t := time.Duration(0); t < d; t += SamplePeriod {
		r.run(SamplePeriod, unit.FromHz(49.65+0.1*math.Sin(t.Seconds()/5)))
	}
	r.run(2*time.Second, plan.Nominal)
}

func TestAPlanOfNoWattsDoesNotCancelAFallbackInMidEvent(t *testing.T) {
	r := newRig(1)
	r.config.Fallback = plan.Curve{Watts: 300, Level: 16}
	r.boot()
	r.run(time.Second, plan.Nominal)
	r.run(300*time.Millisecond, 49_750)
	r.answer(checkin.Reply{Plan: plan.Plan{Version: 1, Lease: 2 * time.Minute, Sustain: time.Hour}})
	r.run(time.Second, 49_600)
	if r.Setpoint() != 300 {
		t.Errorf("below its step it gives %d W, not its fallback's 300", r.Setpoint())
	}
}

// Promise 1. A plan that is taken below its threshold is a new crossing, under its own lease. That of no watts is taken
// only if it was asked for in a calm, and it ends no response.
func TestAPlanOfNoWattsThatWasAskedForInACalmCountsFromWhenItIsTaken(t *testing.T) {
	for hz, want := range map[unit.Millihertz]unit.Watts{49_750: 0, 49_600: 300} {
		r := newRig(1)
		r.config.Fallback = plan.Curve{Watts: 300, Level: 16}
		r.boot()
		for r.request.Calm == 0 {
			r.run(SamplePeriod, plan.Nominal)
		}
		r.run(200*time.Millisecond, hz)
		r.answer(checkin.Reply{Plan: plan.Plan{Version: 1, Lease: 3 * time.Second, Sustain: time.Hour}})
		if r.run(time.Second, 49_600); r.plan.Version != 1 || r.Setpoint() != want {
			t.Errorf("it had read %d mHz, holds version %d, and gives %d W", hz, r.plan.Version, r.Setpoint())
		}
		if r.run(3*time.Second, 49_600); r.Setpoint() != 300 {
			t.Errorf("once the lease has ended it gives %d W, not its fallback's 300", r.Setpoint())
		}
	}
}

func TestABatteryThatIsRunningOutIsRearmedBySlowReplies(t *testing.T) {
	const slow = 6 * time.Second
	r := armedRig(1, plan.Curve{Watts: 2500})
	r.swing(time.Second)
	for released := r.now; r.Rearming(); r.run(SamplePeriod, plan.Nominal) {
		if r.now.Sub(released) > 3*slow {
			t.Fatalf("still waiting after %d requests", r.exchange.sequence)
		}
		r.natural.Lasting++ // 2% in two or three seconds
		r.observe()
		if offer := r.Offer(r.now); fallsShort(offer, min(r.plan.Curve.Watts, r.request.Offer)) {
			t.Fatalf("it has %d W, and has let the cluster believe in %d", offer, r.request.Offer)
		}
		if q := r.request; r.now.Sub(r.exchange.opened) >= slow {
			reply := checkin.Reply{Saved: 1, Recorded: q.Version}
			if !q.AckOnly {
				reply.Plan = plan.Plan{Version: q.Version + 1, Curve: plan.Curve{Watts: q.Offer}, Lease: 2 * time.Minute, Sustain: time.Hour}
			}
			r.answer(reply)
		}
	}
}

// A slot that is not one of the device's own counts as its first.
func TestLoadIsRestoredInTheSlotOfThePlanThatShedIt(t *testing.T) {
	const first, second = 20, 100
	const id = 350 * (first + plan.Slots*(1+3*second))
	for planned, slot := range map[plan.Slot]plan.Slot{first: first, second: second, 0: first, plan.LastSlot: first} {
		grant := plan.Plan{Version: 1, Curve: plan.Curve{Watts: 1000}, Lease: 2 * time.Minute, Sustain: time.Hour, Restore: planned}
		r := newRig(1)
		r.config.ID = id
		r.boot()
		r.run(time.Second, plan.Nominal)
		r.answer(checkin.Reply{Plan: grant})
		r.run(time.Second, 49_600)
		for r.Activated() {
			r.run(SamplePeriod, plan.Nominal)
		}
		released := r.now
		grant.Version, grant.Restore = 2, first+second-slot
		r.answer(checkin.Reply{Plan: grant})
		for r.Setpoint() > 0 {
			r.run(SamplePeriod, plan.Nominal)
		}
		if off := r.now.Sub(released); off < slot.Start() || off > slot.End()+SamplePeriod || off > plan.RestoreWindow {
			t.Errorf("in slot %d the load was restored %v after the release", slot, off)
		}
	}
}

func TestRestoringFromTheFallbackIsARamp(t *testing.T) {
	const devices = 4000
	var back [plan.RestoreWindow / time.Second]int
	for seed := range uint64(devices) {
		r := newRig(seed)
		r.config.Fallback = plan.Curve{Watts: 1000}
		r.boot()
		r.run(time.Second, 49_600)
		for r.Activated() {
			r.run(SamplePeriod, plan.Nominal)
		}
		released := r.now
		back[r.response.ends.Sub(released)/time.Second]++
	}
	for start := range len(back) - 9 {
		n := 0
		for _, count := range back[start : start+10] {
			n += count
		}
		if n > devices/4 {
			t.Errorf("%d of %d come back in the ten seconds from %d s, which is over 2.5%% a second", n, devices, start)
		}
	}
}

func TestGatewaysEvenOut(t *testing.T) {
	const devices, dead = 600, 1
	var whileDead, after [5]int
	for seed := range uint64(devices) {
		r := armedRig(seed, plan.Curve{})
		gateway, live := -1, func(gateway int) bool { return gateway != dead }
		r.sent = func(_ Send, to int) { gateway = to }
		renew := func(times int) {
			for range times {
				for gateway = -1; gateway < 0 || !live(gateway); r.serve() {
					r.now = r.exchange.next
				}
				r.Receive(r.now, gateway, &checkin.Reply{
					Number: r.request.Number, Next: 20 * time.Second,
					Plan: plan.Plan{Version: r.plan.Version + 1, Lease: 2 * time.Minute},
				})
				r.serve()
			}
		}
		renew(2)
		whileDead[gateway]++
		live = func(int) bool { return true }
		renew(15)
		after[gateway]++
	}
	for gateway := range 5 {
		if n := whileDead[gateway]; gateway != dead && (n < 110 || n > 190) {
			t.Errorf("with gateway %d dead the devices are at %v, want about 150 at each of four", dead, whileDead)
		}
		if n := after[gateway]; n < 90 || n > 150 {
			t.Errorf("five minutes after it returned they are at %v, want about 120 each", after)
		}
	}
}

func TestCalendarKeepsItsBestFix(t *testing.T) {
	at := func(ms int64) unit.Instant { return unit.Instant(ms * int64(time.Millisecond)) }
	var c calendar
	for _, step := range []struct {
		why        string
		sent, got  int64
		said, zero unit.UTC
	}{
		{"the first fix", 0, 1000, 5100, 4600},
		{"a quicker one is better", 2000, 2020, 7010, 5000},
		{"a slow one is not", 3000, 5000, 8010, 5000},
		{"but it is once the clock has had time to drift", 4e6, 4e6 + 2000, 4e6 + 6500, 5500},
		{"and so is one that shows cluster time to have stepped", 4e6 + 3000, 4e6 + 9000, 4e6 + 96_000, 90_000},
	} {
		c.learn(at(step.sent), at(step.sent), at(step.got), checkin.Moment{Time: step.said})
		if c.best.extrapolate(0).Time != step.zero {
			t.Errorf("%s: instant zero is dated %d, want %d", step.why, c.best.extrapolate(0).Time, step.zero)
		}
	}
}

func TestCalmCostsOneCacheLineAndNoAllocation(t *testing.T) {
	r := armedRig(1, plan.Curve{Watts: 1000})
	if n := testing.AllocsPerRun(100, func() { r.run(time.Second, plan.Nominal) }); n != 0 {
		t.Errorf("a calm second allocates %v times", n)
	}
	if end := unsafe.Offsetof(Device{}.responding) + 1; end > 64 {
		t.Errorf("the hot fields take %d bytes", end)
	}
}

func FuzzState(f *testing.F) {
	r := armedRig(1, plan.Curve{Watts: 1000})
	r.swing(time.Second)
	r.answer(checkin.Reply{Plan: usualPlan(2)})
	if got := r.stored(); !reflect.DeepEqual(got, r.Device.disk.State) {
		f.Fatalf("read back %+v, want %+v", got, r.Device.disk.State)
	}
	f.Add(r.disk)
	f.Fuzz(func(t *testing.T, data []byte) {
		var state, again State
		if state.Decode(data) != nil {
			return
		}
		if err := again.Decode(state.Append(nil)); err != nil || !reflect.DeepEqual(state, again) {
			t.Fatalf("%+v became %+v, %v", state, again, err)
		}
	})
}

func BenchmarkCalmSample(b *testing.B) {
	r := armedRig(1, plan.Curve{Watts: 1000})
	for b.Loop() {
		r.now = r.now.Add(SamplePeriod)
		r.Sample(r.now, plan.Nominal+unit.Millihertz(r.now>>20&7))
	}
}

func TestASlowSensorDatesItsWordOfCalmBack(t *testing.T) {
	for gap, want := range map[time.Duration]time.Duration{SamplePeriod: 0, 300 * time.Millisecond: 500 * time.Millisecond} {
		r := armedRig(1, plan.Curve{Watts: 1000})
		r.run(10*time.Second, plan.Nominal)
		for range 5 {
			r.now = r.now.Add(gap)
			r.Sample(r.now, plan.Nominal)
		}
		var q checkin.Request
		r.reportCalm(&q)
		if back := r.now.Sub(r.taken) - q.HeldFor; q.Calm == 0 || back != want {
			t.Errorf("with a reading every %v, a calm of %v is dated %v back, want %v", gap, q.Calm, back, want)
		}
	}
}
