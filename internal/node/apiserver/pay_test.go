package apiserver_test

import (
	"slices"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/core/pay"
	"prearm/internal/sys/depth"
	"prearm/protocol/checkin"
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

// The false home holds the coast's share, leaves while a true one holds it, and comes back.
func TestDisowningAMoverTakesOffOnlyTheTimeForWhichItWasThere(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		homes := w.homes("coast", 2)
		held := func() int64 { return must(w.Month(w.ctx, thisMonth())).Regions[1].Held }
		came := time.Now()
		w.live(homes[:1], 2*lease)
		w.move(homes[0], "north")
		there := time.Since(came)
		w.live(homes[1:], 6*lease)
		time.Sleep(lease)
		came = time.Now()
		w.move(homes[0], "coast")
		w.live(homes[:1], 2*lease)
		w.ok(w.authority.Move(w.ctx, []checkin.DeviceID{homes[0].ID}, "north"))
		w.await("it has left again", func() bool {
			if homes[0].plan.Curve.Watts > 0 { // nobody answers it once it is on its way
				w.checkIn(homes[0])
			}
			return len(must(w.Moves(w.ctx))) == 0
		})
		there += time.Since(came)
		before := held()
		w.ok(w.authority.Disown(w.ctx, homes[0].ID))
		// It loses its largest share, whatever it held at the time.
		if lost, want := before-held(), int64(float64(share)*there.Hours()); lost > want || lost < want*95/100 {
			w.Errorf("the coast has lost %d Wh of %d, want %d", lost, before, want)
		}
	})
}

func TestAnHourWhosePayIsNotKnownLeavesTheOthersPaid(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		w.ok(w.authority.TrustClock(w.ctx, api.TrustWall))
		homes, all := w.homes("coast", 2), pay.Homes{}
		w.live(homes[:1], 4*lease)
		w.dip() // which is never settled
		time.Sleep(2 * lease)
		w.skipTo(time.Now().Truncate(time.Hour).Add(time.Hour))
		w.live(homes[1:], 2*lease)
		m := must(w.Month(w.ctx, thisMonth()))
		for _, h := range must(w.Holders(w.ctx, thisMonth(), "coast", "")).Homes {
			all.Add(pay.HomeOf(h))
		}
		var got [][2]int64
		all.Divide(m.Hours, "coast", func(_ pay.Home, part pay.Sums) { got = append(got, [2]int64{*part.Payable, *part.Undecided}) })
		first, second := m.Hours[1], m.Hours[3]
		if want := [][2]int64{{0, first.Held}, {*second.Payable, 0}}; first.Payable != nil || *second.Payable == 0 || !slices.Equal(got, want) {
			w.Errorf("the homes have %v Wh payable and undecided, want %v", got, want)
		}
	})
}
