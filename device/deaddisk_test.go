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

// Promise 10. Its boot count cannot reach the disk.
func TestAHomeThatStartsOnAFailedDiskStillReports(t *testing.T) {
	h := newServed(t)
	h.live(10*time.Second, plan.Nominal)
	h.diskDead = true
	h.bootFrom(h.disk)
	if h.dips(1); len(h.stored) == 0 {
		t.Error("a minute after its response, it has saved no report")
	}
}

// Promises 3 and 10. Each start takes the same boot count and report number from the disk.
func TestEveryStartOnAFailedDiskReportsOnceAndDrawsNoPlan(t *testing.T) {
	h := newServed(t)
	h.dips(1)
	h.live(10*time.Second, plan.Nominal)
	h.diskDead = true
	granted := h.granted
	for range 3 {
		h.bootFrom(h.disk)
		h.serve()
		h.live(10*time.Second, plan.Nominal)
		h.dips(2)
	}
	if len(h.stored) != 7 || h.granted != granted {
		t.Fatalf("%d of 7 reports are saved, and it drew %d plans", len(h.stored), h.granted-granted)
	}
	h.diskDead = false
	h.bootFrom(h.disk)
	h.serve()
	h.dips(1)
	h.expect(8)
}
