package apiserver_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/core/pay"
	"prearm/internal/sys/depth"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/warrant"
)

func TestAStoodDownRegionHoldsNothingOfWhatItSold(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 5, func(w *world) {
		w.ok(w.SetTimeZone(w.ctx, "Europe/Stockholm"))
		homes := w.armedFleet()
		w.live(homes, 2*lease)
		armed := must(w.Capacity(w.ctx)).Regions[1].Armed
		must(w.SetArmed(w.ctx, false, "coast"))
		w.live(homes, 2*lease)
		c := must(w.Capacity(w.ctx))
		if c.Regions[0].Armed < share || c.Regions[1].Ceiling != 0 || !slices.ContainsFunc(c.Warnings, func(w api.Warning) bool { return w.Code == "stood_down" }) {
			w.Errorf("with the coast stood down, the reserve is %+v", c)
		}

		month := time.Now().Format("2006-01")
		m := must(w.Month(w.ctx, month))
		var seen int64
		for _, h := range must(w.Holders(w.ctx, month, "coast", "")).Homes {
			seen += h.Held
		}
		// It held 10 kW, and a little more, for a minute and a little more: 167 Wh. All of that is payable, but
		// for what it held above its sale, which makes up for no later time. Both figures are in whole watt-hours.
		sum := pay.Sum(m.Hours, "coast")
		due := *sum.Held * int64(share) / int64(armed)
		if off := *sum.Payable - due; m.From.UTC().Hour() != 23 || *sum.Sold < 333 || *sum.Held < 167 || *sum.Held > 200 || off < 0 || off > 1 || seen/3600 < 160 || seen/3600 > 240 {
			w.Errorf("from %v the coast sold %d Wh and held %d, of which %d is payable; its homes were seen to hold %d", m.From, *sum.Sold, *sum.Held, *sum.Payable, seen/3600)
		}

		must(w.SetArmed(w.ctx, true, "coast"))
		if w.live(homes, lease); must(w.Capacity(w.ctx)).Regions[1].Armed < share {
			w.Error("the coast was not armed again")
		}
		_, err := w.SetArmed(w.ctx, false, "moon")
		w.refused(err, http.StatusUnprocessableEntity, "unknown region")
	})
}

func TestAHomeThatKnowsOnlyTheFirstTwoProductsGetsNoShareOfAnother(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		homes := w.armedFleet()
		if coast := must(w.Capacity(w.ctx)).Regions[1]; coast.OfferFor(contract.Droop) < share || coast.OfferFor(contract.NordicFFR) != 0 {
			w.Errorf("before the sale, the coast is %+v", coast)
		}
		won := []api.Result{{From: time.Now(), To: time.Now().Add(time.Hour), Region: "coast", Product: &contract.NordicFFR, Share: share}}
		_, err := w.Book(w.ctx, won)
		w.refused(err, http.StatusUnprocessableEntity, "prearm envelope widen")
		wider := contract.Terms{}.Under(contract.NordicFFR).Widen(plan.Envelope{LeastSustain: contract.MaxSustain})
		w.ok(w.authority.Widen(w.ctx, warrant.WideningTo(wider, unit.FromTime(time.Now()))))
		must(w.Book(w.ctx, won))
		w.live(homes, lease)
		if c := must(w.Capacity(w.ctx)); c.Regions[0].Armed < share || c.Regions[1].Ceiling != 0 || c.Regions[1].Product != contract.NordicFFR || len(c.Loans) > 0 {
			w.Fatalf("the reserve is %+v", c)
		}

		updated, says := homes[len(homes)-1], checkin.Telemetry{Given: true, Draw: 700, Delivered: 100}
		if reply := w.exchange(updated, checkin.Request{OwnRelease: true, Telemetry: says}); reply.Widening == "" || reply.Plan.Curve.Watts > 0 {
			w.Errorf("a home that lacks the widening is told %+v", reply)
		}
		says.Widened = unit.FromTime(must(w.Envelope(w.ctx)).Widened)
		if p := w.exchange(updated, checkin.Request{OwnRelease: true, Telemetry: says}).Plan; p.Curve.Watts == 0 || !contract.NordicFFR.Has(p.Curve) || p.Sustain != 30*time.Second {
			w.Errorf("with the widening it is granted %+v", p)
		}
		if coast := must(w.Telemetry(w.ctx)).Regions[1]; !coast.Whole || coast.Metered != 1 || coast.Power != -700 || coast.Baseline != -800 || coast.Activated != 100 {
			w.Errorf("the coast's telemetry is %+v", coast)
		}
	})
}

func TestARegionsOfferForALongerSaleIsWhatItsHomesSayWouldLast(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		homes := w.armedFleet()
		w.exchange(homes[len(homes)-1], checkin.Request{
			OwnRelease: true, Telemetry: checkin.Telemetry{Given: true}, Stamina: checkin.Stamina{Given: true, Percent: [...]uint8{100, 90, 50, 0}},
		})
		c := must(w.Contract(w.ctx)).Contract
		coast := must(w.Capacity(w.ctx)).Regions[1]
		stated := coast.Offered - coast.Unstated
		for sustain, want := range map[time.Duration]unit.Watts{c.Sustain.Duration(): coast.Offered, 30 * time.Minute: stated * 9 / 10, time.Hour: stated / 2, 2 * time.Hour: 0} {
			if sustain > c.Sustain.Duration() {
				want += coast.Unstated * unit.Watts(c.Sustain.Duration()/time.Second) / unit.Watts(sustain/time.Second)
			}
			if got := coast.OfferUnder(contract.Terms{Sustain: sustain}); got != want || stated == 0 {
				w.Errorf("for %v it offers %d W, want %d: %+v", sustain, got, want, coast.Lasting)
			}
		}
	})
}

// prearm pay --out asks for every region's holders.
func TestARegionThatHasNoShardYetHasNoHolders(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		w.stop(5)
		time.Sleep(10 * time.Second)
		_, _ = w.authority.AddRegions(w.ctx, api.NewRegions{Names: []string{"hill"}}) // its shard waits for the node
		if regions := must(w.Month(w.ctx, thisMonth())).Regions; len(regions) != 3 {
			w.Fatalf("the month's regions are %+v", regions)
		}
		_, err := w.Holders(w.ctx, thisMonth(), "hill", "")
		w.ok(err)
	})
}
