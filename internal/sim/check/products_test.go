package check

import (
	"prearm/internal/sim/history"
	"prearm/protocol/checkin"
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

// swapped has the north turn from static to droop, and the south the other way. So many homes in the south
// take a kilowatt of static while all of the north's 100 kW are still valid.
func swapped(homes int) func(*story, *home) {
	return func(s *story, _ *home) {
		static, droop := history.Product{Trigger: 49.8, Release: 49.85, Manner: "latch"}, history.Product{Trigger: 49.8, Full: 49.5, Release: 49.85, Manner: "follow"}
		changedInCalm(s, 0, kilowatt, history.Change{Shares: []unit.Watts{100_000, 100_000}, Products: []history.Product{droop, static}})
		s.run.Products = []history.Product{static, droop}
		s.run.Regions = append(s.run.Regions, history.Region{Name: "south", Devices: homes, Share: 100_000})
		for i := range s.calls {
			s.calls[i].Regions = append(s.calls[i].Regions, history.Capacity{Region: "south"})
		}
		for i := range homes {
			h := &home{Device: s.homes[0].Device, facts: map[string]fact{"able": able(-6, 2000)}}
			h.ID, h.Region = h.ID+100+checkin.DeviceID(i), 1
			h.facts["asks"], h.facts["grant"], h.facts["takes"] = sent(17.8, 1, 0), got(17.9, granting(1, 10, kilowatt, 120)), holds(18, 10, kilowatt)
			s.homes = append(s.homes, h)
		}
	}
}

// turnedLate has a change to droop, whose lease would end at 75 s, take some seconds to be confirmed.
func turnedLate(seconds float64) func(*story, *home) {
	return func(s *story, _ *home) {
		confirmedLate(s, seconds, 0)
		s.run.Changes[0].Droop = true
	}
}

var productDoctorings = []doctoring{
	{"an old product may be held for a lease after its end is confirmed", "overshoot", "at 75.400 s", turnedLate(0.4)},
	{"but the call is given only a second", "overshoot", "at 76.000 s", turnedLate(3)},
	{"two regions swap products, and the fleet holds 105% of one", "", "", swapped(5)},
	{"or 106%, though each region keeps to its share", "overshoot", "static plans in force in the fleet came to 106000 W", swapped(6)},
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
