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

func TestAnHourOffUTCGoesByBothHoursThatItMeets(t *testing.T) {
	zone, _ := time.LoadLocation("Asia/Kathmandu")
	past := Past{}
	for day := range LeastDays {
		past[unit.FromTime(time.Date(2030, 3, 1+day, 16, 45, 0, 0, zone))] = 100
		past[unit.FromTime(time.Date(2030, 3, 1+day, 17, 45, 0, 0, zone))] = 9000
	}
	if got, days := past.Sellable(time.Date(2030, 3, 20, 17, 0, 0, 0, zone)); got != 100 || days != LeastDays {
		t.Errorf("it is %d W from %d days", got, days)
	}
	for _, partlySeen := range []int{16, 18} {
		if _, days := past.Sellable(time.Date(2030, 3, 20, partlySeen, 0, 0, 0, zone)); days != 0 {
			t.Errorf("hour %d has %d days", partlySeen, days)
		}
	}
}

func TestARepeatedHourIsOneDay(t *testing.T) {
	zone, _ := time.LoadLocation("Europe/Stockholm")
	first := unit.FromTime(time.Date(2030, 10, 27, 0, 0, 0, 0, time.UTC))
	if _, days := (Past{first: 1, first.Add(time.Hour): 2}).Sellable(time.Date(2030, 10, 28, 2, 0, 0, 0, zone)); days != 1 {
		t.Errorf("it is %d days", days)
	}
}
