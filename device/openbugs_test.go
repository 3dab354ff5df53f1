package device

import (
	"testing"
	"time"

	"prearm/internal/sys/known"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Promise 10. Its meter measures once a second, and has no noise.
func TestACarWithASlowMeterIsPaidInFullThoughItIsCalledAsItResumes(t *testing.T) {
	if known.Bug(t, "H14", "and reports") {
		return
	}
	c := car{rig: armedLoad(10), ramp: time.Second, readEvery: SamplePeriod, measureEvery: time.Second, wants: 3000, free: time.Hour}
	c.drive(2*time.Second, plan.Nominal)
	c.drive(3*time.Second, 49_450)
	c.drive(1600*time.Millisecond, 49_810)
	c.drive(time.Minute, 49_450)
	c.drive(2*time.Second, plan.Nominal)
	if report := c.stored().Reports[0]; report.Energy.Joules() < 0.98*c.joules {
		t.Errorf("it delivered %.0f J, and reports %.0f J", c.joules, report.Energy.Joules())
	}
}

// Promise 10. The battery comes back in one step, but its probe did not see that. The home's demand falls a second later.
func TestAFallInDemandIsNoRampForABatteryWhoseProbeIsOld(t *testing.T) {
	if known.Bug(t, "H70", "and reports") {
		return
	}
	b := softBattery{perSecond: unit.Megawatt}.afterADip()
	b.wants = -3000 + 175
	b.drive(time.Second, plan.Nominal)
	b.wants += 1063
	b.drive(500*time.Millisecond, plan.Nominal)
	b.answersTruly(t, "in the second dip")
}

// Promise 10. Its boot count must be on disk before its first request.
func TestAHomeThatStartsOnAFailedDiskStillReports(t *testing.T) {
	if known.Bug(t, "H890", "has saved no report") {
		return
	}
	h := newServed(t)
	h.live(10*time.Second, plan.Nominal)
	h.diskDead = true
	h.bootFrom(h.disk)
	if h.dips(1); len(h.stored) == 0 {
		t.Error("a minute after its response, it has saved no report")
	}
}
