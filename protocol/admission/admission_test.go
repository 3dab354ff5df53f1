package admission

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

func own(t *testing.T, like contract.Product, change func(*contract.Definition)) contract.Product {
	d := like.Definition()
	d.Name = "own"
	change(&d)
	p, err := d.Product()
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestEachProductAdmitsWhatCanMeetIt(t *testing.T) {
	for name, c := range map[string]struct {
		product     contract.Product
		heater, car Flaw
	}{
		"static":                  {contract.Static, 0, 0},
		"droop":                   {contract.Droop, 0, Slow},
		"FCR-D":                   {contract.FCRDUp, NoBattery, NoBattery},
		"FCR-D down":              {contract.FCRDDown, NoBattery, NoBattery},
		"a line that eases":       {contract.StaticFCRDUp, 0, 0},
		"a short timed response":  {contract.NordicFFR, 0, 0},
		"a long one":              {contract.GBStaticFFR, Fleeting, Fleeting},
		"a line that can wait":    {own(t, contract.Droop, func(d *contract.Definition) { d.FullWithin = 4 }), 0, 0},
		"one that cannot quite":   {own(t, contract.Droop, func(d *contract.Definition) { d.FullWithin = 3 }), 0, Slow},
		"five minutes":            {own(t, contract.GBStaticFFR, func(d *contract.Definition) { d.Endurance = 300 }), 0, 0},
		"ten":                     {own(t, contract.GBStaticFFR, func(d *contract.Definition) { d.Endurance = 600 }), Fleeting, Fleeting},
		"half an hour, leniently": {own(t, contract.GBStaticFFR, func(d *contract.Definition) { d.Under = 25 }), 0, 0},
	} {
		heater, car := Judge(c.product, Typical(checkin.WaterHeater)), Judge(c.product, Typical(checkin.EVCharger))
		if heater != c.heater || car != c.car || !Admits(c.product, checkin.Battery) {
			t.Errorf("%s: heaters have the flaw %q, and cars %q", name, heater, car)
		}
	}
}

func TestAHomesOwnFiguresCountInPlaceOfItsKinds(t *testing.T) {
	car, battery := Typical(checkin.EVCharger), Typical(checkin.Battery)
	car.Resumes, battery.Resumes = 400*time.Millisecond, 2*time.Second
	if Judge(contract.Droop, car) != 0 || Judge(contract.Droop, battery) != Slow || Judge(contract.FCRDUp, battery) != 0 {
		t.Error("a quick car is turned away, or a slow battery is not")
	}
}

func TestAShareFitsOnlyIfTheEquipmentCanKeepIt(t *testing.T) {
	group := func(kind checkin.Kind) func(int, unit.Watts) Group {
		return func(n int, each unit.Watts) Group { return Group{Kind: kind, Homes: n, Offered: unit.Watts(n) * each} }
	}
	batteries, heaters, cars := group(checkin.Battery), group(checkin.WaterHeater), group(checkin.EVCharger)
	// This is what 240,000 simulated homes offer in the evening.
	fleet := Pool{batteries(68_000, 2470), heaters(9400, 2000), heaters(12_000, 3000), cars(9600, 3680), cars(12_000, 7360)}
	for name, c := range map[string]struct {
		product    contract.Product
		pool       Pool
		share, fit unit.Watts
	}{
		"a whole fleet":                     {contract.Static, fleet, 180e6, 180e6},
		"on a line":                         {contract.Droop, fleet, 180e6, 180e6},
		"of which heaters hold 15%":         {contract.Droop, fleet, 200e6, 197_600_000},
		"for half an hour":                  {contract.GBStaticFFR, fleet, 180e6, 167_960_000},
		"from too few batteries":            {contract.GBStaticFFR, Pool{batteries(199, 3000)}, 100_000, 0},
		"cars alone on a line":              {contract.Droop, Pool{cars(500, 7000)}, 100_000, 0},
		"heaters alone":                     {contract.Droop, Pool{heaters(500, 3000)}, 600_000, 0},
		"heaters that are too large for it": {contract.Droop, Pool{batteries(30, 3000), heaters(30, 3000)}, 100_000, 90_000},
		"but not for one that eases":        {contract.StaticFCRDUp, Pool{heaters(40, 3000), cars(10, 7000)}, 130_000, 120_000},
		"one heater":                        {contract.Static, Pool{heaters(1, 3000)}, 3000, 3000},
		"half of it":                        {contract.Static, Pool{heaters(1, 3000)}, 1500, 0},
		"one of each":                       {contract.Static, Pool{batteries(1, 1000), heaters(1, 3000), cars(1, 7000)}, 10_500, 10_500},
		"like cars":                         {contract.Static, Pool{cars(20, 7000)}, 94_200, 91_000},
		"within the tolerance":              {contract.Static, Pool{cars(20, 7000)}, 93_500, 93_500},
		"with a battery to fill the rest":   {contract.Static, Pool{batteries(1, 5000), cars(20, 7000)}, 96_000, 96_000},
		"enough of them":                    {contract.Static, Pool{cars(50, 7000)}, 123_000, 123_000},
		"one large load among small ones":   {contract.Static, Pool{heaters(50, 3000), cars(1, 22_000)}, 101_000, 101_000},
		"many sizes, and a wide tolerance":  {contract.NordicFFR, Pool{heaters(6, 2000), heaters(12, 3000), cars(4, 7000)}, 40_000, 40_000},
		"unlike loads in a small share":     {contract.Static, Pool{heaters(2, 3000), cars(2, 7000)}, 14_000, 6000},
	} {
		fit := c.pool.Fit(c.product, c.share)
		if again := c.pool.Fit(c.product, fit); fit != c.fit || again != fit {
			t.Errorf("%s: of %d W, %d W fit, and of that %d W", name, c.share, fit, again)
		}
	}
}

func TestPoolsAddUpByKindAndSize(t *testing.T) {
	a, b := Pool{{checkin.Battery, 1, 500, false}, {checkin.WaterHeater, 2, 6000, false}}, Pool{{checkin.Battery, 1, 5000, false}, {checkin.WaterHeater, 1, 2900, false}, {checkin.WaterHeater, 1, 2000, false}}
	if sum := a.Plus(b); len(sum) != 3 || sum[0] != (Group{checkin.Battery, 2, 5500, false}) || sum[1] != (Group{checkin.WaterHeater, 3, 8900, false}) || a[0].Homes != 1 {
		t.Errorf("they add up to %v", sum)
	}
}

func TestWhatIsOfferedInPlaceOfAShareFits(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pool := Pool{{checkin.Battery, 1, unit.Watts(rapid.IntRange(0, 9000).Draw(t, "batteries")), false}}
		for range rapid.IntRange(1, 3).Draw(t, "sizes") {
			n := rapid.IntRange(1, 40).Draw(t, "homes")
			pool = append(pool, Group{checkin.WaterHeater, n, unit.Watts(n * rapid.IntRange(1, 22_000).Draw(t, "watts")), false})
		}
		p, share := rapid.SampledFrom(contract.Presets).Draw(t, "product"), unit.Watts(rapid.IntRange(0, 500_000).Draw(t, "share"))
		if fit := pool.Fit(p, share); fit < 0 || fit > min(share, pool[0].Offered+pool.Loads(p)) || pool.Fit(p, fit) != fit {
			t.Fatalf("of %d W, %d W fit %v", share, fit, pool)
		}
	})
}

func TestEachProductTakesTheBatteriesThatAreFastEnough(t *testing.T) {
	pool := Pool{{Kind: checkin.Battery, Homes: 150, Offered: 300_000}}.Plus(Pool{{Kind: checkin.Battery, Homes: 100, Offered: 200_000, Slow: true}})
	for p, takes := range map[contract.Product]bool{
		contract.Static: false, contract.Droop: false, contract.NordicFFR: false,
		contract.FCRDUp: true, contract.FCRDDown: true, contract.StaticFCRDUp: true, contract.GBStaticFFR: true,
	} {
		for fullWithin, admitted := range map[time.Duration]bool{0: true, time.Second: true, 1100 * time.Millisecond: takes, Slowest: takes, 2600 * time.Millisecond: false} {
			battery := Typical(checkin.Battery)
			battery.FullWithin = fullWithin
			if flaw := Judge(p, battery); flaw == 0 != admitted {
				t.Errorf("%v says %q of a battery that takes %v", p, flaw, fullWithin)
			}
		}
		if Judge(p, Equipment{Switched: true, FullWithin: 1100 * time.Millisecond}) == 0 {
			t.Errorf("%v takes a slow load", p)
		}
		if offered := pool.Batteries(p).Offered; offered == 500_000 != takes {
			t.Errorf("%v counts %d W of batteries", p, offered)
		}
	}
	if pool.Fit(contract.Droop, 500_000) != 300_000 || pool.Fit(contract.FCRDUp, 500_000) != 500_000 || pool.TooFew(contract.GBStaticFFR) {
		t.Error("a share must fit the batteries that its product takes")
	}
}
