package virtual

import (
	"slices"
	"strings"
	"testing"

	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
	"prearm/protocol/contract"
)

const staircaseTests = "TestStaircaseSchedules/"

// droopSeeds are those of each family's first twenty that sell droop to the usual mix.
var droopSeeds = map[string][]uint64{
	"block":     {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 13, 14, 15, 17, 18, 19, 20},
	"crowded":   {1, 4},
	"emptying":  {1, 4, 5, 11, 16},
	"fault":     {1, 2, 4, 5, 9, 11, 14, 16},
	"forgetful": {1, 3, 5, 7, 9, 11, 13, 15, 17, 19},
	"growth":    {1, 4, 5, 11, 16},
	"hand-over": {2, 6, 8, 9, 11, 14, 15, 17, 20},
	"harsh":     {6, 8, 11, 12, 14, 15, 17, 18},
	"product":   {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 17, 19},
	"selling":   {1, 3, 5, 7, 8, 10, 11},
	"site":      {2, 3, 5, 8, 9, 11, 12, 14, 15, 18, 19},
	"slow":      {5, 10, 11, 18},
}

// In the usual mix, batteries carry four fifths of a line. So these tests are played again with heaters on half of it.
func TestStaircaseSchedules(t *testing.T) {
	depth.SkipUnlessLong(t)
	for name, test := range map[string]func(*testing.T){
		"block":           TestBlockSchedules,
		"crowded":         TestCrowdedSchedules,
		"emptying":        TestEmptyingSchedules,
		"fault":           TestFaultSchedules,
		"forgetful":       TestForgetfulSchedules,
		"growth":          TestGrowthSchedules,
		"hand-over":       TestHandOverSchedules,
		"harsh":           TestHarshSchedules,
		"product":         TestProductSchedules,
		"selling":         TestSellingSchedules,
		"site":            TestSiteSchedules,
		"slow":            TestSlowSchedules,
		"swap":            TestTwoRegionsSwapTheirProducts,
		"swap-on-loan":    TestASwapWaitsForWhatWasLentUnderTheEarlierProduct,
		"turned-twice":    TestARegionKeepsItsReserveThroughASecondChangeOfProduct,
		"shrink-and-turn": TestARegionThatShrinksAsItTurnsKeepsItsEarlierPlans,
	} {
		t.Run(name, test)
	}
}

// needStaircase gives heaters the place of the cars and of many batteries, in a case of that test.
func needStaircase(t *testing.T, s *scenario.Scenario) {
	if !strings.HasPrefix(t.Name(), staircaseTests) {
		return
	}
	if !slices.Contains(s.Products(), contract.Droop) || s.Fleet.Mix != scenario.Default().Fleet.Mix {
		t.Fatal("it sells no droop, or has a mix of its own")
	}
	s.Fleet.Mix = scenario.Mix{Battery: 0.25, WaterHeater: 0.75}
}
