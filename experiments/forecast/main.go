// Forecast judges forecasts from three weeks of measured homes' offers against the fourth, with a draw of the weather for each seed.
package main

import (
	"flag"
	"fmt"
	"time"

	"prearm/internal/core/forecast"
	"prearm/internal/sim/history"
	"prearm/internal/sim/home"
	"prearm/internal/sim/scenario"
	"prearm/protocol/unit"
)

const hoursInWeek = 7 * 24

func main() {
	homes, first, seeds := flag.Int("homes", 2000, "in the fleet"), flag.Uint64("seed", 1, "the first"), flag.Uint64("seeds", 20, "how many")
	flag.Parse()
	var mean float64
	for seed := *first; seed < *first+*seeds; seed++ {
		past, held := forecast.Past{}, 0.0
		var sold, offered unit.Watts
		for i, lowest := range lowestOffers(*homes, seed) {
			hour := time.Unix(int64(i)*3600, 0).UTC()
			if i < 3*hoursInWeek {
				past[unit.FromTime(hour)] = lowest
				continue
			}
			sellable, _ := past.Sellable(hour)
			if sold, offered = sold+sellable, offered+lowest; lowest >= sellable {
				held += 100.0 / hoursInWeek
			}
		}
		fmt.Printf("seed %d: held in %.1f%% of the hours, and sold %.0f%% of what foresight would\n", seed, held, 100*float64(sold)/float64(offered))
		mean += held / float64(*seeds)
	}
	fmt.Printf("on average it held in %.1f%%\n", mean)
}

// lowestOffers returns the fleet's in each hour of four weeks, looking every two minutes.
func lowestOffers(size int, seed uint64) (lowest [4 * hoursInWeek]unit.Watts) {
	s := scenario.Default()
	s.Fleet.Homes, s.Fleet.Start = scenario.Measured, "00:00"
	var homes []home.Home
	for i := range uint64(size) {
		if h := home.NewMeasured(s.Fleet, seed, seed<<32|i, 0); !h.Unfit {
			homes = append(homes, h)
		}
	}
	for now := time.Duration(0); int(now.Hours()) < len(lowest); now += 2 * time.Minute {
		var sum unit.Watts
		for i := range homes {
			h := &homes[i]
			h.Advance(history.Time(now))
			e := h.Equipment(s.Contract.Lease, s.Contract.Sustain)
			sum += min(max(e.Draw-max(e.Least, e.Lasting), 0), h.Rating)
		}
		if hour := now / time.Hour; now%time.Hour == 0 || sum < lowest[hour] {
			lowest[hour] = sum
		}
	}
	return lowest
}
