package apiserver_test

import (
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/sys/known"
)

// Promise 4. No meter reads the clocks of the second boot. A home that joins an old shard then is rightly left out.
func TestANewShardsHomesAreInNoEventFromBeforeItWasMade(t *testing.T) {
	if known.Bug(t, "N5002", "MembershipUnknown:3") {
		return
	}
	inWorld(t, 5, func(w *world) {
		homes := w.homes("coast", 3)
		w.live(homes, 20*time.Second)
		w.meterLive()
		crossing := time.Now().Add(time.Second)
		w.live(homes, 14*time.Second)
		w.ok(w.PostLive(w.ctx, api.Trace{Boot: 1, Samples: recording(crossing.Add(-time.Second), 50, 49.8, 49.6, 49.6, 49.6, 49.8, 50, 50, 50, 50, 50, 50, 50)}))
		for _, h := range homes {
			w.checkIn(h, h.report(1, crossing))
		}
		time.Sleep(time.Minute)
		want := must(w.Settle(w.ctx, 1)).Totals

		w.restartAfter(time.Minute, 0)
		w.homes("north", 2)
		must(w.authority.AddRegions(w.ctx, api.NewRegions{Names: []string{"hill"}}))
		w.homes("hill", 3)
		w.restartAfter(time.Minute, 0)
		w.meterLive()
		if got := must(w.Settle(w.ctx, 1)).Totals; got != want {
			w.Errorf("the totals are %+v, and were %+v", got, want)
		}
	})
}
