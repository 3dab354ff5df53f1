package pay

import (
	"maps"
	"testing"
	"time"

	"prearm/internal/core/settlement"
	"prearm/protocol/contract"
)

// B3301. Each region has sold 60 kW for an hour, in a currency of its own, at a price that makes a kilowatt-minute worth 1.
func TestEachPartOfAnHourIsPaidByWhatWasHeldThen(t *testing.T) {
	type held = [drawnRegions]float64
	whole := held{60, 60, 60}
	for name, c := range map[string]struct {
		// The first ten minutes have first, and ten later ones have later. In the rest all is held.
		first, later held
		want         map[string]string // by region and currency
	}{
		"cover, and then a shortfall": {held{120, 0, 60}, held{0, 60, 60}, map[string]string{"0 EUR": "3000.00", "0 SEK": "600.00", "1 SEK": "3000.00", "2 NOK": "3600.00"}},
		"a surplus of another time":   {held{120, 60, 60}, held{60, 0, 60}, map[string]string{"0 EUR": "3600.00", "1 SEK": "3000.00", "2 NOK": "3600.00"}},
		"cover for each other":        {held{120, 0, 60}, held{0, 60, 120}, map[string]string{"0 EUR": "3000.00", "0 SEK": "600.00", "1 SEK": "3000.00", "2 NOK": "3600.00", "2 EUR": "600.00"}},
	} {
		minutes := make([]plainMinute, 60)
		for i := range minutes {
			for r, kilowatts := range []held{c.first, whole, whole, whole, c.later, whole}[i/10] {
				minutes[i].sold[r], minutes[i].held[r] = 60_000, 1000*kilowatts
			}
		}
		regions, books, floors := recorded(minutes)
		for r, price := range []contract.Price{"60000 EUR", "60000 SEK", "60000 NOK"} {
			books.Sales[0].Sales[r].Price = price
		}
		m := Month(settlement.Span{From: minute(0), To: minute(60)}, regions, &books, floors)
		got := map[string]string{}
		for _, line := range Revenue(m.Takings(time.UTC), func(l *Line) (_, _, _ string) { return l.Region, "", "" }) {
			got[line.Region+" "+line.Currency] = line.Revenue
		}
		if !maps.Equal(got, c.want) {
			t.Errorf("%s: the revenue is %v, want %v", name, got, c.want)
		}
	}
}
