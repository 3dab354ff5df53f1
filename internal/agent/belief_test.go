package agent

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/agent/driver"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// A glitchy battery has its next few readings spoiled.
type glitchy struct {
	*home
	spoil func(*driver.State)
	left  atomic.Int64
}

func (g *glitchy) Read(ctx context.Context) (driver.State, error) {
	s, err := g.home.Read(ctx)
	if g.left.Add(-1) >= 0 {
		g.spoil(&s)
	}
	return s, err
}

// Promises 1 and 10.
func TestAWildReadingNeitherEndsAResponseNorChangesItsPay(t *testing.T) {
	for name, c := range map[string]struct {
		spoil    func(*driver.State)
		readings int64
	}{
		"no charge":               {func(s *driver.State) { s.Stored = 0 }, 1},
		"no charge, for seconds":  {func(s *driver.State) { s.Stored = 0 }, 40},
		"little charge":           {func(s *driver.State) { s.Stored /= 10 }, 1},
		"no capacity":             {func(s *driver.State) { s.Capacity = 0 }, 5},
		"ten times the capacity":  {func(s *driver.State) { s.Capacity *= 10 }, 1},
		"a full floor":            {func(s *driver.State) { s.Floor = s.Capacity }, 1},
		"a limit of nothing":      {func(s *driver.State) { s.MaxExport = new(unit.Watts) }, 1},
		"no power":                {func(s *driver.State) { s.Draw = 0 }, 1},
		"the most of 16 bits":     {func(s *driver.State) { s.Draw = -65_535 }, 5},
		"no command":              {func(s *driver.State) { s.Held, s.RevertIn = false, 0 }, 1},
		"a command with no timer": {func(s *driver.State) { s.RevertIn = 0 }, 1},
		"nothing at all":          {func(s *driver.State) { *s = driver.State{} }, 1},
	} {
		inBubble(t, name, func(t *testing.T) {
			h := newHome(t)
			battery := &glitchy{home: h, spoil: c.spoil}
			h.startOn(battery, 200*ms)
			h.pass(10 * time.Second)
			h.grid(dip, 3*time.Second)
			battery.left.Store(c.readings)
			for range 170 {
				if h.pass(100 * ms); h.now().delivering() != share {
					t.Fatalf("the response has ended: %+v", h.status())
				}
			}
			h.grid(calm, time.Minute)
			h.wantPaidFor(21 * time.Second)
		})
	}
}

// Promises 1, 7 and 10. An inverter may repeat a wild value until it next measures.
func TestAResponseGoesOnOnceAWildReadingHasPassed(t *testing.T) {
	for name, spoil := range map[string]func(*driver.State){
		"little charge":      func(s *driver.State) { s.Stored /= 10 },
		"a full floor":       func(s *driver.State) { s.Floor = s.Capacity },
		"a limit of nothing": func(s *driver.State) { s.MaxExport = new(unit.Watts) },
		"a low limit":        func(s *driver.State) { s.MaxExport = new(share / 2) },
		"a tiny capacity":    func(s *driver.State) { s.Capacity, s.Stored = s.Capacity/10_000, s.Stored/10_000 },
	} {
		for _, readings := range []int64{2, 3, 8} {
			inBubble(t, fmt.Sprint(name, ", ", readings), func(t *testing.T) {
				h := newHome(t)
				battery := &glitchy{home: h, spoil: spoil}
				h.startOn(battery, 200*ms)
				h.pass(10 * time.Second)
				h.grid(dip, 3*time.Second)
				given := 4 * time.Second // with the second in which the release is read
				for battery.left.Store(readings); battery.left.Load() > -10; h.pass(10 * ms) {
					given += 10 * ms * time.Duration(h.now().delivering()) / time.Duration(share)
				}
				for range 200 {
					if h.pass(100 * ms); h.now().delivering() != share {
						t.Fatalf("the response has ended: %+v", h.status())
					}
				}
				h.grid(calm, time.Minute)
				h.wantPaidFor(given + 20*time.Second)
			})
		}
	}
}

// Promise 7. Nothing tells this from a gauge that has been recalibrated.
func TestALeapThatLastsStopsAResponseAtOnceAndThenEndsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHome(t)
		battery := &glitchy{home: h, spoil: func(s *driver.State) { s.Stored /= 10 }}
		h.startOn(battery, 200*ms)
		h.pass(10 * time.Second)
		h.grid(dip, 3*time.Second)
		battery.left.Store(1 << 20)
		h.pass(time.Second)
		h.wantDelivering(0, "a second after the leap")
		h.pass(11 * time.Second)
		if notes := strings.Join(h.status().Notes, "; "); h.now().last.Holding.Watts != 0 || !strings.Contains(notes, "which is in doubt so soon after") {
			t.Errorf("it still holds %v, and says %q", h.now().last.Holding, notes)
		}
		battery.left.Store(0)
		h.pass(5 * time.Second)
		h.wantDelivering(0, "once its response has ended")
	})
}

// Promises 5 and 10.
func TestAWildReadingJustBeforeADipIsNoBaseline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHome(t)
		battery := &glitchy{home: h, spoil: func(s *driver.State) { s.Draw = 6553 }}
		h.startOn(battery, 200*ms)
		h.pass(10 * time.Second)
		for battery.left.Store(1); battery.left.Load() > 0; {
			h.pass(10 * ms)
		}
		h.grid(dip, time.Second)
		h.wantDelivering(share, "after a wild reading")
	})
}

// A tank is a heater of the home's share, with a thermometer.
type tank struct {
	*home
	tenths atomic.Int64
}

func (k *tank) Read(ctx context.Context) (driver.State, error) {
	s, err := leaving{k.home}.Read(ctx)
	s.Celsius = new(float64(k.tenths.Load()) / 10)
	return s, err
}

// Promise 7.
func TestAColdTankWhoseThermometerFailsIsNotShed(t *testing.T) {
	for _, failed := range []int64{850, 1279} {
		synctest.Test(t, func(t *testing.T) {
			h := newHome(t)
			h.limits = Limits{MinCelsius: new(45.0)}
			heater := &tank{home: h}
			heater.tenths.Store(400)
			h.startAs(checkin.WaterHeater, heater, 200*ms)
			h.pass(10 * time.Second)
			heater.tenths.Store(failed)
			h.pass(time.Hour)
			if h.grid(dip, 2*time.Second); h.now().commands > 0 || h.now().last.Status.Reason != checkin.EquipmentFault {
				t.Errorf("it was commanded %d times, and tells the cluster %+v", h.now().commands, h.now().last.Status)
			}
			h.wantNote("the thermometer reads")
		})
	}
}

// Promise 1.
func TestAWildReadingOfTheSitesMeterEndsNoResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, site := newHome(t), &connection{limit: 4000}
		h.tap = site.addTap(rating)
		var wild atomic.Bool
		go watchMeter(t.Context(), func() (unit.Watts, error) {
			if wild.Swap(false) {
				return -30_000, nil
			}
			return -h.now().delivering(), nil
		}, checkOf(t), site)
		h.start()
		h.pass(10 * time.Second)
		h.grid(dip, 5*time.Second)
		wild.Store(true)
		h.pass(10 * time.Second)
		h.wantDelivering(share, "after a wild reading")
	})
}

// Promise 2.
func TestPanelsLeaveABatteryOnlyTheRestOfItsInverter(t *testing.T) {
	s := driver.State{Stored: 8000 * driver.WattHour, Capacity: 10_000 * driver.WattHour, SharesOutput: 4500}
	if e, why := (Limits{}).apply(s, limitInputs{kind: checkin.Battery, rating: rating}); e.Least != -500 || !strings.Contains(why, "solar panels") {
		t.Errorf("it may draw %d W: %s", e.Least, why)
	}
}

func TestWhatDevicesCannotShareIsRefusedWithTheFile(t *testing.T) {
	charger := func(listen, identity string) string {
		return fmt.Sprintf("ev_charger: {listen: %q, identity: %s, password: p}", listen, identity)
	}
	for _, c := range [][3]string{
		{charger(":8887", "a"), charger("0.0.0.0:8887", "b"), ""},
		{charger(":8887", "a"), charger(":8888", "a"), ""},
		{charger(":8887", "a"), charger(":8887", "a"), "its own identity"},
		{charger(":8887", "a"), charger("127.0.0.1:8887", "b"), "the same listen"},
		{charger(":8887", "a"), charger(":4980", "b"), "also the page's"},
		{`battery: {url: "tcp://a:502"}`, `battery: {url: "tcp://a:502", unit: 2}`, ""},
		{`battery: {url: "tcp://a:502"}`, `battery: {url: "tcp://A:502", unit: 1}`, "the inverter of one"},
		{`battery: {url: "rtu:///dev/x"}`, `battery: {url: "rtu:///dev/x", unit: 2, baud: 19200}`, ""},
		{`battery: {url: "rtu:///dev/x"}`, `battery: {url: "rtu:///dev/x", unit: 2, baud: 9600}`, "two speeds"},
		{`battery: {url: "rtu:///dev/hz"}`, `battery: {url: "tcp://a:502"}`, "frequency.lines has the serial port"},
		{`water_heater: {url: "http://r"}`, `water_heater: {url: "http://r", switch: 1}`, ""},
		{`water_heater: {url: "http://r"}`, `water_heater: {url: "http://r"}`, "the relay of one"},
	} {
		path := folder(t.TempDir()).path("agent.yaml")
		put(t, path, fmt.Sprintf("state: s\nfrequency: {lines: {path: /dev/hz}}\ndevices:\n- {credential: one.json, %s}\n- {credential: two.json, %s}\n", c[0], c[1]))
		if _, err := LoadConfig(path); (err == nil) != (c[2] == "") || !strings.Contains(fmt.Sprint(err), c[2]) {
			t.Errorf("%s beside %s: got %v, want %q", c[1], c[0], err, c[2])
		}
	}
}
