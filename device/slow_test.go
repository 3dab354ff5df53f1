package device

import (
	"math"
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A lateBattery obeys each command after a lag, and is read 20 times a second. It stays on its baseline for as long as it is commanded.
type lateBattery struct {
	*rig
	onTheirWay      []unit.Watts
	wants, baseline unit.Watts
	gave            float64 // joules
}

func newLateBattery(lag time.Duration) *lateBattery {
	b := &lateBattery{rig: newRig(1), onTheirWay: make([]unit.Watts, lag/SamplePeriod), wants: -500, baseline: -500}
	b.config.Actuation, b.config.FullWithin = 2*lag, 2*lag+400*time.Millisecond
	b.boot()
	b.run(time.Second, plan.Nominal)
	b.answer(checkin.Reply{Plan: plan.Plan{Version: 1, Curve: plan.Curve{Watts: 1500, Shape: plan.Line}, Lease: time.Minute, Sustain: time.Minute}})
	return b
}

func (b *lateBattery) follow(d time.Duration, f unit.Millihertz) {
	for range d / SamplePeriod {
		b.now = b.now.Add(SamplePeriod)
		b.Sample(b.now, f)
		b.serve()
		gives := b.onTheirWay[0]
		if b.onTheirWay = append(b.onTheirWay[1:], b.Setpoint()); gives == 0 {
			b.baseline = b.wants
		}
		b.gave += float64(gives) * SamplePeriod.Seconds()
		b.Observe(b.now, Equipment{Draw: b.baseline - gives, Least: -3000, Lasting: -3000})
	}
}

func (b *lateBattery) expectTrueReport(t *testing.T) {
	t.Helper()
	b.follow(3*time.Second, 49_830)
	b.follow(2*time.Second, plan.Nominal)
	var got float64
	for _, report := range b.stored().Reports {
		got += report.Energy.Joules()
	}
	if math.Abs(got-b.gave) > 10 {
		t.Errorf("it gave %.0f J, and reports %.0f J", b.gave, got)
	}
}

// L3559. A kettle goes on in a long dip. Frequency then hovers at the foot of the line, so the battery is handed back, and soon needed again.
func TestASlowBatteryIsNotPaidForItsHomesKettle(t *testing.T) {
	for rest := 500 * time.Millisecond; rest < 1500*time.Millisecond; rest += SamplePeriod {
		b := newLateBattery(400 * time.Millisecond)
		b.follow(5*time.Second, 49_500)
		b.wants -= 1000
		b.follow(4*time.Second, 49_790)
		b.follow(rest, 49_830)
		b.follow(5*time.Second, 49_790)
		b.expectTrueReport(t)
	}
}

// Frequency climbs the line so fast that the battery is further behind than the commands that are kept.
func TestASlowBatteryIsPaidUntilItHasObeyedEveryCommand(t *testing.T) {
	b := newLateBattery(time.Second)
	b.follow(5*time.Second, 49_500)
	for f := unit.Millihertz(49_500); f < 49_830; f += 10 {
		b.follow(SamplePeriod, f)
	}
	b.expectTrueReport(t)
}
