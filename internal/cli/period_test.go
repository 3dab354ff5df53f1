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
