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

var productDoctorings = []doctoring{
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
