package apiserver_test

import (
	"slices"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/api/topology"
	"prearm/internal/sys/depth"
)

// theCoastForgets has the coast's shard lose all that happens in a function. The fleet group loses nothing.
func (w *world) theCoastForgets(meanwhile func()) {
	lost, _ := w.coastsMajority()
	seats := w.nodes[1].FleetConfig().Topology.Seats(3)
	left := slices.DeleteFunc(seats[:], func(id topology.NodeID) bool { return slices.Contains(lost[:3], id) })
	time.Sleep(2 * time.Second)
	w.stop(left...)
	time.Sleep(5 * time.Second)
	meanwhile()
	time.Sleep(5 * time.Second)
	w.stop(lost[:3]...)
	w.startFrom("empty", lost[:3]...)
	for _, id := range left {
		w.start(id)
	}
	time.Sleep(10 * time.Second)
	must(w.authority.Decide(w.ctx, api.Decision{AcceptLoss: true}))
	time.Sleep(15 * time.Second)
}

// Promise 10.
func TestAShardsLossKeepsTheDatesOfItsEnrolments(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 9, func(w *world) {
		w.ok(w.authority.TrustClock(w.ctx, api.TrustWall))
		w.homes("coast", 1)
		var since time.Time
		w.theCoastForgets(func() {
			w.homes("coast", 3)
			time.Sleep(10 * time.Second)
			w.dip()
			time.Sleep(10 * time.Second)
			since = time.Now()
			time.Sleep(time.Second)
			w.homes("coast", 5)
		})
		if got := namesOf(must(w.Devices(w.ctx, client.DeviceFilter{EnrolledSince: since})).Devices); got != "coast-3 coast-4" {
			w.Errorf("%q were enrolled since the dip", got)
		}
		if s := must(w.Settle(w.ctx, 1)); s.Records != 3 || s.MembershipUnknown != 0 {
			w.Errorf("the statement has %d records of 3, and %d homes of unknown membership", s.Records, s.MembershipUnknown)
		}
	})
}

func TestPaySaysThatAShardHasForgottenWhatItHeld(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 9, func(w *world) {
		w.ok(w.authority.TrustClock(w.ctx, api.TrustWall))
		homes := w.homes("coast", 3)
		w.live(homes, 10*time.Second)
		forgotten := func() bool {
			hours := must(w.Month(w.ctx, time.Now().Format("2006-01"))).Hours
			return slices.ContainsFunc(hours, func(h api.RegionHour) bool { return h.Region == "coast" && h.Forgotten })
		}
		if forgotten() {
			w.Error("an hour is forgotten before any loss")
		}
		w.theCoastForgets(func() { time.Sleep(20 * time.Second) })
		if !forgotten() {
			w.Error("no hour says that the shard has lost some of it")
		}
	})
}
