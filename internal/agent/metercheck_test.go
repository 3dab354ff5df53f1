package agent

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

var meterChecks sync.Map

// checkOf returns the one that all of a test's homes share, as the devices of a site do.
func checkOf(t *testing.T) *meterCheck {
	check, known := meterChecks.LoadOrStore(t, &meterCheck{})
	if !known {
		t.Cleanup(func() { meterChecks.Delete(t) })
	}
	return check.(*meterCheck)
}

// A dongle passes on a utility meter's figure, which is new once in period, and was true delay before.
type dongle struct {
	period, delay time.Duration
	// coarse is the step in which it counts, if that is not a watt.
	coarse      unit.Watts
	load, shown atomic.Int64
	stuck       atomic.Bool
	battery     *plant
}

func (d *dongle) site() unit.Watts { return unit.Watts(d.load.Load()) + d.battery.draw() }

func (d *dongle) serve(t *testing.T, readers ...meterReader) {
	go func() {
		var past []unit.Watts
		for tick := time.Duration(0); t.Context().Err() == nil; tick += 100 * ms {
			past = append(past[max(len(past)-int(d.delay/(100*ms)), 0):], d.site())
			if tick%d.period == 0 && !d.stuck.Load() {
				d.shown.Store(int64(past[0] - past[0]%max(d.coarse, 1)))
			}
			select {
			case <-t.Context().Done():
			case <-time.After(100 * ms):
			}
		}
	}()
	go watchMeter(t.Context(), func() (unit.Watts, error) { return unit.Watts(d.shown.Load()), nil }, checkOf(t), readers...)
}

// want checks the site's true draw throughout some time.
func (d *dongle) want(t *testing.T, least, most unit.Watts, lasts time.Duration) {
	t.Helper()
	for at := time.Duration(0); at < lasts; at += 250 * ms {
		if time.Sleep(250 * ms); d.site() < least || d.site() > most {
			t.Fatalf("after %v the site draws %d W, want %d to %d", at, d.site(), least, most)
		}
	}
}

// selfConsuming has an export limit of 2 kW, and has covered a load of 400 W for a minute.
func selfConsuming(t *testing.T, d *dongle) *sharedHome {
	h, all, export := newSharedHome(t, 70), &household{}, &connection{limit: 2000}
	h.member, h.tap, d.battery = all.addMember(), export.addTap(rating), h.plant
	d.load.Store(400)
	d.serve(t, all, export)
	h.start().pass(time.Minute)
	h.wantDraw(-400, "at first")
	return h
}

// Promise 7. The meter sticks just as it has shown a change in the house (P3600).
func TestAMeterThatSticksIsNotBelieved(t *testing.T) {
	for _, change := range []unit.Watts{60, 600, 2500, -900} {
		inBubble(t, fmt.Sprint(change), func(t *testing.T) {
			d := &dongle{period: time.Second}
			h := selfConsuming(t, d)
			for d.load.Add(int64(change)); d.shown.Load() == 0; {
				h.pass(10 * ms)
			}
			d.stuck.Store(true)
			d.want(t, min(change, -coarsestMeter), 400+max(change, 0), 40*time.Second)
			d.want(t, 400+change, 400+change, 5*time.Minute)
			h.wantPage("GET", "/", "did not show the battery")
			d.stuck.Store(false)
			d.load.Store(1500)
			h.pass(10 * time.Second)
			d.want(t, 0, 0, time.Minute)
		})
	}
	inBubble(t, "under a schedule", func(t *testing.T) {
		d := &dongle{period: time.Second}
		h := selfConsuming(t, d)
		d.load.Store(3000)
		h.pass(time.Minute)
		d.stuck.Store(true)
		d.load.Store(0)
		h.wish(-rating, time.Hour)
		h.wish(0, time.Hour)
		h.pass(slowestMeter + siteReadingLife + 2*time.Second)
		h.wish(-rating, time.Hour)
		d.want(t, -2000, 0, time.Minute)
	})
}

// P3601.
func TestASlowMeterIsWaitedFor(t *testing.T) {
	for _, c := range []struct {
		period, delay time.Duration
		coarse        unit.Watts
	}{{10 * time.Second, 0, 1}, {10 * time.Second, 0, 100}, {5 * time.Second, 2 * time.Second, 1}, {time.Second, 8 * time.Second, 1}} {
		inBubble(t, fmt.Sprint(c), func(t *testing.T) {
			d := &dongle{period: c.period, delay: c.delay, coarse: c.coarse}
			h, near := selfConsuming(t, d), max(wishDeadband, c.coarse)
			for _, load := range []int64{1200, 1270, 300, -1500, 2500} {
				change := unit.Watts(load - d.load.Swap(load))
				d.want(t, min(change, 0)-near, max(change, 0)+near, 25*time.Second)
				d.want(t, -near, near, 61300*ms)
			}
			armed := h.status().Share
			h.grid(dip, time.Second)
			if d.want(t, -armed-near, -armed+near, 30*time.Second); h.status().Sharing.Source != FromSelfConsumption {
				t.Errorf("%+v", h.status().Sharing)
			}
		})
	}
}

// Promise 10. The battery charges as hard as the site's limit allows, and nothing has its baseline stand still (H3111).
func TestABatteryTakesUpNothingThatALoadSheds(t *testing.T) {
	for name, limits := range map[string]string{"unlent": "lend_percent=0", "lent, and blind to the dip": "reserve_percent=90"} {
		inBubble(t, name, func(t *testing.T) {
			imports := &connection{limit: 8000, solar: 7000, side: plan.High}
			s, h, load := site{connections: []*connection{imports}}, newSharedHome(t, 50), newHome(t)
			tank := setup{credential: enrolled, oneWay: true}
			tank.credential.Kind = checkin.WaterHeater
			load.tap, load.back = s.connect(tank)
			h.tap, h.back = s.connect(setup{credential: enrolled, oneWay: true})
			heater := func() unit.Watts {
				state, _ := leaving{load}.Read(t.Context())
				return state.Draw
			}
			house := newHouse(t, []func() unit.Watts{h.plant.draw, heater}, imports)
			house.load.Store(4000)
			load.startAs(checkin.WaterHeater, leaving{load}, 200*ms)
			h.start().request("POST", "/limits", limits)
			h.wish(rating, time.Hour)
			h.pass(time.Minute)
			before := house.draw()
			load.grid(dip, time.Second)
			for range 40 {
				if h.pass(time.Second); before < 7900 || house.draw() != before-share {
					t.Fatalf("the site drew %d W, and draws %d W with its heater shed", before, house.draw())
				}
			}
			load.grid(calm, 0)
			for range 600 {
				if h.pass(100 * ms); house.draw() > 8000 {
					t.Fatalf("afterwards it draws %d W", house.draw())
				}
			}
			house.load.Store(3000)
			h.pass(10 * time.Second)
			h.wantDraw(before-6000, "once the house draws less")
		})
	}
}
