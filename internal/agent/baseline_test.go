package agent

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/agent/driver"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A stagedHeater has two elements behind one relay, each with its own thermostat.
type stagedHeater struct {
	*home
	wants atomic.Int64 // watts
	reads atomic.Int64
	// answersIn is how long the answer to a read takes to come.
	answersIn time.Duration
}

func (s *stagedHeater) Read(ctx context.Context) (driver.State, error) {
	state, err := s.home.Read(ctx)
	if state.Draw = 0; !state.Held {
		state.Draw = unit.Watts(s.wants.Load())
	}
	state.Celsius = new(60.0)
	s.reads.Add(1)
	s.pass(s.answersIn)
	return state, err
}

// payAfterADrop drops a heater from 5 to 3 kW just after a reading, and plays a dip of 10 s some time later.
// It returns the energy reported, and the most that can have been delivered.
func payAfterADrop(t *testing.T, before time.Duration) (reported, given unit.Millijoules) {
	h := newHome(t)
	heater := &stagedHeater{home: h}
	heater.wants.Store(int64(rating))
	h.startAs(checkin.WaterHeater, heater, 200*ms)
	h.pass(10 * time.Second)
	for n := heater.reads.Load(); heater.reads.Load() == n; {
		h.pass(10 * ms)
	}
	heater.wants.Store(int64(share))
	h.pass(before)
	h.grid(dip, 10*time.Second)
	h.grid(calm, time.Minute)
	return h.now().reports[0].Energy, share.For(11 * time.Second)
}

// Promise 10.
func TestALoadThatDroppedSomePowerTwoSecondsBeforeADipIsPaidForTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if reported, given := payAfterADrop(t, 2*time.Second); reported < given*98/100 || reported > given*102/100 {
			t.Errorf("%d was reported for %d", reported, given)
		}
	})
}

// Promise 10.
func TestALoadThatDroppedSomePowerJustBeforeADipIsPaidForTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if reported, given := payAfterADrop(t, 200*ms); reported > given*102/100 {
			t.Errorf("%d was reported for %d", reported, given)
		}
	})
}

// Promises 1 and 10. The change comes just after a reading. A slow read is still on its way when the response is due,
// and the probe allows for a command that waits behind one read.
func TestALoadIsPaidForWhatItDrewAsTheDipBegan(t *testing.T) {
	for _, c := range []struct{ from, to unit.Watts }{{5000, 3000}, {3000, 5000}, {5000, 1000}, {5000, 0}, {5000, 5000}} {
		for _, answersIn := range []time.Duration{0, 40 * ms, 250 * ms} {
			for _, before := range []time.Duration{answersIn, 300 * ms, 900 * ms} {
				synctest.Test(t, func(t *testing.T) {
					h := newHome(t)
					heater := &stagedHeater{home: h, answersIn: answersIn}
					heater.wants.Store(int64(c.from))
					h.startAs(checkin.WaterHeater, heater, 200*ms)
					h.pass(10 * time.Second)
					for n := heater.reads.Load(); heater.reads.Load() == n; {
						h.pass(ms)
					}
					heater.wants.Store(int64(c.to))
					h.set(func(f *facts) { f.noUDP, f.noHTTPS = true, true }) // so that it keeps its plan
					h.pass(before)
					began := time.Now()
					h.grid(dip, time.Minute)
					if took := h.now().from.Sub(began); c.to > 0 && took > 150*ms+answersIn {
						t.Errorf("%+v, read in %v: the command took %v", c, answersIn, took)
					}
					h.set(func(f *facts) { f.noUDP = false })
					h.grid(calm, 2*time.Minute)
					r, given := h.now().reports[0], c.to.For(61*time.Second)
					if r.Baseline != c.to || r.Energy < given*98/100 || r.Energy > given*102/100 {
						t.Errorf("%+v, %v before, read in %v: %d was reported against %d W, for %d", c, before, answersIn, r.Energy, r.Baseline, given)
					}
				})
			}
		}
	}
}

// Promise 10. Under droop a load may be shed long after the crossing, so it is read often for all of that time.
func TestALoadIsReadOftenOnlyWhileFrequencyIsLow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHome(t)
		heater := &stagedHeater{home: h}
		heater.wants.Store(int64(rating))
		h.startAs(checkin.WaterHeater, heater, 200*ms)
		readsAt := func(f unit.Millihertz) int64 {
			h.grid(f, 10*time.Second)
			heater.reads.Store(0)
			h.pass(10 * time.Second)
			return heater.reads.Load()
		}
		if low, usual := readsAt(plan.Near-5), readsAt(calm); low < 190 || usual > 11 {
			t.Errorf("in 10 s it is read %d times near a dip, and %d times otherwise", low, usual)
		}
	})
}
