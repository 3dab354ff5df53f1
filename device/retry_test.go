package device

import (
	"slices"
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// sendsAfterARelease returns when and where a device sends, in a minute with no reply.
func sendsAfterARelease(seed uint64, resend time.Duration) (times []time.Duration, gateways []int) {
	r := newRig(seed)
	r.boot()
	r.run(time.Second, plan.Nominal)
	r.tell(0, checkin.Reply{Plan: usualPlan(1), Next: time.Minute, Resend: resend})
	r.run(2*time.Second, 49_700)
	began := r.now
	r.sent = func(_ Send, gateway int) {
		if r.Rearming() {
			times = append(times, r.now.Sub(began))
			gateways = append(gateways, gateway)
		}
	}
	r.run(time.Minute, plan.Nominal)
	return times, gateways
}

func TestInAStormTheHomeGatewayGetsTwoExtraTurns(t *testing.T) {
	for seed := range uint64(20) {
		_, gateways := sendsAfterARelease(seed, 650*time.Millisecond)
		home := []int{gateways[0], gateways[2], gateways[4], gateways[7]}
		others := []int{gateways[1], gateways[3], gateways[5], gateways[6]}
		slices.Sort(others)
		if slices.Max(home) != 0 || !slices.Equal(others, []int{1, 2, 3, 4}) {
			t.Errorf("it went to the gateways %v", gateways[:8])
		}
	}
}

// Two gateways may be cut off from the shard's leader, and the fifth resend is over two seconds away (N351).
func TestInASmallStormFourResendsReachThreeOtherGateways(t *testing.T) {
	for seed := range uint64(20) {
		_, gateways := sendsAfterARelease(seed, 300*time.Millisecond)
		home := []int{gateways[0], gateways[2], gateways[6]}
		others := []int{gateways[1], gateways[3], gateways[4], gateways[5]}
		slices.Sort(others)
		if slices.Max(home) != 0 || !slices.Equal(others, []int{1, 2, 3, 4}) {
			t.Errorf("it went to the gateways %v", gateways[:7])
		}
	}
}

// A fleet that joins at once must leave the nodes room to answer it (N350).
func TestADeviceThatHasNeverHeldAPlanBacksOffFurther(t *testing.T) {
	for seed := range uint64(20) {
		r := newRig(seed)
		r.boot()
		sends, last := 0, r.now
		r.sent = func(Send, int) {
			if gap := r.now.Sub(last); gap > 15*time.Second+SamplePeriod || sends < 4 && gap > 2*time.Second {
				t.Errorf("send %d came after %v", sends, gap)
			}
			sends, last = sends+1, r.now
		}
		if r.run(time.Minute, plan.Nominal); sends < 8 || sends > 10 {
			t.Errorf("%d sends in a minute", sends)
		}
	}
}

func TestInAStormThreeResendsKeepToTheTimerAndTheRestBackOff(t *testing.T) {
	const ms = time.Millisecond
	for named, waits := range map[time.Duration][]time.Duration{
		300 * ms:  {300, 300, 600, 1200, 1600},
		1200 * ms: {1200, 1200, 2400, 4800, 4800},
		2400 * ms: {2400, 2400, 4800, 7000, 7000},
		4000 * ms: {4000, 4000, 7000, 7000},
	} {
		for seed := range uint64(20) {
			times, _ := sendsAfterARelease(seed, named)
			for i, want := range waits {
				if gap := times[i+2] - times[i+1]; gap < want*ms-stormJitter || gap > want*ms+SamplePeriod {
					t.Errorf("told %v, resend %d came after %v, want up to %v", named, i+2, gap, want*ms)
				}
			}
		}
	}
}

func TestTheFirstResendsOfAStormComeInNoWave(t *testing.T) {
	const ms = time.Millisecond
	for named, want := range map[time.Duration][2]time.Duration{
		300 * ms: {300 * ms, 300 * ms}, 900 * ms: {600 * ms, 1600 * ms}, 7000 * ms: {6700 * ms, 7000 * ms},
	} {
		var gaps []time.Duration
		for seed := range uint64(60) {
			times, _ := sendsAfterARelease(seed, named)
			gaps = append(gaps, times[1]-times[0])
		}
		if first, last := slices.Min(gaps), slices.Max(gaps); (first-want[0]).Abs() > SamplePeriod || (last-want[1]).Abs() > SamplePeriod {
			t.Errorf("told %v, they came after %v to %v, want %v", named, first, last, want)
		}
	}
}

func TestTheBackOffEasesAsTheLeaseRunsDown(t *testing.T) {
	r := releasedAfter(1, checkin.Reply{Next: 20 * time.Second, Resend: maxResendDelay, Spread: longSpread + time.Second})
	lastSend, longest := r.now, time.Duration(0)
	r.sent = func(Send, int) {
		if left, gap := r.expires.Sub(lastSend), r.now.Sub(lastSend); left < 35*time.Second && gap > maxResendDelay+SamplePeriod {
			t.Errorf("with %v of its lease left, it waited %v", left, gap)
		}
		lastSend, longest = r.now, max(longest, r.now.Sub(lastSend))
	}
	if r.run(3*time.Minute, plan.Nominal); lastSend < r.expires || longest < 14*time.Second || longest > 16*time.Second {
		t.Errorf("it waited up to %v, and last sent %v after its lease's end", longest, lastSend.Sub(r.expires))
	}
}

func TestAShortSpreadLengthensNoWait(t *testing.T) {
	for _, spread := range []time.Duration{time.Second, longSpread} {
		r := releasedAfter(1, checkin.Reply{Next: 20 * time.Second, Resend: maxResendDelay, Spread: spread})
		r.timeToReport()
		lastSend, longest := r.now, time.Duration(0)
		r.sent = func(Send, int) { lastSend, longest = r.now, max(longest, r.now.Sub(lastSend)) }
		if r.run(3*time.Minute, plan.Nominal); lastSend < r.expires || longest > maxResendDelay+SamplePeriod {
			t.Errorf("under a spread of %v it waited up to %v, and last sent %v after its lease's end", spread, longest, lastSend.Sub(r.expires))
		}
	}
}

// A lost site may have had two of a home's five gateways.
func TestInALargeStormTheFirstFiveSendsGoToFiveGateways(t *testing.T) {
	for seed := range uint64(20) {
		times, gateways := sendsAfterARelease(seed, 3300*time.Millisecond)
		if tried := slices.Compact(slices.Sorted(slices.Values(gateways[:5]))); len(tried) != 5 || gateways[5] != gateways[0] || times[2]-times[0] > 9*time.Second {
			t.Errorf("it went to the gateways %v, at %v", gateways[:6], times[:6])
		}
	}
}

func TestGatewaysThatAreSaidToBeDownAreTriedLast(t *testing.T) {
	for seed := range uint64(20) {
		r := newRig(seed)
		r.boot()
		r.noteReply(0, 0, time.Second)
		r.Avoid([5]bool{1: true, 3: true})
		var gateways []int
		for range 10 {
			gateway, _ := r.route(0, false)
			gateways = append(gateways, gateway)
		}
		distinct := func(tried []int) []int { return slices.Compact(slices.Sorted(slices.Values(tried))) }
		if !slices.Equal(distinct(gateways[:3]), []int{0, 2, 4}) || len(distinct(gateways)) != 5 {
			t.Errorf("it went to the gateways %v", gateways)
		}
	}
}

// Gateway 0 is stolen, 2 and 4 are dead, and the thief says that 1 and 3 are (promise 9).
func TestNoGatewayKeepsADeviceByCallingTheOthersDown(t *testing.T) {
	r := newRig(1)
	r.boot()
	d, tried := r.Device, map[int]bool{}
	for range 20 {
		now := unit.Instant(0).Add(time.Hour)
		d.noteReply(now, 0, time.Second)
		d.Avoid([5]bool{1: true, 3: true})
		gateway, _ := d.route(now, true)
		tried[gateway] = true
		d.route(now, true)
	}
	if !tried[1] || !tried[3] {
		t.Errorf("it tried to leave only for %v", tried)
	}
}

func TestAnOutageDrawsFewResendsAndItsEndIsSoonSeen(t *testing.T) {
	for seed := range uint64(20) {
		times, _ := sendsAfterARelease(seed, 300*time.Millisecond)
		if len(times) > 48 {
			t.Errorf("%d sends in a minute", len(times))
		}
		for i := range times[1:] {
			if gap := times[i+1] - times[i]; gap > 1600*time.Millisecond+SamplePeriod {
				t.Errorf("it was silent for %v", gap)
			}
		}
	}
}

func TestASlowLineGetsTimeForItsReplies(t *testing.T) {
	r := newRig(1)
	r.boot()
	r.run(time.Second, plan.Nominal)
	short := usualPlan(1)
	short.Lease = 12 * time.Second
	r.tell(0, checkin.Reply{Plan: short, Next: time.Second})
	for roundTrip, want := range map[time.Duration]time.Duration{
		100 * time.Millisecond: 3 * time.Second, 2500 * time.Millisecond: 5 * time.Second, 30 * time.Second: 45 * time.Second,
	} {
		r.retry.roundTrip = roundTrip
		if got := r.requestLife(); got != want {
			t.Errorf("after a round trip of %v a request lives for %v, want %v", roundTrip, got, want)
		}
	}
}

// A lease of 12 s lasts for little more than two round trips of this line.
func TestASlowLineKeepsAShortLease(t *testing.T) {
	for _, confirm := range []bool{false, true} {
		r := newRig(1)
		r.boot()
		r.run(time.Second, plan.Nominal)
		for trip := range 60 {
			for !r.exchange.open {
				r.run(SamplePeriod, plan.Nominal)
			}
			roundTrip := []time.Duration{3000, 4500, 5000, 3500, 4000}[trip%5] * time.Millisecond
			r.run(roundTrip, plan.Nominal)
			// The first trips teach the device its line.
			if trip >= 3 && !r.leased(r.now) {
				t.Fatalf("with confirm %v, the lease ran out in round trip %d", confirm, trip)
			}
			reply := checkin.Reply{Recorded: r.request.Version}
			if !r.request.AckOnly {
				reply.Plan = usualPlan(r.request.Version + 1)
				reply.Plan.Lease = 12 * time.Second
				reply.Confirm = confirm
			}
			r.answer(reply)
		}
	}
}

// The thief answers only once the device has come round to it again, as if all the others were silent.
func TestNoGatewayKeepsADeviceByAnsweringLateAndCallingTheOthersDown(t *testing.T) {
	r := newRig(1)
	r.boot()
	d, tried := r.Device, map[int]bool{}
	for now := unit.Instant(0); now < unit.Instant(time.Hour); now = now.Add(20 * time.Second) {
		d.noteReply(now, 0, time.Second)
		d.Avoid([5]bool{1: true, 3: true})
		for range 6 {
			gateway, _ := d.route(now, true)
			tried[gateway] = true
		}
	}
	if !tried[1] || !tried[3] {
		t.Errorf("in an hour it tried only %v", tried)
	}
}

func TestAHomeAcknowledgesElsewhereIfItsGatewayLetALongWaitPass(t *testing.T) {
	for _, c := range []struct {
		resend, took time.Duration
		leaves       bool
	}{{3 * time.Second, 4 * time.Second, true}, {3 * time.Second, 2 * time.Second, false}, {time.Second, 2 * time.Second, false}} {
		r := releasedAfter(1, checkin.Reply{Next: 20 * time.Second, Resend: c.resend})
		r.timeToReport()
		r.run(c.took, plan.Nominal)
		var gateways []int
		r.sent = func(_ Send, gateway int) { gateways = append(gateways, gateway) }
		r.tell(0, checkin.Reply{Plan: usualPlan(2), Saved: r.request.Reports[0].Number, Resend: c.resend, Time: epoch.Add(time.Duration(r.now))})
		if len(gateways) != 1 || (gateways[0] != 0) != c.leaves {
			t.Errorf("told %v and answered after %v, it acknowledged at %v", c.resend, c.took, gateways)
		}
	}
}

// Every gateway that is tried would commit and answer the report again, over links that have nothing to spare.
func TestUnderALongSpreadTheSecondResendGoesBack(t *testing.T) {
	r := releasedAfter(1, checkin.Reply{Next: 20 * time.Second, Resend: 6 * time.Second, Spread: 12 * time.Second})
	r.timeToReport()
	var gateways []int
	r.sent = func(_ Send, gateway int) { gateways = append(gateways, gateway) }
	if r.run(13*time.Second, plan.Nominal); len(gateways) != 2 || gateways[0] == 0 || gateways[1] != 0 {
		t.Errorf("it resent to the gateways %v", gateways)
	}
}
