// Package forecast says how much a region can sell in an hour to come: the power that it has offered
// all through that hour on nine days in ten. journal/forecast.md says how well that holds.
package forecast

import (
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

// A Past is the lowest that a region's offer was in each hour, by the hour's start.
type Past map[unit.UTC]unit.Watts

// Sellable returns the forecast for the hour that begins at a time, and how many days it rests on. It is zero with under LeastDays.
// Homes live by the clock, so it goes by the hours that showed the same time in that zone.
func (p Past) Sellable(hour time.Time) (_ unit.Watts, days int) {
	var lowest []unit.Watts
	for from, watts := range p {
		if from.Time().In(hour.Location()).Hour() == hour.Hour() {
			lowest = append(lowest, watts)
		}
	}
	if days = len(lowest); days < LeastDays {
		return 0, days
	}
	// One more day is as likely to fall in any of the n+1 gaps between n days. So it is under the k-th lowest with a chance of k in n+1.
	slices.Sort(lowest)
	return lowest[(days+1)/10-1], days
}
