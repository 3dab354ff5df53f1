package device

import (
	"slices"
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
)

// granted returns a device whose report gateway 0 has just answered with a fresh plan, and lists its later sends.
func granted(a checkin.Reply) (r *rig, times *[]time.Duration, gateways *[]int) {
	r = releasedAfter(1, checkin.Reply{Next: 20 * time.Second, Resend: 3 * time.Second})
	r.timeToReport()
	a.Saved, a.Confirm, a.Time = r.request.Reports[0].Number, true, epoch.Add(time.Duration(r.now))
	r.tell(0, a)
	began, times, gateways := r.now, new([]time.Duration), new([]int)
	r.sent = func(_ Send, gateway int) {
		*times, *gateways = append(*times, r.now.Sub(began)), append(*gateways, gateway)
	}
	return r, times, gateways
}

// A stolen gateway may send any number (promise 9).
func TestAReminderAddsOneSendAndPutsOffNone(t *testing.T) {
	r, times, gateways := granted(checkin.Reply{Plan: usualPlan(2), Resend: 4 * time.Second})
	for range 5 {
		r.run(time.Second, plan.Nominal)
		r.NoteReminder(r.now, 0)
		r.serve()
	}
	if !slices.Equal(*times, []time.Duration{time.Second, 4 * time.Second}) || (*gateways)[0] != 0 || (*gateways)[1] == 0 {
		t.Errorf("it sent to the gateways %v, after %v", *gateways, *times)
	}
}

func TestAReminderFromAGatewayThatWasNotAskedIsIgnored(t *testing.T) {
	r, times, _ := granted(checkin.Reply{Plan: usualPlan(2), Resend: 4 * time.Second})
	r.NoteReminder(r.now, 1)
	if r.run(time.Second, plan.Nominal); len(*times) > 0 {
		t.Errorf("it sent after %v", *times)
	}
}

// A stolen gateway may name any hold (promise 9).
func TestAnAcknowledgementWaitsForItsTurnButNeverCostsTheLease(t *testing.T) {
	for _, c := range []struct{ lease, hold, want time.Duration }{
		{2 * time.Minute, 10 * time.Second, 10 * time.Second},
		{3 * time.Minute, time.Hour, time.Minute}, // the envelope's Silence
		{20 * time.Second, time.Hour, 10 * time.Second},
	} {
		grant := usualPlan(2)
		grant.Lease = c.lease
		r, times, _ := granted(checkin.Reply{Plan: grant, Hold: c.hold})
		if r.run(time.Minute, plan.Nominal); (*times)[0] > c.want || (*times)[0] < c.want-time.Second {
			t.Errorf("told %v under a lease of %v, it sent after %v, want %v", c.hold, c.lease, (*times)[0], c.want)
		}
	}
}
