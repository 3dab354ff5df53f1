package home

import (
	"time"

	sharing "prearm/battery"
	"prearm/internal/sim/scenario"
	"prearm/protocol/unit"
)

const (
	// ImportFee is what tax and the network are assumed to add to the price of a megawatt-hour that is bought.
	ImportFee = 60.0
	// tradingHours is how many of a day's cheapest hours an optimiser buys in, and how many of its dearest it sells in.
	tradingHours = 2
)

// An optimiser makes a battery's schedule from the spot prices, a day at a time. It knows nothing of the reserve.
type optimiser struct {
	prices   *scenario.Managed
	schedule sharing.Schedule
}

// at returns the wish at a local time, if there is one.
func (o *optimiser) at(local time.Duration, rating unit.Watts) (unit.Watts, bool) {
	now := unit.UTC(0).Add(local)
	if now >= o.schedule.Expires {
		o.schedule = spotSchedule(o.prices.Day(local), unit.UTC(0).Add(local.Truncate(24*time.Hour)), rating)
	}
	return o.schedule.At(now)
}

// spotSchedule charges in a day's cheapest hours, and exports in its dearest if that pays the fee. Other hours are left to self-consumption.
func spotSchedule(prices []float64, midnight unit.UTC, rating unit.Watts) sharing.Schedule {
	s := sharing.Schedule{Expires: midnight.Add(24 * time.Hour)}
	for hour, price := range prices {
		cheaper, lowest := 0, price
		for other, p := range prices {
			if lowest = min(lowest, p); p < price || p == price && other < hour {
				cheaper++
			}
		}
		step := sharing.Step{From: midnight.Add(time.Duration(hour) * time.Hour)}
		switch {
		case cheaper < tradingHours:
			step.Draw = rating
		case cheaper >= len(prices)-tradingHours && price > lowest+ImportFee:
			step.Draw = -rating
		default:
			step.Auto = true
		}
		s.Steps = append(s.Steps, step)
	}
	return s
}
