package agent

import (
	"testing"
	"time"

	"prearm/device"
	"prearm/internal/agent/driver"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

func TestTheOwnersLimits(t *testing.T) {
	const off, kWh = device.OffLimits, 1000 * driver.WattHour
	limits := Limits{ReservePercent: 20, MinCelsius: new(45.0), Departure: "07:30", NeedKWh: 14}
	battery := func(stored unit.Joules, draw unit.Watts) driver.State {
		return driver.State{Stored: stored + energy(rating, maxOverrunDelay), Capacity: 10 * kWh, Draw: draw}
	}
	for _, c := range []struct {
		name           string
		kind           checkin.Kind
		state          driver.State
		clock          string
		least, lasting unit.Watts
	}{
		{"a full battery", checkin.Battery, battery(9*kWh, 0), "", -5000, -5000},
		{"half a kWh over the reserve lasts 15 min at 2 kW", checkin.Battery, battery(2*kWh+kWh/2, 0), "", -5000, -2000},
		{"less what the house takes during the lease", checkin.Battery, battery(2*kWh+kWh/2, -3000), "", -5000, -1600},
		{"at the reserve even charging is left alone", checkin.Battery, battery(2*kWh, 2000), "", off, off},
		{"at the inverter's own reserve", checkin.Battery, driver.State{Stored: 5 * kWh, Floor: 5 * kWh, Capacity: 10 * kWh}, "", off, off},
		{"charging that the inverter could not pass on", checkin.Battery, driver.State{Draw: 4000, Stored: 5 * kWh, Capacity: 10 * kWh, MaxExport: new(unit.Watts(-3000))}, "", 3000, 3000},
		{"hot water", checkin.WaterHeater, driver.State{Draw: 3000, Celsius: new(55.0)}, "", 0, 0},
		{"warm water may stay off, but is not offered", checkin.WaterHeater, driver.State{Draw: 3000, Celsius: new(47.0)}, "", 0, off},
		{"cool water", checkin.WaterHeater, driver.State{Draw: 3000, Celsius: new(45.0)}, "", off, off},
		{"a thermometer that has failed", checkin.WaterHeater, driver.State{Draw: 3000}, "", off, off},
		{"a car with all night", checkin.EVCharger, driver.State{Draw: 7000}, "22:00", 0, 0},
		{"a car with 10 min to spare", checkin.EVCharger, driver.State{Draw: 7000}, "05:20", 0, off},
		{"a car with none", checkin.EVCharger, driver.State{Draw: 7000}, "05:30", off, off},
		{"a car that has what it needs", checkin.EVCharger, driver.State{Draw: 7000, Charged: 14 * kWh}, "07:25", 0, 0},
	} {
		wall, _ := time.Parse(departureLayout, c.clock)
		e, _ := limits.apply(c.state, limitInputs{kind: c.kind, rating: rating, baseline: c.state.Draw, lease: lease, sustain: 15 * time.Minute, wall: wall})
		if e.Least != c.least || e.Lasting != c.lasting {
			t.Errorf("%s: %+v, want %d and %d", c.name, e, c.least, c.lasting)
		}
	}
}

func TestTheOwnersLimitsAreWorkedOutForLongerSustainTimesToo(t *testing.T) {
	s := driver.State{Stored: 2000*driver.WattHour + energy(rating, maxOverrunDelay), Capacity: 10_000 * driver.WattHour}
	got := Limits{}.longer(s, limitInputs{kind: checkin.Battery, rating: rating, lease: lease, sustain: 30 * time.Second})
	if got != [...]unit.Watts{-5000, -3870, -2000, -500} {
		t.Errorf("2 kWh would last at %v W", got)
	}
}

func TestAnIdleLoadIsNotOfferedAtItsOldBaseline(t *testing.T) {
	e, why := Limits{}.apply(driver.State{Idle: true}, limitInputs{kind: checkin.EVCharger, rating: 7000, baseline: 7000})
	if e.Lasting != device.OffLimits || why == "" {
		t.Errorf("got %+v, %q", e, why)
	}
}

// Promise 7: the departure limit would take the car to have all that it needs.
func TestACarHasTakenNoMoreThanItsMeterOrItsPowerShows(t *testing.T) {
	const kWh = 1000 * driver.WattHour
	var in intake
	now := unit.Instant(0)
	for _, c := range []struct {
		name          string
		draw          unit.Watts
		metered, want unit.Joules
	}{
		{"as it is plugged in", 7000, 0, 0},
		{"when the meter's first value was far too low", 7000, 900 * kWh, 7 * kWh},
		{"an hour later", 7000, 907 * kWh, 14 * kWh},
		{"when it has stopped at some time in the hour", 0, 910 * kWh, 14 * kWh},
		{"in the next session", 7000, kWh, 0},
		{"when the meter shows less than the power", 7000, 6 * kWh, 6 * kWh},
	} {
		now = now.Add(time.Hour)
		if got := in.bound(now, driver.State{Draw: c.draw, Charged: c.metered}); got != c.want {
			t.Errorf("%s it has taken %d J, want %d", c.name, got, c.want)
		}
	}
}

// Promise 7. A charger that keeps its session while the car is away may give any status meanwhile, or none.
func TestACarThatHasNotBeenSeenToChargeIsCountedAfresh(t *testing.T) {
	for name, c := range map[string]struct {
		pause  time.Duration
		state  *driver.State // nil if it cannot be read
		afresh bool
	}{
		"a moment's pause":    {3 * time.Second, &driver.State{}, false},
		"a response":          {time.Minute, &driver.State{Held: true}, false},
		"a pause of its own":  {time.Minute, &driver.State{Draw: 8}, true},
		"a moment's silence":  {3 * time.Second, nil, false},
		"a charger that left": {time.Minute, nil, true},
	} {
		var in intake
		const taken = 7000 * driver.WattHour
		now := unit.Instant(0).Add(time.Hour)
		in.bound(0, driver.State{Draw: 7000})
		in.bound(now, driver.State{Draw: 7000, Charged: taken})
		for end := now.Add(c.pause); now < end; {
			if now = now.Add(time.Second); c.state == nil {
				in.noteUnseen(now)
				continue
			}
			c.state.Charged = taken
			in.bound(now, *c.state)
		}
		if got := in.bound(now, driver.State{Draw: 7000, Charged: taken}); (got == 0) != c.afresh {
			t.Errorf("after %s it has taken %d J", name, got)
		}
	}
}

// Promise 7.
func TestABatteryHasAReserveUnlessItsOwnerWantsNone(t *testing.T) {
	for owner, want := range map[string]int{"": 20, "owner: {}": 20, "owner: {reserve_percent: 35}": 35, "owner: {reserve_percent: 0}": 0} {
		if c, err := parseConfig([]byte(batteryFile + owner)); err != nil || c.Owner.ReservePercent != want {
			t.Errorf("with %q it is %d%%, %v", owner, c.Owner.ReservePercent, err)
		}
	}
	for _, blank := range []string{"owner:", "owner:\n  reserve_percent:"} {
		if c, err := parseConfig([]byte(batteryFile + blank)); err == nil && c.Owner.ReservePercent != 20 {
			t.Errorf("with %q it is %d%%", blank, c.Owner.ReservePercent)
		}
	}
}

// Promise 2.
func TestABatteryOffersNoMoreThanItsInverterIsSetToGive(t *testing.T) {
	for limit, want := range map[unit.Watts]unit.Watts{0: 0, 3680: -3680, 9000: -rating} {
		s := driver.State{Stored: 9000 * driver.WattHour, Capacity: 10_000 * driver.WattHour, MaxExport: &limit}
		e, why := Limits{}.apply(s, limitInputs{kind: checkin.Battery, rating: rating, lease: lease, sustain: 15 * time.Minute})
		if e.Least != want || e.Lasting != want || (why != "") != (limit < rating) {
			t.Errorf("limited to %d W: %+v, %q", limit, e, why)
		}
	}
}

// Promises 7 and 9. The car needs 20 kWh by 07:30, which takes nearly three hours.
func TestADepartureGoesByWhicheverClockBringsItSooner(t *testing.T) {
	zone := time.FixedZone("", 2*3600)
	early, late := time.Date(2030, 1, 9, 0, 30, 0, 0, zone), time.Date(2030, 1, 9, 5, 30, 0, 0, zone)
	for _, c := range []struct {
		box, cluster time.Time
		offers       bool
	}{{early, early, true}, {early, late, false}, {late, early, false}} {
		in := limitInputs{kind: checkin.EVCharger, rating: 7400, baseline: 7400, wall: c.box, cluster: unit.FromTime(c.cluster)}
		if e, _ := (Limits{Departure: "07:30", NeedKWh: 20}).apply(driver.State{Draw: 7400}, in); (e.Least == 0) != c.offers {
			t.Errorf("at %v by the box, and %v by the cluster: %+v", c.box, c.cluster, e)
		}
	}
}
