package cli

import (
	"testing"

	"prearm/api"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

func TestASaleIsCheckedIfItIsLargerOrFewerHomesCanServeIt(t *testing.T) {
	sale := func(name string, share unit.Watts) api.Contract {
		p, err := loadProduct(name)
		if err != nil {
			t.Fatal(err)
		}
		return api.Contract{Product: p, Shares: map[string]unit.Watts{"north": share}}
	}
	fcr := sale("nordic-fcr-d-up", 100)
	inOneRegion := sale("static", 100)
	inOneRegion.Products = map[string]contract.Product{"north": fcr.Product}
	inABlock := sale("static", 100)
	inABlock.Blocks = []api.Block{{Product: &fcr.Product}}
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
	} {
		if got := raises(c.before, c.next); len(got) != c.checked {
			t.Errorf("case %d: %+v is checked", i, got)
		}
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
	r.Product = offers("nordic-ffr", 250)
	offers("nordic-fcr-d-up", 400) // the basic homes already offer nothing
}
