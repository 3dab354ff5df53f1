package home

import (
	"fmt"
	"math"
	"testing"
	"time"

	"prearm/internal/sim/history"
	"prearm/internal/sim/scenario"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// measuredFleet draws homes at midnight. Each has weather of its own, so that they average over the year.
func measuredFleet(n int, mix scenario.Mix) []Home {
	homes := make([]Home, n)
	for i := range homes {
		homes[i] = NewMeasured(scenario.Fleet{Mix: mix, Start: "00:00"}, uint64(i), uint64(i), 0)
	}
	return homes
}

// meanByHour returns the mean of some quantity in each hour of a working day.
func meanByHour(homes []Home, of func(*Home) float64) (means [24]float64) {
	for i := range homes {
		for step := range 24 * 12 {
			homes[i].pass(5*time.Minute, time.Minute)
			means[step/12] += of(&homes[i]) / float64(12*len(homes))
		}
	}
	return means
}

// The wanted figures were worked out straight from the measurements, and not from the fitted ones.
func TestMeasuredHomesLiveAsRealOnesDo(t *testing.T) {
	near := func(what string, got, want, tolerance float64) {
		t.Logf("%s: %.3f, measured %.3f", what, got, want)
		if math.Abs(got-want) > tolerance {
			t.Errorf("%s is out by more than %v", what, tolerance)
		}
	}
	charging := meanByHour(measuredFleet(3000, scenario.Mix{EVCharger: 1}), func(h *Home) float64 { return float64(h.draw() / h.Rating) })
	// A third of the cars take 3.7 kW and the others 7.4 kW, so these lie between the figures for the two.
	near("cars charging at 17:00", charging[17], 0.12, 0.04)
	near("cars charging at 05:00", charging[5], 0.013, 0.012)

	heating := meanByHour(measuredFleet(2000, scenario.Mix{WaterHeater: 1}), func(h *Home) float64 { return float64(h.draw()) - standingLoss })
	near("watts of hot water from 06:00 to 09:00", (heating[6]+heating[7]+heating[8])/3, 700, 200)
	near("watts of hot water from 00:00 to 03:00", (heating[0]+heating[1]+heating[2])/3, 30, 60)

	// These are of the same battery, played through the houses' recorded year.
	able := meanByHour(measuredFleet(2000, scenario.Mix{Battery: 1}), func(h *Home) float64 {
		h.Unfit = false
		return float64(h.Able(20 * time.Minute))
	})
	for hour, watts := range map[int]float64{5: 271, 9: 2779, 13: 4022, 17: 2637, 19: 1649, 22: 789} {
		near(fmt.Sprintf("a battery's watts at %02d:00", hour), able[hour], watts, 400)
	}
}

func TestAFleetSharesItsWeather(t *testing.T) {
	atNoon := func(seed uint64) (sun unit.Watts) {
		s := scenario.Default()
		s.Seed, s.Fleet = seed, scenario.Fleet{Homes: scenario.Measured, Start: "12:00", Mix: scenario.Mix{Battery: 1}}
		for i := range uint64(300) {
			sun -= NewMeasured(s.Fleet, s.Seed, i, 0).appliance.(*solarBattery).load / 300
		}
		return sun
	}
	lowest, highest := atNoon(0), atNoon(0)
	for seed := range uint64(20) {
		lowest, highest = min(lowest, atNoon(seed)), max(highest, atNoon(seed))
	}
	if lowest > 0 || highest < 2000 {
		t.Errorf("at noon the fleet's surplus is %d to %d W a house: want dull days and bright ones", lowest, highest)
	}
}

func TestOnlyWhatPassesTheProbeOffers(t *testing.T) {
	var all, fit, slow, offering [3]float64
	for _, h := range measuredFleet(3000, scenario.Default().Fleet.Mix) {
		all[h.Kind]++
		if !h.Unfit {
			if fit[h.Kind]++; h.FullWithin > 0 {
				slow[h.Kind]++
			}
			if slowest := 3*h.Sensor.Lag + h.actuator.lag; h.Sensor.Lag == 0 || slowest > time.Second {
				t.Fatalf("a %v with %+v passed, and takes %v", h.Kind, h.Sensor, slowest)
			}
		}
		for h.at < history.Time(24*time.Hour) && h.offer() == 0 && h.Able(sustain) == 0 {
			h.pass(15*time.Minute, 5*time.Minute)
		}
		if h.at < history.Time(24*time.Hour) {
			offering[h.Kind]++
			if h.Unfit {
				t.Fatalf("a %v that failed the probe offers %d W", h.Kind, h.offer())
			}
		}
	}
	t.Logf("of %v batteries, heaters and cars, %v pass, %v of those as slow, and %v offer within a day", all, fit, slow, offering)
	if b := checkin.Battery; fit[b] < 0.5*all[b] || slow[b] < fit[b]/2 || slow[checkin.WaterHeater]+slow[checkin.EVCharger] > 0 {
		t.Error("want half of the batteries to pass, most of them as slow, and no load as that")
	}
	if cars := checkin.EVCharger; fit[cars] > 0.15*all[cars] || min(offering[0], offering[1], offering[2]) == 0 {
		t.Error("want few cars to pass, and some of each kind to offer")
	}
}
