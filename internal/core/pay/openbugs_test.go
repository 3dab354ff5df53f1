package pay

import (
	"testing"
	"time"

	"prearm/internal/core/earnings"
	"prearm/internal/core/quarters"
	"prearm/internal/core/sales"
	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/internal/sys/known"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Line 534. Two like homes held the sale, and the second sends its tally over three hours later.
func TestAHomesMoneyFallsOnlyIfItHadACaveat(t *testing.T) {
	if known.Bug(t, "B3308", "was shown 1500 cents with no caveat, and then 750") {
		return
	}
	const from unit.UTC = 1_800_000_000_000
	to := from.Add(plan.Quarter)
	sold := contract.ContinuousSales{{Period: contract.Period{From: from, To: to}, Region: "a", Product: plan.FCRN, Share: unit.Megawatt, Price: "60 EUR"}}
	contracts := []sales.Stretch{{Sales: []sales.Sale{{Region: "a"}}}}
	logs := map[shard.ID]quarters.Log{1: {Armed: []int64{int64(unit.Megawatt) * 900}}}
	firstEarns := func(weights ...int64) (first Earning) {
		o := earnings.OfferOf(weights, 900)
		o.From, o.To = from, to
		r := Continuous(Edges(settlement.Span{From: from, To: to}, sold, contracts), zones, sold, contracts, logs, to.Add(3*time.Hour))
		r.Takings(time.UTC)[0].Divide([]earnings.Offer{o}).Homes([]earnings.Offer{o}, 1, func(_ int, earned []Earning) { first = earned[0] })
		return first
	}
	if early, late := firstEarns(2_000_000, 0), firstEarns(2_000_000, 2_000_000); early.Caveats == 0 && late.Minor < early.Minor {
		t.Errorf("the first home was shown %d cents with no caveat, and then %d", early.Minor, late.Minor)
	}
}
