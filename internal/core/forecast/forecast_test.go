package forecast

import (
	"testing"
	"time"
	_ "time/tzdata"

	"prearm/protocol/unit"
)

// The offer is a kilowatt for each hour of the clock, and a watt for each day. The clocks change on the twelfth.
func TestAnHourSellsWhatItOfferedOnNineDaysInTen(t *testing.T) {
	zone, _ := time.LoadLocation("Europe/Stockholm")
	past := Past{}
	for day := range Days {
		for _, hour := range []int{6, 7} {
			past[unit.FromTime(time.Date(2030, 3, 20+day, hour, 0, 0, 0, zone))] = unit.Watts(1000*hour + day)
		}
		want, judged := map[int]unit.Watts{8: 0, 9: 7000, 18: 7000, 19: 7001, 28: 7001}[day+1]
		if got, days := past.Sellable(time.Date(2030, 5, 1, 7, 0, 0, 0, zone)); judged && got != want || days != day+1 {
			t.Errorf("after %d days it is %d W from %d days, want %d W", day+1, got, days, want)
		}
	}
}
