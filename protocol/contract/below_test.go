package contract

import (
	"math/rand/v2"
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
