package agent

import (
	"testing"
	"testing/synctest"
	"time"

	"prearm/protocol/unit"
)

// A fine sensor skips values when it measures seldom. A coarse one goes through each in turn.
var (
	fineValues   = []unit.Millihertz{50_000, 50_001, 49_997, 50_003}
	coarseValues = []unit.Millihertz{50_000, 50_010}
)

// probedAsFast starts an agent whose sensor measured every 50 ms in its probe, and now says only what the test sets.
func probedAsFast(t *testing.T) *home {
	h := newHome(t)
	h.stands, h.sensorStuck = 100*ms, true
	h.start()
	h.pass(ms / 2) // so that no poll comes just as the value changes
	return h
}

// wander gives each of the values in turn for a time, forty in all.
func (h *home) wander(values []unit.Millihertz, each time.Duration) {
	for i := range 40 {
		h.grid(values[i%len(values)], each)
	}
}

func (h *home) wantNoTripByOneWildMeasurement(stands time.Duration) {
	h.t.Helper()
	h.grid(49_000, stands)
	h.grid(calm, stands)
	if n := h.now().commands; n > 0 {
		h.t.Errorf("with a measurement every %v, a wild one led to %d commands", stands, n)
	}
}

// Promises 1 and 2.
func TestASensorThatHasBecomeTooSlowTripsNothingAndIsNotOffered(t *testing.T) {
	for _, refresh := range []time.Duration{400 * ms, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			h := probedAsFast(t)
			h.wander(fineValues, refresh)
			h.wantNoTripByOneWildMeasurement(refresh)
			if s := h.status(); s.Offer > 0 {
				t.Errorf("with a measurement every %v: %+v", refresh, s)
			}
			if h.wander(fineValues, 50*ms); h.status().Offer == 0 {
				t.Errorf("once it is fast again: %+v", h.status())
			}
		})
	}
}

// Promise 1. Its value changes as seldom as a slow sensor's, and the dip is a step to one value.
func TestAFastSensorOnASteadyGridAnswersADipInTimeOrHasNoShare(t *testing.T) {
	for each := 100 * ms; each <= 1500*ms; each += 50 * ms {
		synctest.Test(t, func(t *testing.T) {
			h := probedAsFast(t)
			h.pass(10 * time.Second)
			h.wander(coarseValues, each)
			if s := h.status(); each >= 400*ms && s.Mode == Standby && h.now().last.Offer == 0 {
				h.wander(coarseValues, 50*ms) // which puts it back on offer
				h.pass(lease / 4)
			}
			h.grid(dip, 550*ms)
			h.wantDelivering(share, "550 ms into a dip, after a change every "+each.String()+",")
		})
	}
}

// Until the wild measurement ends, its readings are those of that fast sensor in a true dip.
func TestOneWildMeasurementTripsNothingThoughACoarseSensorHasSlowedALot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := probedAsFast(t)
		h.wander(coarseValues, time.Second)
		h.wantNoTripByOneWildMeasurement(time.Second)
	})
}
