package virtual

import (
	"os"
	"slices"
	"strings"
	"testing"

	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
	"prearm/protocol/contract"
)

// staircases has the fleet's mix in each test that plays others again. Cars cannot serve droop, but they draw power, and fall back.
var staircases = map[string]scenario.Mix{
	"TestStaircaseSchedules":   {Battery: 0.25, WaterHeater: 0.75},
	"TestStaircasesBesideCars": {Battery: 0.2, WaterHeater: 0.5, EVCharger: 0.3},
}

// staircaseSeeds returns the seeds of a family, if one of those tests is playing it. With cars it has the first four.
func staircaseSeeds(t *testing.T) (seeds []uint64, again bool) {
	test, family, _ := strings.Cut(t.Name(), "/")
	mix, again := staircases[test]
	if seeds = slices.Clone(droopSeeds[family]); mix.EVCharger > 0 {
		seeds = seeds[:min(len(seeds), 4)]
	}
	return seeds, again
}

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
func TestStaircaseSchedules(t *testing.T) { playStaircases(t) }

func TestStaircasesBesideCars(t *testing.T) { playStaircases(t) }

func playStaircases(t *testing.T) {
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

// needStaircase gives loads the place of many batteries, in a case of those tests.
func needStaircase(t *testing.T, s *scenario.Scenario) {
	test, _, _ := strings.Cut(t.Name(), "/")
	mix, again := staircases[test]
	if !again {
		return
	}
	if !slices.Contains(s.Products(), contract.Droop) || s.Fleet.Mix != scenario.Default().Fleet.Mix {
		if os.Getenv("PREARM_SEEDS") != "" {
			t.Skip("this seed sells no droop, or has a mix of its own")
		}
		t.Fatal("it sells no droop, or has a mix of its own")
	}
	s.Fleet.Mix = mix
}
