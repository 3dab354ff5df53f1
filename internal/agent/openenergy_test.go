package agent

import (
	"testing"
	"testing/synctest"
	"time"

	"prearm/device"
	"prearm/internal/sys/known"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
)

// Promise 10. The car leaves at many moments between two readings.
func TestALoadThatLeavesIsPaidWithinTwoPercent(t *testing.T) {
	if known.Bug(t, "K16", "and is paid for") {
		return
	}
	for stays := 2010 * ms; stays < 2300*ms; stays += 50 * ms {
		synctest.Test(t, func(t *testing.T) {
			h := newHome(t)
			h.startAs(checkin.EVCharger, leaving{h}, 200*ms)
			h.pass(10 * time.Second)
			h.grid(dip, stays)
			given := share.For(time.Since(h.now().from) - h.now().lag)
			h.set(func(f *facts) { f.vacant = true })
			h.pass(5 * time.Second)
			h.grid(calm, time.Minute)
			if paid := h.now().reports[0].Energy; paid > given*102/100 {
				t.Errorf("it gave %.0f J, and is paid for %.0f", given.Joules(), paid.Joules())
			}
		})
	}
}

// Promise 10. The battery gives 800 W, and loses power at many moments between two writes.
func TestAPowerCutLosesLittleOfATally(t *testing.T) {
	if known.Bug(t, "K3010", "the disk has only") {
		return
	}
	for gives := 60 * time.Second; gives < 90*time.Second; gives += 7 * time.Second {
		synctest.Test(t, func(t *testing.T) {
			h := regulatingHome(t, true)
			h.grid(49_920, gives)
			h.kill()
			var state device.State
			if err := state.Decode(h.now().disk); err != nil {
				t.Fatal(err)
			}
			var kept time.Duration
			for _, tally := range state.Tallies.List {
				kept += plan.Quarter * time.Duration(tally.Up) / 800
			}
			if kept < gives-5*time.Second {
				t.Errorf("the disk has only %v of %v", kept, gives)
			}
		})
	}
}
