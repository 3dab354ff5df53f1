package agent

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/agent/driver"
	"prearm/internal/sys/known"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// A stagedHeater has two elements behind one relay, each with its own thermostat.
type stagedHeater struct {
	*home
	wants atomic.Int64 // watts
	reads atomic.Int64
}

func (s *stagedHeater) Read(ctx context.Context) (driver.State, error) {
	state, err := s.home.Read(ctx)
	if state.Draw = 0; !state.Held {
		state.Draw = unit.Watts(s.wants.Load())
	}
	state.Celsius = new(60.0)
	s.reads.Add(1)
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
	if known.Bug(t, "H131", "was reported for") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		if reported, given := payAfterADrop(t, 200*ms); reported > given*102/100 {
			t.Errorf("%d was reported for %d", reported, given)
		}
	})
}
