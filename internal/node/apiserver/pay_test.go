package apiserver_test

import (
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/core/pay"
	"prearm/internal/sys/depth"
)

// The first home holds the coast's share only in an hour whose dip nobody answers. The second holds it in the next.
func TestAHomeIsPaidOnlyForTheHoursInWhichItHeldPower(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		w.ok(w.authority.TrustClock(w.ctx, api.TrustWall))
		homes := w.homes("coast", 2)
		w.live(homes[:1], 8*lease)
		w.dip()
		must(w.Settle(w.ctx, 1))
		time.Sleep(2 * lease)
		w.skipTo(time.Now().Truncate(time.Hour).Add(time.Hour))
		w.live(homes[1:], 12*lease)

		all := pay.Homes{}
		for _, h := range must(w.Holders(w.ctx, thisMonth(), "coast", "")).Homes {
			all.Add(pay.HomeOf(h))
		}
		all.Divide(must(w.Month(w.ctx, thisMonth())).Hours, "coast", func(h pay.Home, part pay.Sums) {
			if h.ID == homes[0].ID && *part.Payable > 0 {
				w.Errorf("the first home, whose hour earned nothing, is paid for %d Wh", *part.Payable)
			}
		})
	})
}

func TestAHomeThatIsDisownedAfterAMoveIsNotPaidInItsOldRegion(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		homes := w.homes("coast", 1)
		w.live(homes, 3*lease)
		w.move(homes[0], "north")
		w.ok(w.authority.Disown(w.ctx, homes[0].ID))
		for _, h := range must(w.Holders(w.ctx, thisMonth(), "coast", "")).Homes {
			if h.Held > 0 {
				w.Errorf("the disowned home is still paid for %d J", h.Held)
			}
		}
	})
}
