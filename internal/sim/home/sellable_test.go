package home

import (
	"testing"
	"time"

	"prearm/internal/sim/scenario"
	"prearm/protocol/admission"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// The shipped scenarios sell 750 W a home, as 180 MW from 240,000 do. The log has the most that each product could sell.
func TestTheUsualMixSellsItsContractUnderStaticAndDroop(t *testing.T) {
	const homes, share = 24_000, 18 * unit.Megawatt
	fleet := make([]Home, homes)
	for i := range fleet {
		fleet[i] = New(scenario.Default().Fleet, uint64(i), 0)
	}
	for _, p := range contract.Presets[:len(contract.Presets)-1] {
		terms := contract.NewTerms(p, 2*time.Minute, 15*time.Minute).Under(p)
		var pool admission.Pool
		var all unit.Watts
		for i := range fleet {
			h := &fleet[i]
			e := h.Equipment(terms.Lease, terms.Sustain)
			if offer := min(e.Draw-max(e.Least, e.Lasting), h.Rating); offer > 0 {
				pool, all = pool.Plus(admission.Pool{{Kind: h.Kind, Homes: 1, Offered: offer}}), all+offer
			}
		}
		t.Logf("%v: 240,000 homes offer %.0f MW, and can sell %.0f", p, 10*all.MW(), 10*pool.Fit(p, all).MW())
		if p.Basic() && pool.Fit(p, share) < share {
			t.Errorf("of %v they can sell only %d W", p, pool.Fit(p, share))
		}
	}
}

// A region of the usual mix can sell about 820 W of droop a home, and 1,430 W of static. Neither needs to be oversold.
func TestTheAmendedScenariosHaveTheHomesForEachSale(t *testing.T) {
	for _, path := range []string{"amend.yaml", "small/amend.yaml"} {
		s, err := scenario.Load("../../../scenarios/" + path)
		if err != nil {
			t.Fatal(err)
		}
		first := 0
		for _, r := range s.Regions {
			var pool admission.Pool
			for i := range r.Devices {
				h := New(s.Fleet, uint64(first+i), 0)
				e := h.Equipment(s.Contract.Lease, s.Contract.Sustain)
				if offer := min(e.Draw-max(e.Least, e.Lasting), h.Rating); offer > 0 {
					pool = pool.Plus(admission.Pool{{Kind: h.Kind, Homes: 1, Offered: offer}})
				}
			}
			first += r.Devices
			for _, sale := range s.Sales() {
				if share := sale.Shares[r.Name]; pool.Fit(sale.Product, share) < share {
					t.Errorf("%s: at %v, %s can sell only %d W of %d", path, sale.At, r.Name, pool.Fit(sale.Product, share), share)
				}
			}
		}
	}
}
