package agent

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/agent/driver"
	"prearm/internal/sys/known"
	"prearm/protocol/admission"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

func TestNoMoreChargingIsProvedThanWasTried(t *testing.T) {
	if known.Bug(t, "R5700", "and nothing bounds its FCR-N") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		h := newSharedHome(t, 60)
		c := Config{Import: &ImportConfig{Limit: new(unit.Watts(11_000)), Load: new(unit.Watts(10_400))}}
		battery := &quirky{plant: h.plant, takes: 700}
		f, err := probe(t.Context(), h, c.withinOtherLimit(t.Context(), battery, battery, plan.Low, nil), enrolled.Applicant, Limits{})
		if err != nil {
			t.Fatal(err)
		}
		if u := f.unproved(); u.line == "" && u.takes == nil {
			t.Errorf("it was seen to take %d W, and nothing bounds its FCR-N", battery.most)
		}
	})
}

// A spent plant takes any command, and never discharges.
type spent struct{ *plant }

func (p spent) Read(ctx context.Context) (driver.State, error) {
	s, err := p.plant.Read(ctx)
	s.Draw = max(s.Draw, 0)
	return s, err
}

func TestSmallCommandsExcuseNoFailureOfLargeOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newSharedHome(t, 60)
		h.startOn(spent{h.plant}, 200*ms)
		h.pass(10 * time.Second)
		h.wish(-200, time.Hour)
		h.pass(30 * time.Second)
		for range 6 {
			for _, wish := range []unit.Watts{-4000, -200} {
				h.wish(wish, 10*time.Second)
				h.pass(2 * time.Second)
			}
		}
		if h.pass(2 * time.Minute); h.status().Offer != 0 {
			t.Errorf("it never gave a watt, and once its schedule has ended it offers %d W", h.status().Offer)
		}
	})
}

func TestASmallResponseProvesNoLargerOnesSpeed(t *testing.T) {
	if known.Bug(t, "R5702", "the cluster is told") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		const ramp = 1000
		h := newSharedHome(t, 60)
		f, err := probe(t.Context(), h, &quirky{plant: h.plant, natural: -3600, ramp: ramp}, enrolled.Applicant, Limits{})
		if needs := time.Duration(rating.Percent(fullPercent)) * time.Second / ramp; err == nil && len(f.Refusals) == 0 && f.full() < needs {
			t.Errorf("it needs %v for its rating, where %v is allowed, and the cluster is told %v", needs, admission.Slowest, f.full())
		}
	})
}
