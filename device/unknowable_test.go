package device

import (
	"testing"
	"time"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// No reading shows what these homes wanted, so each report must say what is in doubt (promise 10).

// Its meter measures once a second, and has no noise.
func TestACarWithASlowMeterThatIsCalledAsItResumesSaysThatItsBaselineIsUnsettled(t *testing.T) {
	c := car{rig: armedLoad(10), ramp: time.Second, readEvery: SamplePeriod, measureEvery: time.Second, wants: 3000, free: time.Hour}
	c.drive(2*time.Second, plan.Nominal)
	c.drive(3*time.Second, 49_450)
	c.drive(1600*time.Millisecond, 49_810)
	c.drive(time.Minute, 49_450)
	c.drive(2*time.Second, plan.Nominal)
	if r := c.stored().Reports[0]; !r.Notes.Unsettled || r.Energy.Joules() > 1.02*c.joules {
		t.Errorf("it delivered %.0f J, and reports %.0f J with %+v", c.joules, r.Energy.Joules(), r.Notes)
	}
}

// The battery comes back in one step, but its probe did not see that. The home's demand falls a second later.
func TestABatteryWhoseProbeIsOldSaysThatAFallInDemandMayBeARamp(t *testing.T) {
	b := softBattery{perSecond: unit.Megawatt}.afterADip()
	b.wants = -3000 + 175
	b.drive(time.Second, plan.Nominal)
	b.wants += 1063
	b.drive(500*time.Millisecond, plan.Nominal)
	b.drive(20*time.Second, 49_600)
	b.drive(2*time.Second, plan.Nominal)
	if r := b.stored().Reports[1]; !r.Notes.Unsettled || 0.98*r.Energy.Joules()-b.joules > r.Notes.Assumed.Joules() {
		t.Errorf("it delivered %.0f J, and reports %.0f J with %+v", b.joules, r.Energy.Joules(), r.Notes)
	}
}

// The home's demand falls after the meter's last measurement before the dip.
func TestABatteryWithASlowMeterSaysHowOldItsBaselineIs(t *testing.T) {
	underpaid := 0
	for wait := time.Duration(0); wait < time.Second; wait += 100 * time.Millisecond {
		for gap := time.Duration(0); gap < 2*time.Second; gap += 100 * time.Millisecond {
			b := softBattery{perSecond: unit.Megawatt, measureEvery: time.Second}.afterADip()
			b.Device.config.MeterLag, b.wants = time.Second, -2000
			b.drive(10*time.Second+wait, plan.Nominal)
			b.wants += 1063
			fell := b.now
			for b.drive(gap, plan.Nominal); b.Setpoint() == 0; {
				b.drive(SamplePeriod, 49_600)
			}
			unseen := b.now.Sub(fell)
			b.drive(20*time.Second, 49_600)
			b.drive(2*time.Second, plan.Nominal)
			if r := b.stored().Reports[1]; r.Energy.Joules() < 0.98*b.joules {
				if underpaid++; r.Notes.BaselineAge < unseen || r.Notes.BaselineAge > time.Second+SamplePeriod {
					t.Errorf("a fall %v before the command is unpaid, and the baseline is said to be %v old", unseen, r.Notes.BaselineAge)
				}
			}
		}
	}
	if underpaid == 0 {
		t.Error("no fall went unseen")
	}
}
