package pay

import (
	"testing"

	"prearm/api"
	"prearm/internal/sys/known"
)

// Line 252. An earlier version tallied both homes. The first held power only in the hour that earned nothing.
func TestAnEarlierVersionsHomeIsPaidOnlyForItsOwnHours(t *testing.T) {
	if known.Bug(t, "K24", "is paid 500 Wh") {
		return
	}
	hours := []api.RegionHour{{Region: "north", Held: 1000, Payable: new(int64(0))}, {Region: "north", Held: 1000, Payable: new(int64(1000))}}
	homes := Homes{}
	homes.Add(HomeOf(api.Holder{ID: 1, Held: 3600 * 1000}))
	homes.Add(HomeOf(api.Holder{ID: 2, Held: 3600 * 1000}))
	homes.Divide(hours, "north", func(h Home, part Sums) {
		if h.ID == 1 && part.Payable != nil && *part.Payable > 0 {
			t.Errorf("a home that earned nothing is paid %d Wh", *part.Payable)
		}
	})
}
