package cli

import (
	"errors"
	"testing"
	"time"
)

func TestAPeriodOfDatesIsJustTheMarketsDays(t *testing.T) {
	var from, to timeFlag
	zone := func() (*time.Location, error) { return time.LoadLocation("Europe/Stockholm") }
	if err := errors.Join(from.Set("2027-03-28"), to.Set("2027-03-29"), from.toMarket(zone), to.toMarket(zone)); err != nil {
		t.Fatal(err)
	}
	first, last := from.Time, lastMoment(from, to)
	if got := first.UTC().Format(time.RFC3339Nano) + " " + last.UTC().Format(time.RFC3339Nano); got != "2027-03-27T23:00:00Z 2027-03-28T21:59:59.999Z" {
		t.Errorf("the day on which the clocks go forward is %s", got)
	}
}

func TestAnOffsetsNameLeavesHoursNumberedFromTheMarketsMidnight(t *testing.T) {
	for _, c := range []struct{ market, date, zone, want string }{
		{"Europe/London", "2027-10-31", "GMT", "11:00"},
		{"Europe/London", "2027-10-31", "UTC", "12:00"},
		{"Europe/London", "2027-10-31", "Africa/Accra", "12:00"},
		{"Europe/London", "2027-10-31", "Etc/GMT", "11:00"},
		{"Europe/London", "2027-10-31", "Etc/UTC", "12:00"},
		{"Europe/Stockholm", "2027-10-31", "Etc/GMT-1", "10:00"},
		{"America/New_York", "2027-11-07", "Etc/GMT+5", "16:00"},
		{"America/New_York", "2027-11-07", "EST", "16:00"},
		{"Europe/Stockholm", "2027-10-31", "CET", "10:00"},
	} {
		market, err := time.LoadLocation(c.market)
		if err != nil {
			t.Fatal(err)
		}
		from, _, err := rowTimes{date: c.date, hour: "13", zone: market}.periodIn(c.zone)
		if got := from.UTC().Format("15:04"); err != nil || got != c.want {
			t.Errorf("%+v: hour 13 begins at %s UTC: %v", c, got, err)
		}
	}
}
