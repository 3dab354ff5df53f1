package contract

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

func TestBelowHasJustTheTimesInWhichLessIsSold(t *testing.T) {
	dice, regions := rand.New(rand.NewPCG(1, 2)), []string{"a", "b", "c"}
	draw := func() (sales ContinuousSales) {
		for range dice.IntN(8) {
			from := unit.UTC(1 + dice.IntN(12))
			sale := ContinuousSale{Period: Period{from, from + 1 + unit.UTC(dice.IntN(6))}, Region: regions[dice.IntN(3)], Product: plan.FCRN, Share: unit.Watts(dice.IntN(4))}
			sales, _ = sales.Book([]ContinuousSale{sale}, 0)
		}
		return sales
	}
	for range 1000 {
		a, b := draw(), draw()
		less := a.Below(b)
		for _, region := range regions {
			for at := range unit.UTC(20) {
				got, share := less.At(region, at), a.At(region, at).Share
				if lower := share < b.At(region, at).Share; lower != (got.To != 0) || lower && got.Share != share {
					t.Fatalf("in %s at %d, %+v is below %+v by %+v", region, at, a, b, less)
				}
			}
		}
	}
}

func TestAContinuousSaleThatIsGivenAgainKeepsItsPrice(t *testing.T) {
	sale := func(from, to unit.UTC, share unit.Watts, price Price) ContinuousSale {
		return ContinuousSale{Period{from, to}, "a", plan.FCRN, share, price}
	}
	old := ContinuousSales{sale(10, 20, 5, "1 EUR"), sale(20, 30, 6, "2 EUR")}
	for given, want := range map[ContinuousSale]ContinuousSales{
		sale(10, 20, 5, ""):      old,
		sale(5, 25, 5, ""):       {sale(5, 10, 5, ""), old[0], sale(20, 25, 5, "2 EUR"), sale(25, 30, 6, "2 EUR")},
		sale(10, 20, 5, NoPrice): {sale(10, 20, 5, ""), old[1]},
		sale(10, 15, 5, "3 EUR"): {sale(10, 15, 5, "3 EUR"), sale(15, 20, 5, "1 EUR"), old[1]},
		sale(15, 40, 0, ""):      {sale(10, 15, 5, "1 EUR")},
	} {
		if booked, err := old.Book([]ContinuousSale{given}, 0); err != nil || !slices.Equal(booked, want) {
			t.Errorf("booking %+v gives %+v, %v", given, booked, err)
		}
		if declared := old.With(given); !slices.Equal(declared, want) {
			t.Errorf("declaring %+v gives %+v", given, declared)
		}
	}
}

func TestContinuousResultsThatAddUpToTooManyPricesAreRefused(t *testing.T) {
	var results []ContinuousSale
	for n := range MaxLots + 2 {
		results = append(results, ContinuousSale{Period{10, 20}, "a", plan.FCRN, 1000, Price(fmt.Sprint(n, " EUR"))})
		if _, err := ContinuousSales(nil).Book(results, 0); (err != nil) != (len(results) > MaxLots) {
			t.Errorf("%d prices: %v", len(results), err)
		}
	}
}
