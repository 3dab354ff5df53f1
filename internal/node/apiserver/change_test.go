package apiserver_test

import (
	"slices"
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/contract"
)

// playDeaf checks in as a home that ignores every grant but one with the curve that it holds, and
// that always says that a whole lease is left.
func playDeaf(w *world, h *home) {
	h.expires = time.Time{} // so that exchange leaves these fields alone
	reply := w.exchange(h, checkin.Request{Curve: h.plan.Curve, Left: lease})
	if reply.Plan.Version != 0 && reply.Plan.Curve == h.plan.Curve {
		h.plan = reply.Plan
	}
}

// One home of the coast keeps its static plan through a change to droop. The north, which is to double, must not wait for it.
func TestOneHomeHoldsUpNoContractForTheWholeFleet(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		homes := w.armedFleet()
		i := slices.IndexFunc(homes, func(h *home) bool { return h.Region == "coast" && h.plan.Curve.Watts > 0 })
		liar := homes[i]
		homes = slices.Delete(homes, i, i+1)
		sell := func(product contract.Product) {
			sold := must(w.Contract(w.ctx)).Contract
			sold.Product, sold.Shares["north"] = product, 2*share
			must(w.SetContract(w.ctx, sold))
			for end := time.Now().Add(3 * lease); time.Now().Before(end); {
				w.live(homes, time.Second)
				playDeaf(w, liar)
			}
			c := must(w.Capacity(w.ctx))
			if north := c.Regions[0]; c.Change != nil || c.Product != product || north.Armed < north.Share.Percent(97) {
				w.Errorf("three leases after %v was sold, %v is ordered and the change is %+v. The north has %d W armed of %d W, and offers %d W. %d homes are suspects",
					product, c.Product, c.Change, north.Armed, north.Share, north.Offered, c.Fleet.Devices.Suspect)
			}
		}
		sell(contract.Droop)
		sell(contract.Static)
	})
}
