package check

import (
	"prearm/internal/sim/history"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// toLine is a change to 100 kW of a line from a trigger down to 49.4 Hz.
func toLine(triggerHz float64) history.Change {
	return history.Change{Shares: []unit.Watts{100_000}, Products: []history.Product{{Trigger: triggerHz, Full: 49.4, Release: 49.8, Manner: "follow"}}}
}

// from497 returns a curve with the rules of such a line from 49.7 Hz.
func from497(c plan.Curve) plan.Curve {
	c.Rules, _ = plan.NewRules(49_700, 49_400, 49_800, plan.Follow)
	return c
}

// movedToLine has the first home take a line in the south, which alone sells it.
func movedToLine(s *story) {
	change := toLine(49.7)
	change.Shares = []unit.Watts{100_000, 100_000}
	change.Products = append([]history.Product{{Trigger: 49.8, Release: 49.85, Manner: "latch"}}, change.Products...)
	changedInCalm(s, 1, from497(plan.Curve{Watts: 1000, Shape: plan.Line}), change)
	s.run.Regions = append(s.run.Regions, history.Region{Name: "south"})
	for i := range s.calls {
		s.calls[i].Regions = append(s.calls[i].Regions, history.Capacity{Region: "south"})
	}
	s.run.Moves = []history.Move{{Device: uint64(s.homes[0].ID), After: 10, Region: 1}}
}

var productDoctorings = []doctoring{
	{"a home that has moved serves its new region's product", "", "", func(s *story, _ *home) {
		movedToLine(s)
	}},
	{"or does so before it has moved", "overshoot", "no product that it may serve", func(s *story, _ *home) {
		movedToLine(s)
		s.run.Moves[0].After = 20
	}},
	{"an operator's own product is filled", "", "", func(s *story, _ *home) {
		changedInCalm(s, 1, from497(plan.Curve{Watts: 1000, Shape: plan.Line}), toLine(49.7))
	}},
	{"its plans have another trigger than its definition", "overshoot", "no product that it may serve", func(s *story, _ *home) {
		changedInCalm(s, 1, from497(plan.Curve{Watts: 1000, Shape: plan.Line}), toLine(49.65))
	}},
	{"its steps crowd the top of its line", "overshoot", "49.7 Hz line plans in force", func(s *story, _ *home) {
		changedInCalm(s, 5, from497(plan.Curve{Watts: 1000, Level: 1}), toLine(49.7))
	}},
	{"a droop plan is granted under it", "overshoot", "droop plan", func(s *story, _ *home) {
		changedInCalm(s, 1, plan.Curve{Watts: 1000, Shape: plan.Line}, toLine(49.7))
	}},
}
