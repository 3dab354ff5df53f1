package battery_test

import (
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/warrant"
)

// drilled returns a home with 1 kW of one side and hours of energy, as a test begins that has dips of 10 and 16 minutes, 150 s apart.
func drilled(t *testing.T, side plan.Side, leastStore bool) *home {
	h := newHome(t, 6000, rating, rating)
	h.sides[side].wants = 1000
	h.run(time.Minute, plan.Nominal)
	test := warrant.Test{Start: unit.UTC(1e12).Add(70 * time.Second), Shards: []checkin.ShardID{0}, MostWatts: rating, LeastStore: leastStore}
	for i, seconds := range []time.Duration{0, 600, 600, 750, 750, 1710, 1710, 2610} {
		test.Signal.Points = append(test.Signal.Points, warrant.Point{At: seconds * time.Second, Frequency: [...]unit.Millihertz{49_500, 49_910}[i/2%2]})
	}
	h.sides[side].test = test.Sign(authority)
	h.run(10*time.Second, plan.Nominal)
	return h
}

func TestInADrillABatteryRestoresAndFadesAsFromItsLeastStore(t *testing.T) {
	for _, side := range []plan.Side{plan.Low, plan.High} {
		h, played := drilled(t, side, true), time.Duration(0)
		for _, c := range []struct {
			seconds          time.Duration
			gives, restoring unit.Watts
		}{{595, 1000, 0}, {745, 0, 100}, {1100, 1000, 0}, {1370, 1000, 0}, {1530, 500, 0}, {1705, 0, 0}, {2100, 0, 200}} {
			h.run(c.seconds*time.Second-played, plan.Nominal)
			played = c.seconds * time.Second
			net := c.gives - c.restoring
			h.want(played.String()+": the power", -side.Draw(h.draw), net-30, net+30)
			h.want(played.String()+": the restoring", h.manager.Equipment(side, rating, &h.in).Restoring, c.restoring-25, c.restoring+25)
			h.want(played.String()+": the share", h.share(side), 1000, 1000)
		}
	}
}

func TestARealDipThatEndsADrillIsAnsweredInFull(t *testing.T) {
	h := drilled(t, plan.Low, true)
	h.run(1700*time.Second, plan.Nominal)
	h.wantDraw("once it has faded", 0)
	h.run(time.Second, 49_500)
	h.wantDraw("a second into a real dip", -1000)
}

func TestAnotherTestIsPlayedFromTheTrueStore(t *testing.T) {
	h := drilled(t, plan.Low, false)
	h.run(1700*time.Second, plan.Nominal)
	h.wantDraw("at the end of the second dip", -1000)
}
