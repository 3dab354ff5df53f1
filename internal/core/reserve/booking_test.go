package reserve

import (
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/sys/known"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

func oClock(hour int64) unit.UTC { return unit.FromTime(time.Unix(3600*hour, 0)) }

func nothingSold() contract.Schedule {
	terms := contract.NewTerms(contract.Static, time.Minute, 15*time.Minute)
	return contract.Schedule{Standing: contract.Contract{Terms: terms, Shares: map[string]unit.Watts{"north": 0, "coast": 0}}}
}

// afterSetting returns the schedule once its standing contract has been shown, edited and set.
func afterSetting(t *testing.T, s contract.Schedule, edit func(*api.Contract)) contract.Schedule {
	c := ContractOf(contract.Schedule{Standing: s.Standing})
	edit(&c)
	s, err := Merge(s, c, []string{"coast", "north"})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestABlockIsShortenedThoughAnotherRegionsHasCutItInPieces(t *testing.T) {
	if known.Bug(t, "B612", "still sells") {
		return
	}
	s := nothingSold()
	book := func(region string, from, to int64, replace bool) {
		s = afterSetting(t, s, func(c *api.Contract) {
			c.Blocks = []api.Block{{From: oClock(from).Time(), To: oClock(to).Time(), Shares: map[string]unit.Watts{region: 1000}}}
			c.ReplaceBlocks = replace
		})
	}
	book("north", 8, 20, false)
	book("coast", 10, 11, false)
	book("north", 8, 9, true)
	if share := s.At(oClock(12)).Shares["north"]; share != 0 {
		t.Errorf("at noon north still sells %v", share)
	}
}

func TestALostAuctionTakesNothingFromALaterSaleOfAnotherProduct(t *testing.T) {
	if known.Bug(t, "B613", "in that hour") {
		return
	}
	s, err := nothingSold().WithResults([]contract.Result{{From: oClock(8), To: oClock(9), Region: "north", Product: new(contract.Static)}})
	if err != nil {
		t.Fatal(err)
	}
	s = afterSetting(t, s, func(c *api.Contract) {
		c.Product, c.Shares = contract.Droop, map[string]unit.Watts{"north": 1000, "coast": 0}
	})
	if sale := s.At(oClock(8)).SaleOf("north"); sale != (contract.Sale{Product: contract.Droop, Share: 1000}) {
		t.Errorf("north sells %v in that hour", sale)
	}
}

// mostlyDroop returns a schedule whose one block gives droop to every region but the first.
func mostlyDroop() contract.Schedule {
	s, products := nothingSold(), map[string]contract.Product{"coast": contract.NordicFFR}
	for _, region := range []string{"east", "hill", "north", "south", "west"} {
		s.Standing.Shares[region], products[region] = 0, contract.Droop
	}
	s.Blocks = []contract.Block{{From: oClock(8), To: oClock(9), Products: products}}
	return s
}

func TestABlockIsShownWithTheProductThatMostRegionsSell(t *testing.T) {
	if b := ContractOf(mostlyDroop()).Blocks[0]; *b.Product != contract.Droop || len(b.Products) != 1 || b.Products["coast"] != contract.NordicFFR {
		t.Errorf("it has %v, and lists %v", b.Product, b.Products)
	}
}

func TestABlockIsShownAsBrieflyOnceARegionIsAdded(t *testing.T) {
	if known.Bug(t, "O614", "lists 6 regions") {
		return
	}
	s := mostlyDroop()
	s.Standing.Shares["new"] = 0
	if listed := len(ContractOf(s).Blocks[0].Products); listed > 2 {
		t.Errorf("it lists %d regions", listed)
	}
}
