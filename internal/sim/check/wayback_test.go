package check

import (
	"testing"

	"prearm/internal/sim/history"
)

// At the release a battery still gives the 1,000 W of an earlier dip. After 10 s it steps down to its own 500 W, for 10 s more.
func TestAWayBackThatStepsDownIsNotLessThanWasCommanded(t *testing.T) {
	line := history.Curve{Watts: 1000, Line: true}
	giving := func(from, to float64, watts int32) moment {
		return moment{span: span{after(from), after(to)}, active: from == 0, follows: line, carried: line, asked: watts, delivered: watts, able: 1000}
	}
	d := device{
		world: &world{}, life: &history.Life{}, until: after(60),
		activations: []activation{{span: span{0, after(5)}, recorded: after(5), powerLost: forever}},
		moments:     []moment{giving(0, 5, 1000), giving(5, 15, 1000), giving(15, 25, 500), giving(25, 60, 0)},
	}
	d.life.Rating = 1000
	var want trueNotes
	d.addWayBack(&want, &report{placement: placement{timed: true}})
	for joules, sound := range map[float64]bool{15_000: true, 14_400: false, 10_000: false, 0: false, 21_000: false} {
		if want.wayBackEnergy.has(joules) != sound {
			t.Errorf("a record of %g J is judged wrongly by %+v", joules, want.wayBackEnergy)
		}
	}
}

// A charger's response is released at 5 s, and its record plans a way back of 10 s. It is handed back at once.
func TestOnlyACarThatLeavesWithTheReleaseExcusesAWayBackThatNeverBegan(t *testing.T) {
	for name, c := range map[string]struct {
		leaves float64
		sound  bool
	}{"it leaves in that instant": {5, true}, "it left 50 ms before": {4.95, false}, "it leaves 50 ms after": {5.05, false}} {
		d := device{world: &world{}, life: &history.Life{Rating: 1000, Switched: true}, until: after(60)}
		d.activations = []activation{{span: span{0, after(5)}, recorded: after(5), powerLost: forever}}
		for edges := []float64{0, 4.95, 5, 5.05, 60}; len(edges) > 1; edges = edges[1:] {
			m := moment{span: span{after(edges[0]), after(edges[1])}}
			if m.active = edges[0] < 5; m.active {
				m.asked = 1000
			}
			if edges[0] < c.leaves {
				m.able, m.delivered = 1000, m.asked
			}
			d.moments = append(d.moments, m)
		}
		var want trueNotes
		if d.addWayBack(&want, &report{placement: placement{timed: true}}); want.wayBack.has(10) != c.sound {
			t.Errorf("if %s, the way back may be %+v", name, want.wayBack)
		}
	}
}
