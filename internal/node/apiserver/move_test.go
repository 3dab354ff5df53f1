package apiserver_test

import (
	"reflect"
	"sync"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/sys/depth"
	"prearm/protocol/checkin"
)

// move has a home give up its share, and waits until it has arrived.
func (w *world) move(h *home, region string) {
	w.Helper()
	w.ok(w.authority.Move(w.ctx, []checkin.DeviceID{h.ID}, region))
	if h.plan.Curve.Watts > 0 {
		time.Sleep(2 * time.Second)
		if d := must(w.Device(w.ctx, h.ID)); d.MovingTo != region || d.Region == region {
			w.Fatalf("a home that still holds a share is in %s, and moving to %q", d.Region, d.MovingTo)
		}
		w.checkIn(h)
	}
	w.await("the home has arrived", func() bool { return len(must(w.Moves(w.ctx))) == 0 })
	time.Sleep(time.Second)
}

func TestAHomeMovesAndComesBackWithAllThatIsKnownOfIt(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.ok(w.authority.TrustClock(w.ctx, api.TrustWall))
		h := w.homes("coast", 1)[0]
		w.ok(w.Tag(w.ctx, []checkin.DeviceID{h.ID}, []string{"mill"}))
		var reports []checkin.Report
		for i, region := range []string{"north", "coast", "north"} {
			reports = append(reports, checkin.Report{Number: checkin.ReportNumber(i + 1), Duration: time.Second})
			w.checkIn(h, reports...) // the earlier ones too, as if their replies had been lost
			version := h.plan.Version
			w.move(h, region)
			if w.checkIn(h); h.plan.Version <= version || h.plan.Curve.Watts == 0 {
				w.Errorf("after version %d, %s grants %+v", version, region, h.plan)
			}
			page := must(w.Devices(w.ctx, client.DeviceFilter{}))
			named := must(w.Devices(w.ctx, client.DeviceFilter{Name: h.Name, Region: region}))
			if len(page.Devices) != 1 || len(named.Devices) != 1 || page.Devices[0].Region != region || len(page.Devices[0].Tags) != 1 || page.Devices[0].Breaches != nil {
				w.Fatalf("in %s the roster is %+v, and the name finds %+v", region, page.Devices, named.Devices)
			}
		}
		if saved := must(w.Activations(w.ctx, h.ID)); len(saved) != len(reports) {
			w.Errorf("%d reports were sent, and these are saved: %+v", len(reports), saved)
		}

		_, err := w.Enroll(w.ctx, []api.Applicant{h.Applicant}, nil)
		w.refused(err, 409, "is in north")
		h.Region = "north"
		w.ok(w.Vet(w.ctx, []api.Applicant{h.Applicant}, nil))
		if again := must(w.Enroll(w.ctx, []api.Applicant{h.Applicant}, nil))[0]; again.ID != h.ID {
			w.Errorf("enrolled again, %v becomes %v", h.ID, again.ID)
		}
		w.ok(w.authority.Revoke(w.ctx, h.ID))
		if fleet := must(w.Capacity(w.ctx)).Fleet; fleet.Devices.Enrolled != 0 || fleet.Fallbacks != 0 {
			w.Errorf("once it is revoked, %d devices are enrolled, with fallbacks of %d W", fleet.Devices.Enrolled, fleet.Fallbacks)
		}
	})
}

func TestAMoveEndsIfItIsUndoneOrItsHomeIsRevoked(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		h := w.homes("coast", 1)[0]
		w.checkIn(h)
		for _, end := range []func() error{
			func() error { return w.authority.Move(w.ctx, []checkin.DeviceID{h.ID}, "coast") },
			func() error { return w.authority.Revoke(w.ctx, h.ID) },
		} {
			if w.checkIn(h); h.plan.Curve.Watts == 0 {
				w.Fatal("the home has no share")
			}
			w.ok(w.authority.Move(w.ctx, []checkin.DeviceID{h.ID}, "north"))
			time.Sleep(time.Second)
			w.ok(end())
			w.await("the move has ended", func() bool { return len(must(w.Moves(w.ctx))) == 0 })
			if d := must(w.Device(w.ctx, h.ID)); d.Region != "coast" {
				w.Errorf("the home is in %s", d.Region)
			}
		}
	})
}

func TestOnlyAnEmptyRegionWithNoShareIsRetired(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 5, func(w *world) {
		h := w.homes("coast", 1)[0]
		w.refused(w.authority.RetireRegion(w.ctx, "coast"), 409, "still has devices")
		w.move(h, "north")
		w.refused(w.authority.RetireRegion(w.ctx, "coast"), 409, "has a share")
		w.sell("coast", 0)
		w.await("the share has gone", func() bool { return !must(w.Contract(w.ctx)).Changing })
		w.ok(w.authority.RetireRegion(w.ctx, "coast"))

		w.sell("north", 2*share)
		if regions := must(w.Capacity(w.ctx)).Regions; len(regions) != 1 {
			w.Errorf("the reserve lists %d regions", len(regions))
		}
		_, err := w.Enroll(w.ctx, applicants("coast", 2)[1:], nil)
		w.refused(err, 422, "coast")
		w.refused(w.authority.Move(w.ctx, []checkin.DeviceID{h.ID}, "coast"), 422, "cannot take devices")
		must(w.authority.AddRegions(w.ctx, api.NewRegions{Names: []string{"coast"}}))
		w.move(h, "coast")
	})
}

func TestADeviceIsShownAsItIsAtEveryMomentOfItsMove(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		h := w.homes("coast", 1)[0]
		w.ok(w.Suspend(w.ctx, h.ID))
		w.ok(w.authority.Move(w.ctx, []checkin.DeviceID{h.ID}, "north"))
		var asking sync.WaitGroup
		for range 100 {
			time.Sleep(30 * time.Millisecond)
			asking.Go(func() {
				if d, err := w.Device(w.ctx, h.ID); err != nil || d.State != "suspended" {
					w.Errorf("the device is %s in %s: %v", d.State, d.Region, err)
				}
				if page, err := w.Devices(w.ctx, client.DeviceFilter{}); err != nil || page.Matches != 1 || len(page.Devices) != 1 || page.Devices[0].State != "suspended" {
					w.Errorf("the list is %+v: %v", page, err)
				}
				if suspects, err := w.Suspects(w.ctx); err != nil || len(suspects) != 1 || suspects[0].State != "suspended" {
					w.Errorf("the suspects are %+v: %v", suspects, err)
				}
			})
		}
		asking.Wait()
		w.ok(w.Resume(w.ctx, h.ID))
		if d, suspects := must(w.Device(w.ctx, h.ID)), must(w.Suspects(w.ctx)); d.Region != "north" || len(suspects) != 0 {
			w.Errorf("at the end it is in %s, and the suspects are %+v", d.Region, suspects)
		}
	})
}

func TestARevisionGainsNoRegionThatIsAddedLater(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		w.checkIn(w.homeInEvent())
		before := must(w.Settle(w.ctx, 1))
		must(w.authority.AddRegions(w.ctx, api.NewRegions{Names: []string{"hill"}}))
		time.Sleep(5 * time.Second)
		if after := must(w.CloseStatement(w.ctx, 1, before.Revision)); !reflect.DeepEqual(after.Regions, before.Regions) {
			w.Errorf("its regions were %+v, and are %+v", before.Regions, after.Regions)
		}
	})
}

func TestEveryListHasAMovingHomeOnce(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		h := w.homes("coast", 1)[0]
		w.ok(w.authority.Move(w.ctx, []checkin.DeviceID{h.ID}, "north"))
		for region, end := "coast", time.Now().Add(lease); region != "north"; time.Sleep(50 * time.Millisecond) {
			for _, filter := range []client.DeviceFilter{{Search: h.Name}, {State: "new"}} {
				page := must(w.Devices(w.ctx, filter))
				if len(page.Devices) != 1 || page.Matches != 1 || page.States["new"] != 1 || time.Now().After(end) {
					w.Fatalf("%+v finds %+v", filter, page)
				}
				region = page.Devices[0].Region
			}
		}
	})
}

func TestANodeThatMissedAMoveListsTheHomeInItsNewRegion(t *testing.T) {
	for name, filter := range map[string]client.DeviceFilter{"whole": {}, "filtered": {Search: "coast-0"}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				h := w.homes("coast", 1)[0]
				w.isolate(5, 1, 2, 3, 4)
				time.Sleep(3 * time.Second)
				w.move(h, "north")
				w.bench.Net.Heal()
				if page := must(w.At(4).Devices(w.ctx, filter)); len(page.Devices) != 1 || page.Devices[0].Region != "north" {
					w.Errorf("it lists %+v", page.Devices)
				}
			})
		})
	}
}

func TestAHomeThatHasMovedIsNotInItsOldRegionsTelemetry(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		h := w.homes("coast", 1)[0]
		w.exchange(h, checkin.Request{Telemetry: checkin.Telemetry{Given: true, Draw: 700}})
		w.checkIn(h)
		w.move(h, "north")
		if coast := must(w.Telemetry(w.ctx)).Regions[1]; coast.Metered != 0 || coast.Power != 0 {
			w.Errorf("the coast's telemetry is %+v", coast)
		}
	})
}
