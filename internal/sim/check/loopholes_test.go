package check

import (
	"testing"
	"time"

	"prearm/internal/sim/history"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// The forgeries in this file were made by a reviewer, and once passed as true.

// overOnLoan takes north 20 kW over its share, and has every answer publish the given loan.
func overOnLoan(s *story, borrowed, lent unit.Watts) {
	s.run.Regions = append(s.run.Regions, history.Region{Name: "south", Share: 50_000})
	raise(s, 20, plan.Curve{Watts: 2000})
	for i := range s.calls {
		s.calls[i].Regions[0].Borrowed = borrowed
		s.calls[i].Regions = append(s.calls[i].Regions, history.Capacity{Region: "south", Lent: lent})
	}
}

// relearns has north publish its whole cover, and south lend nothing, from 10 s on.
func relearns(s *story) {
	for _, call := range s.calls[10:] {
		call.Regions[0].Borrowed = 25_000
		call.Regions[1].Lent = 0
	}
}

// givesNoFigure has both regions call their loans unknown, from 10 s on.
func givesNoFigure(s *story) {
	for _, call := range s.calls[10:] {
		for i := range call.Regions {
			said := &call.Regions[i]
			said.Borrowed, said.Lent, said.LoansUnknown = 0, 0, true
		}
	}
}

var falseBooks = []doctoring{
	{"the event starts late, so that every report is a stray", "settlement", "stated as only 13.750 s", func(s *story, _ *home) {
		event := &s.books.Events[0]
		event.Start = utc(13.75)
		s.books.Unmatched = s.disks[0]
		for i, row := range event.Rows {
			event.Rows[i] = history.Row{Device: row.Device}
		}
	}},
	{"the event ends early", "settlement", "to 18.000 s", func(s *story, _ *home) { s.books.Events[0].End = utc(18) }},
	{"the event ends late, and a liar is paid for that", "settlement", "longer than its event", func(s *story, h *home) {
		lie(s, h)
		s.books.Events[0].Response = nil
		s.books.Events[0].End = utc(40)
		s.books.Events[0].Rows[0].Energy = 60_000_000
	}},
	{"the event never ends", "settlement", "longer than its event", func(s *story, _ *home) { s.books.Events[0].End = 0 }},
	{"an event that ends with the run has no statement", "settlement", "0 statements", func(s *story, _ *home) {
		s.run.Duration = 22 * time.Second
		s.books.Events = nil
		s.books.Unmatched = s.disks[0]
	}},
	{"a liar has no record", "contained", "has 0 records", func(s *story, h *home) {
		lie(s, h)
		s.books.Events[0].Rows = s.books.Events[0].Rows[1:]
	}},
	{"with no liars, the score is 5% high", "energy", "scored on 105000 W", func(s *story, _ *home) {
		s.forgeScore = func(r *history.Response) { r.Watts[300] = 105_000 }
	}},
	{"or half a second early", "energy", "at 10.800 s the fleet is scored", func(s *story, _ *home) {
		s.forgeScore = func(r *history.Response) { r.From -= 500 }
	}},
	{"or stops in mid-event", "energy", "scored only from", func(s *story, _ *home) {
		s.forgeScore = func(r *history.Response) { r.Watts = r.Watts[:300] }
	}},
	{"a checkpoint is never sent", "saved", "went on answering it", func(s *story, h *home) {
		cutShort(h)
		h.forget(19.01, 80)
		for i := range 4 {
			at, number := 30+float64(i), checkin.Number(3+i)
			h.facts[string(rune('a'+i))] = sent(at, number, 10)
			h.facts[string(rune('A'+i))] = got(at+0.1, checkin.Reply{Number: number, Recorded: 10})
		}
		s.books.Events[0].Rows[0] = history.Row{Device: 1}
	}},
}

var falseResponses = []doctoring{
	{"a device says that it reached its step while its lease was valid", "lease", "above its own threshold", func(_ *story, h *home) {
		onStep(h, 11.65, 11.85)
		h.move("responds", 11.2)
	}},
	{"a line is answered in full at two thirds of its depth", "lease", "its line asks for at most", func(s *story, h *home) {
		droop(s)
		h.facts["more"] = power(14, 1000)
	}},
	{"a liar lets the others' plans lapse", "contained", "planned for 0 W", func(s *story, h *home) {
		lie(s, h)
		for _, other := range s.homes[1:] {
			reply := granting(3, 20, kilowatt, 30)
			reply.Saved, reply.Recorded = 1, 10
			other.facts["fresh grant"] = got(19.45, reply)
		}
		for _, call := range s.calls[49:] {
			call.Regions[0].Armed = 0
		}
	}},
	{"a loan has no lender", "overshoot", "in north", func(s *story, _ *home) { overOnLoan(s, 20_000, 0) }},
	{"a region that relearns keeps its loan", "", "", func(s *story, _ *home) { overOnLoan(s, 20_000, 20_000); relearns(s) }},
	{"but gains none", "overshoot", "in north", func(s *story, _ *home) { overOnLoan(s, 5000, 5000); relearns(s) }},
	{"a region that gives no figure keeps its loan", "", "", func(s *story, _ *home) { overOnLoan(s, 20_000, 20_000); givesNoFigure(s) }},
	{"and gains none by it", "overshoot", "in north", func(s *story, _ *home) { overOnLoan(s, 5000, 5000); givesNoFigure(s) }},
}

// sagsInAFault has a liar, a fault of one node from 30 s to 60 s, and too little reported at a time.
func sagsInAFault(s *story, do string, sags float64) {
	lie(s, s.homes[0])
	s.run.Faults = []history.Fault{{Do: do, Nodes: []int{1}, From: at(30), Until: at(60)}}
	s.answer(sags, sags+0.1, 90_000)
}

// keptWaiting has so many honest homes ask at 30 s, and get their replies at 34 s.
func keptWaiting(s *story, homes int) {
	for _, h := range s.homes[1 : 1+homes] {
		h.facts["asks"], h.facts["answered"] = sent(30, 5, 20), got(34, checkin.Reply{Number: 5, Recorded: 20})
	}
}

// armedTogether has a liar's neighbours, whose leases ended at 45 s, all acknowledge new plans at 50.2 s. A loss of power
// excuses the region until then. They get their replies at the given time.
func armedTogether(s *story, liar *home, answered float64) {
	lie(s, liar)
	s.run.Faults = []history.Fault{{Do: "reboot_devices", From: at(-69.85), Until: at(-69)}}
	for _, h := range s.homes[1:] {
		short := granting(3, 20, kilowatt, 25.74)
		short.Saved, short.Recorded = 1, 10
		h.facts["fresh grant"] = got(19.45, short)
		h.facts["asks"], h.facts["grant"], h.facts["takes"] = sent(50, 5, 20), got(50.1, granting(5, 30, kilowatt, 120)), holds(50.101, 30, kilowatt)
		h.facts["acks"], h.facts["answered"] = sent(50.2, 6, 30), got(answered, checkin.Reply{Number: 6, Recorded: 30})
	}
	for _, call := range s.calls[45:51] {
		call.Regions[0].Armed = 0
	}
}

var excuses = []doctoring{
	{"acknowledgements that are on their way need not be reported", "", "", func(s *story, h *home) {
		armedTogether(s, h, 50.4)
		s.answer(50.3, 50.5, 0)
	}},
	{"but must be once they are answered", "contained", "90000 W were reported", func(s *story, h *home) {
		armedTogether(s, h, 50.4)
		s.answer(50.41, 50.5, 90_000)
	}},
	{"or after 1.5 s with no answer", "contained", "90000 W were reported", func(s *story, h *home) {
		armedTogether(s, h, 55)
		s.answer(51.71, 51.8, 90_000)
	}},
	{"a renewal that is on its way excuses nothing", "contained", "90000 W were reported", func(s *story, h *home) {
		armedTogether(s, h, 50.4)
		for _, h := range s.homes[1:] {
			h.rearm(kilowatt)
		}
		s.answer(50.3, 50.5, 90_000)
	}},
	{"a raise of a watt excuses only that watt", "contained", "90000 W were reported", func(s *story, h *home) {
		armedTogether(s, h, 50.4)
		less := kilowatt
		less.Watts--
		for _, h := range s.homes[1:] {
			h.rearm(less)
		}
		s.answer(50.3, 50.5, 90_000)
	}},
	{"one home's acknowledgement excuses no other's", "contained", "90000 W were reported", func(s *story, h *home) {
		armedTogether(s, h, 50.25)
		s.homes[1].move("answered", 50.4)
		s.answer(50.3, 50.5, 90_000)
	}},
	{"a long call's excuse is not that of a call within it", "contained", "90000 W were reported", func(s *story, h *home) {
		armedTogether(s, h, 50.4)
		s.answer(50.3, 50.9, 0)
		s.answer(50.5, 50.6, 90_000)
	}},
	{"a raise may not be reported before its acknowledgement is sent", "capacity contained", "reported 90000 W", func(s *story, h *home) {
		armedTogether(s, h, 50.4)
		s.answer(50.12, 50.18, 90_000)
	}},
	{"a fault that slowed nothing hides no liar", "contained", "90000 W were reported", func(s *story, _ *home) { sagsInAFault(s, "kill", 40.5) }},
	{"nor do two homes' lost packets", "contained", "90000 W were reported", func(s *story, _ *home) {
		sagsInAFault(s, "isolate", 40.5)
		keptWaiting(s, 2)
	}},
	{"one that kept three homes waiting may", "", "", func(s *story, _ *home) { sagsInAFault(s, "isolate", 40.5); keptWaiting(s, 3) }},
	{"but not 8 s later", "contained", "90000 W were reported", func(s *story, _ *home) { sagsInAFault(s, "isolate", 42.5); keptWaiting(s, 3) }},
	{"unless a node restarted", "", "", func(s *story, _ *home) { sagsInAFault(s, "kill", 42.5); keptWaiting(s, 3) }},
	{"a fault that kept the operator waiting may too", "", "", func(s *story, _ *home) {
		sagsInAFault(s, "isolate", 40.5)
		s.calls[35].Regions[0].Partial = true
	}},
	{"homes that wait with no fault excuse nothing", "contained", "90000 W were reported", func(s *story, _ *home) {
		sagsInAFault(s, "isolate", 40.5)
		keptWaiting(s, 3)
		s.run.Faults = nil
	}},
}

func TestASensorThatFailsLaterExcusesNoWait(t *testing.T) {
	s := faultless()
	h := s.homes[0]
	delete(h.facts, "recorded")
	h.facts["fails"] = fact{70, func(l *history.Lane, at history.Time, i int) { l.Misreads(at, i, history.Sensor{Millihertz: 50}) }}
	if storm := s.judge(t).Storms[0]; storm.Unfinished != 1 {
		t.Errorf("%d of %d devices are unfinished, want 1", storm.Unfinished, storm.Devices)
	}
}

func TestAResponseThatHasStoppedIsNoReserve(t *testing.T) {
	s := faultless()
	s.run.Sustain = 5 * time.Second
	for _, h := range s.homes[:30] {
		h.facts["restored"] = power(17, 0)
		h.facts["stops"] = fact{17.001, (*history.Lane).Stops}
	}
	if fleet := s.judge(t).Fleet; fleet.DeliverableMin != 0.7 {
		t.Errorf("the fleet's reserve was %v at the least, want 0.7", fleet.DeliverableMin)
	}
}
