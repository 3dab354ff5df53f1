package ledger

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

func TestTrueTimeLiesBetweenTheHands(t *testing.T) {
	const guess = time.Second
	rapid.Check(t, func(t *rapid.T) {
		var (
			c       Clock
			now     time.Duration
			leader  uint64
			term    uint64 = 1
			fastest        = plan.DriftPPM - 1
			rates          = rapid.SliceOfN(rapid.IntRange(-fastest, fastest), 20, 20).Draw(t, "ppm")
		)
		read := func(process uint64, at time.Duration) Reading {
			return Reading{process, unit.Instant(time.Duration(process)*time.Hour + at + at/1_000_000*time.Duration(rates[process]))}
		}
		c.advance(Stamp{Term: term, Leader: read(leader, now)}, guess)
		for range 50 {
			gap := time.Duration(rapid.IntRange(0, 60_000).Draw(t, "gap")) * time.Millisecond
			now += gap
			if rapid.Bool().Draw(t, "failover") {
				term, leader = term+1, rapid.Uint64Range(0, 19).Draw(t, "leader")
			}
			heard := read(rapid.Uint64Range(0, 19).Draw(t, "heard"), now-time.Duration(rapid.IntRange(0, 999).Draw(t, "age"))*time.Millisecond)
			fast, slow := c.Fast, c.Slow
			c.advance(Stamp{Term: term, Leader: read(leader, now), Heard: []Reading{heard}}, guess)
			if age, known := c.Age(fast); known && age < gap || !known && age != guess || c.Slow.Sub(slow) > gap {
				t.Fatalf("in %v the fast clock moved %v and the slow clock %v", gap, c.Fast.Sub(fast), c.Slow.Sub(slow))
			}
		}
	})
}

var curves = rapid.Custom(func(t *rapid.T) plan.Curve {
	form := plan.Curve{Shape: plan.Line}
	if rapid.Bool().Draw(t, "step") {
		form = plan.Curve{Level: plan.Level(rapid.IntRange(0, int(plan.Deepest)).Draw(t, "level"))}
	}
	return form.WithWatts(unit.Watts(rapid.IntRange(0, 7000).Draw(t, "watts")))
})

func TestLeastAndMostHoldAtEveryFrequency(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := curves.Draw(t, "a"), curves.Draw(t, "b")
		for f := plan.Trigger + 1; f >= plan.Full-1; f-- {
			if least(a, b).At(f) > min(a.At(f), b.At(f)) || most(a, b).At(f) < max(a.At(f), b.At(f)) {
				t.Fatalf("at %v: least %v, most %v", f, least(a, b), most(a, b))
			}
		}
	})
}

func TestRoomKeepsASumUnderTheDroopLine(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var sum Sum
		var taken []plan.Curve
		limit := plan.Curve{Watts: 60_000, Shape: plan.Line}
		for _, c := range rapid.SliceOfN(curves, 0, 60).Draw(t, "curves") {
			c = c.WithWatts(min(c.Watts, sum.Room(c, contract.Droop, limit.Watts)))
			sum.add(c, +1)
			taken = append(taken, c)
		}
		for f := plan.Trigger; f >= plan.Full; f-- {
			var total unit.Watts
			for _, c := range taken {
				total += c.At(f)
			}
			if total > limit.At(f) {
				t.Fatalf("%d W at %v, over %d W", total, f, limit.At(f))
			}
		}
	})
}

func TestAClockThatWentBackBoundsNothing(t *testing.T) {
	var c Clock
	c.advance(Stamp{Term: 1, Leader: Reading{Clock: 1, At: 5000}}, time.Hour)
	before := c.Fast
	c.advance(Stamp{Term: 2, Leader: Reading{Clock: 1, At: 4000}}, time.Hour)
	if moved := c.Fast.Sub(before); moved != time.Hour {
		t.Errorf("the fast clock moved %v", moved)
	}
}
