package device

import (
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
)

// Promise 10.
func TestAHomeWhoseDiskHasFailedStillReports(t *testing.T) {
	r := narrowRig()
	r.takes(contract.NordicFFR, authority)
	r.diskDead = true
	if r.run(3*time.Second, 49_500); r.Setpoint() != 1000 {
		t.Fatalf("it gives %d W", r.Setpoint())
	}
	reported := false
	r.sent = func(Send, int) { reported = reported || len(r.request.Reports) > 0 }
	for range 180 {
		r.run(time.Second, plan.Nominal)
		r.answer(checkin.Reply{})
	}
	if !reported {
		t.Error("three minutes after its response, it has sent no report")
	}
}

// The disk fails before a plan reaches it, or just before the dip.
func TestAFailedDisksReportsAreEachSavedOnce(t *testing.T) {
	for _, before := range []time.Duration{0, time.Minute, 10 * time.Minute} {
		for _, reboots := range []bool{false, true} {
			h := newServed(t)
			h.dips(1)
			h.diskDead = true
			send := h.sent
			h.sent = func(s Send, gateway int) {
				if q := &h.request; h.diskDead && (q.Version != h.rig.stored().Version || q.Version != h.plan.Version && h.leased(h.now)) {
					t.Fatalf("it named version %d, with %d on disk and %d in memory", q.Version, h.rig.stored().Version, h.plan.Version)
				}
				send(s, gateway)
			}
			h.live(before, plan.Nominal)
			h.dips(3)
			granted, trips := h.granted, h.trips
			h.dips(1)
			h.live(10*time.Minute, plan.Nominal)
			if len(h.stored) != 5 || h.granted != granted || h.trips > trips+2 || h.request.Offer > 0 {
				t.Fatalf("%d of 5 reports are saved; the last took %d requests, offered %d W and drew %d plans", len(h.stored), h.trips-trips, h.request.Offer, h.granted-granted)
			}
			if h.diskDead = false; reboots {
				h.bootFrom(h.disk)
			}
			h.serve()
			h.dips(2)
			h.expect(7)
		}
	}
}
