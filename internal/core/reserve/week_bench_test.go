package reserve_test

import (
	"fmt"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/core/reserve"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// A million homes are in up to 100 regions. The week is laid over one that is booked already, as a correction is.
func BenchmarkCheckingAWeekOfQuarterHours(b *testing.B) {
	for _, regions := range []int{2, 9, 100} {
		start := time.Date(2030, 1, 7, 0, 0, 0, 0, time.UTC)
		sold := contract.Schedule{Standing: contract.Contract{Shares: map[string]unit.Watts{}}}
		var week []api.Result
		for i := range 7 * 96 * regions {
			at, region := start.Add(time.Duration(i/regions)*15*time.Minute), fmt.Sprint("region-", i%regions)
			sold.Standing.Shares[region] = 0
			week = append(week, api.Result{From: at, To: at.Add(15 * time.Minute), Region: region, Share: unit.Watts(1000 + i), Price: "12.5 EUR"})
		}
		sold, err := sold.WithResults(reserve.ResultsOf(week))
		if err != nil {
			b.Fatal(err)
		}
		b.Run(fmt.Sprint(regions, " regions"), func(b *testing.B) {
			for b.Loop() {
				reserve.Booked(week, sold, 0)
			}
		})
	}
}
