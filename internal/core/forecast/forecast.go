// Package forecast says how much a region can sell in an hour to come: the power that it has offered
// all through that hour on nine days in ten. journal/forecast.md says how well that holds.
package forecast

import (
	"maps"
	"slices"
	"time"

	"prearm/protocol/unit"
)

const (
	// Days is how far back a forecast looks. Whole weeks weigh weekends rightly, and few of them follow the seasons.
	Days = 28
	// LeastDays is the fewest days of which the worst is beaten nine times in ten.
	LeastDays = 9
)

// A Past is the lowest that a region's offer was in each hour that was observed, by the hour's start.
// An hour of the market that is not there goes by the two of UTC that it meets.
type Past map[unit.UTC]unit.Watts

// Sellable returns the forecast for the hour that begins at a time, and how many days it rests on. It is zero with under LeastDays.
// Homes live by the clock, so it goes by the hours that showed the same time in that zone.
func (p Past) Sellable(hour time.Time) (_ unit.Watts, days int) {
	byDate := map[string]unit.Watts{}
	for from, watts := range p {
		local := from.Time().In(hour.Location())
		if local.Hour() != hour.Hour() {
			continue
		}
		if local.Minute() != 0 { // the zone's hour began in the one before
			if _, own := p[from.Add(-time.Duration(local.Minute())*time.Minute)]; own {
				continue
			}
			before, seen := p[from.Add(-time.Hour)]
			if !seen {
				continue
			}
			watts = min(watts, before)
		}
		date := local.Format(time.DateOnly)
		if other, repeated := byDate[date]; !repeated || watts < other {
			byDate[date] = watts
		}
	}
	if days = len(byDate); days < LeastDays {
		return 0, days
	}
	// One more day is as likely to fall in any of the n+1 gaps between n days. So it is under the k-th lowest with a chance of k in n+1.
	return slices.Sorted(maps.Values(byDate))[(days+1)/10-1], days
}
