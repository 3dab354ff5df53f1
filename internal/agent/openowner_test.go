package agent

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/agent/driver"
	"prearm/internal/sys/known"
)

// Promise 7.
func TestAProbeAsksNothingOfABatteryThatIsNotLent(t *testing.T) {
	if known.Bug(t, "H3106", "though none of it is lent") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		h := newHome(t)
		_, _ = probe(t.Context(), h, h, enrolled.Applicant, Limits{LendPercent: new(0)}) // it may refuse
		if n := h.now().commands; n > 0 {
			t.Errorf("the battery got %d commands, though none of it is lent", n)
		}
	})
}

// Line 569.
func TestABatteryThatIsLeftToItsOwnerIsNotCommandedInADip(t *testing.T) {
	if known.Bug(t, "H3119", "in a dip it draws -") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		h := scheduledHome(t, 60, 2000)
		_ = h.plant.Release(t.Context())
		h.pass(2 * time.Minute)
		h.wantPage("GET", "/schedule", "left alone for 10 minutes")
		h.grid(dip, 2*time.Second)
		h.wantDraw(0, "in a dip")
	})
}

// A sunlit battery's inverter passes more from its panels than the battery's rating.
type sunlit struct{ mortal }

func (b sunlit) Read(ctx context.Context) (driver.State, error) {
	s, err := b.mortal.Read(ctx)
	s.SharesOutput = rating + 2000
	return s, err
}

// Line 565.
func TestSunshineDoesNotMakeABatteryChargeAgainstItsWish(t *testing.T) {
	if known.Bug(t, "H3115", "in the sun it draws 2000 W") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		h := newSharedHome(t, 60)
		h.startOn(sunlit{mortal{h.plant, h.home}}, 200*ms)
		h.pass(10 * time.Second)
		h.wish(0, time.Hour)
		h.pass(time.Minute)
		h.wantDraw(0, "in the sun")
	})
}

// Line 269.
func TestTheOwnerIsToldOfADiskThatHangs(t *testing.T) {
	if known.Bug(t, "R4011", "nothing names the disk") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		h, hung := armedHome(t), make(chan struct{})
		defer close(hung)
		h.set(func(f *facts) { f.diskHung = hung })
		h.pass(2 * lease)
		if notes := fmt.Sprint(h.status().Notes); !strings.Contains(notes, "disk") && !strings.Contains(notes, "saved") {
			t.Errorf("nothing names the disk in %s", notes)
		}
	})
}
