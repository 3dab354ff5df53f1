package cli

import (
	"slices"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/core/reserve"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

func TestASaleIsCheckedIfItIsLargerOrFewerHomesCanServeIt(t *testing.T) {
	sale := func(name string, share unit.Watts) api.Contract {
		p, err := loadProduct(name)
		if err != nil {
			t.Fatal(err)
		}
		return api.Contract{Product: p, Lease: 60, Sustain: 900, Shares: map[string]unit.Watts{"north": share}}
	}
	fcr := sale("nordic-fcr-d-up", 100)
	inOneRegion := sale("static", 100)
	inOneRegion.Products = map[string]contract.Product{"north": fcr.Product}
	inABlock := sale("static", 100)
	from, to := time.Unix(3600, 0), time.Unix(7200, 0)
	inABlock.Blocks = []api.Block{{From: from, To: to, Product: &fcr.Product}}
	booked := func(share unit.Watts, to time.Time) api.Contract {
		c := sale("static", 100)
		c.Blocks = []api.Block{{From: from, To: to, Shares: map[string]unit.Watts{"north": share}}}
		return c
	}
	for i, c := range []struct {
		before, next api.Contract
		checked      int
	}{
		{sale("static", 100), sale("static", 101), 1},
		{sale("static", 100), sale("droop", 100), 0},
		{sale("static", 600), fcr, 1},
		{sale("static", 100), inOneRegion, 1},
		{sale("static", 100), inABlock, 1},
		{sale("nordic-ffr", 100), fcr, 1},
		{sale("static", 100), sale("nordic-ffr", 100), 1},
		{sale("static", 100), sale("nordic-ffr", 0), 0},
		{fcr, sale("nordic-ffr", 100), 0},
		{fcr, sale("static", 100), 0},
		{inOneRegion, sale("static", 100), 0},
		{inABlock, inABlock, 0},
		{sale("nordic-ffr", 100), sale("gb-static-ffr", 100), 1},
		{booked(500, to), sale("static", 500), 1},
		{booked(500, to), booked(500, to.Add(time.Hour)), 1},
		{booked(0, to), booked(100, to), 1},
		{booked(500, to), booked(400, to), 0},
	} {
		if got := slices.DeleteFunc(raises(c.before, c.next, 0).Sales, func(a reserve.AskedSale) bool { return a.Easier != nil }); len(got) != c.checked {
			t.Errorf("case %d: %+v is checked", i, got)
		}
	}
	if got := raises(inABlock, booked(101, to), 0).Sales; len(got) != 1 || got[0].Product != fcr.Product {
		t.Errorf("a block that names no product is checked as %+v, and not as what is booked", got)
	}
	row := api.Result{From: from.Add(-time.Minute), To: to, Region: "north", Share: 50}
	if got := reserve.Booked([]api.Result{row}, scheduleOf(inABlock, 0), 0).Sales; len(got) != 2 || got[0].Product != fcr.Product || got[1].Product != contract.Static {
		t.Errorf("a row that names no product is checked as %+v, and not as what is sold in its time", got)
	}
}

func TestAnOfferLeavesOutTheHomesThatCannotServeTheProduct(t *testing.T) {
	r := api.Region{Product: contract.Static, Reserve: api.Reserve{Offered: 1000, OfferedByLoads: 600, Devices: api.Headcount{Leased: 8, Basic: 6}}}
	offers := func(name string, want unit.Watts) contract.Product {
		p, err := loadProduct(name)
		if got := r.OfferFor(p); err != nil || got != want {
			t.Errorf("while it sells %v, it offers %d W of %s, want %d; %v", r.Product, got, name, want, err)
		}
		return p
	}
	offers("droop", 1000)
	offers("nordic-fcr-d-up", 100)
	r.Product, r.Lasting = offers("nordic-ffr", 250), []api.LastingOffer{{Sustain: 1200, Offered: 1000, OfferedByLoads: 600}}
	offers("nordic-fcr-d-up", 400) // the basic homes already offer nothing
}

// The region's batteries can give 640 kW for 30 s, but have the charge for only 576 kW for half an hour.
func TestALongerProductIsNotOversold(t *testing.T) {
	r := api.Region{Product: contract.NordicFFR, Reserve: api.Reserve{Offered: 640_000}, Unstated: 640_000}
	if offer := r.OfferFor(contract.GBStaticFFR); offer != 640_000/60 {
		t.Errorf("with no word of how long it lasts, %d W may be sold with no question", offer)
	}
	r.Unstated, r.Lasting = 0, []api.LastingOffer{{Sustain: 1200, Offered: 600_000, OfferedByLoads: 100_000}, {Sustain: 1860, Offered: 576_000}}
	for p, want := range map[contract.Product]unit.Watts{contract.NordicFFR: 640_000, contract.FCRDUp: 500_000, contract.GBStaticFFR: 576_000} {
		if offer := r.OfferFor(p); offer != want {
			t.Errorf("%d W of %v may be sold with no question, want %d", offer, p, want)
		}
	}
}

func TestALongerSustainTimeIsCheckedLikeALargerSale(t *testing.T) {
	before := api.Contract{Lease: 60, Sustain: 900, Shares: map[string]unit.Watts{"north": 100}}
	before.Blocks = []api.Block{{From: time.Unix(3600, 0), To: time.Unix(7200, 0), Shares: map[string]unit.Watts{"north": 500}}}
	longer := before
	longer.Sustain, longer.Blocks = 3600, nil
	if got := raises(before, longer, 0).Sales; len(got) != 2 {
		t.Errorf("%+v is checked", got)
	}
}

// A battery that feeds its house offers only what will be left when its lease ends.
func TestALongerLeaseIsCheckedLikeALargerSale(t *testing.T) {
	before := api.Contract{Lease: 60, Sustain: 900, Shares: map[string]unit.Watts{"north": 100}}
	for lease, checked := range map[api.Seconds]int{30: 0, 60: 0, 3600: 1} {
		next := before
		next.Lease = lease
		if got := raises(before, next, 0).Sales; len(got) != checked {
			t.Errorf("with a lease of %v s, %+v is checked", lease, got)
		}
	}
}
