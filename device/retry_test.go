package device

import (
	"slices"
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
)

// sendsAfterARelease returns when and where a device sends, in a minute with no reply.
func sendsAfterARelease(seed uint64) (times []time.Duration, gateways []int) {
	r := newRig(seed)
	r.boot()
	r.run(time.Second, plan.Nominal)
	r.tell(0, checkin.Reply{Plan: usualPlan(1), Next: time.Minute, Resend: 300 * time.Millisecond})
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
		_, gateways := sendsAfterARelease(seed)
		home := []int{gateways[0], gateways[2], gateways[4], gateways[7]}
		others := []int{gateways[1], gateways[3], gateways[5], gateways[6]}
		slices.Sort(others)
		if slices.Max(home) != 0 || !slices.Equal(others, []int{1, 2, 3, 4}) {
			t.Errorf("it went to the gateways %v", gateways[:8])
		}
	}
}

func TestAnOutageDrawsFewResendsAndItsEndIsSoonSeen(t *testing.T) {
	for seed := range uint64(20) {
		times, _ := sendsAfterARelease(seed)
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
		100 * time.Millisecond: 3 * time.Second, 2500 * time.Millisecond: 5 * time.Second, 9 * time.Second: 6 * time.Second,
	} {
		r.retry.roundTrip = roundTrip
		if got := r.requestLife(); got != want {
			t.Errorf("after a round trip of %v a request lives for %v, want %v", roundTrip, got, want)
		}
	}
}
