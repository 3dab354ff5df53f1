package check

import (
	"time"

	"prearm/internal/sim/history"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// shedTogether makes every home a heater, with a plan of so many watts, that sheds so many.
func shedTogether(s *story, planned, shed unit.Watts) {
	for _, h := range s.homes {
		shedOver(h, planned, shed)
	}
}

func shedOver(h *home, planned, shed unit.Watts) {
	heats(h, shed)
	h.arm(plan.Curve{Watts: planned}, 120)
	h.facts["full"] = fact{11.3, func(l *history.Lane, at history.Time, i int) { l.Power(at, i, planned, shed) }}
}

// risesAt has a heater's draw rise by a tenth. It asks for its plan at -5 s.
func risesAt(h *home, when float64) {
	shedOver(h, 1000, 1100)
	heats(h, 1000)
	h.facts["rises"] = able(when, 1100)
}

// offThroughTheNextDip has a home outlast a sustain time of 7 s, and keep its load off through a short dip.
func offThroughTheNextDip(s *story, h *home, restored float64) {
	secondDipSoon(s, 4)
	s.run.Duration, s.run.Sustain = 110*time.Second, 7*time.Second
	delete(h.facts, "restored")
	h.move("restored 2", restored)
	report := checkin.Report{Number: 2, Version: 20, Crossing: utc(31.1), Energy: unit.FromJoules(4150)}
	h.facts["report 2"], s.books.Events[1].Rows[0].Energy = sent(35.26, 5, 20, report), report.Energy
}

// releasedNearTheSustainTime is for a home that reads the crossing at 11.1 s, responds at 11.3 s, and is released at 19.25 s.
func releasedNearTheSustainTime(s *story, h *home, sustain, restored float64) {
	s.run.Duration, s.run.Sustain = 110*time.Second, after(sustain)
	h.move("restored", restored)
}

// endedByAPowerCut has a way back of 20 s in the record, and a loss of power at a time. The load came back at 30 s, unless that was first.
func endedByAPowerCut(off float64) func(*story, *home) {
	return noted(func(h *home, _ *history.Row) {
		h.move("restored", 30)
		h.forget(off, 80)
		h.facts["off"] = fact{off, (*history.Lane).Off}
	})
}

// backJustBeforeTheNextDip hands the first home back at a time, and states a way back that is so many seconds short. It reads the next crossing at 61.1 s.
func backJustBeforeTheNextDip(restored, short float64) func(*story, *home) {
	return func(s *story, h *home) {
		noted(func(h *home, r *history.Row) {
			h.move("restored", restored)
			r.Notes.WayBack = after(restored - 19.25 - short)
			r.Notes.WayBackEnergy = unit.Watts(1000).For(r.Notes.WayBack)
		})(s, h)
		secondDip(s, 8)
		for i := range s.homes {
			row := &s.books.Events[1].Rows[i]
			row.Baseline, row.Notes = 400, history.Notes{Given: true, Assumed: 3180 * unit.Joule}
		}
	}
}

// shedBesideAThief has a thief grant the first home's plan, and one of the homes shed too much for its own.
func shedBesideAThief(s *story, i int) {
	s.run.Theft = &history.Theft{ShutOut: at(30), Replies: []history.ForgedReply{{Device: 1, Request: 1, Version: 10}}}
	shedOver(s.homes[i], 1000, 1060)
}

// stepAmongLines gives one home of a droop fleet a step at 49.79 Hz, where the others' lines leave 200 W of room.
func stepAmongLines(s *story, h *home, watts unit.Watts) {
	droop(s)
	h.rearm(plan.Curve{Watts: watts, Level: 1})
}

// cappedAcrossEvents has a home with a faulty sensor claim far too much for two linked events, and be paid so many joules.
func cappedAcrossEvents(s *story, h *home, paid float64) {
	misreadsThroughCalm(s, h)
	report := activationReport
	report.Energy = unit.FromJoules(90_000)
	h.facts["report"] = h.reports(h.facts["report"].at, 3, 10, report)
	s.books.Events[0].Rows[0].Energy = unit.FromJoules(paid)
}

// edges are the histories just inside and just outside of an allowance.
var edges = []doctoring{
	{"heaters each shed a little more than their plans", "", "", func(s *story, _ *home) { shedTogether(s, 1000, 1045) }},
	{"or together more than 105% of the contract", "overshoot", "the homes of the fleet truly gave 105100 W", func(s *story, _ *home) { shedTogether(s, 1010, 1051) }},
	{"one heater's draw rises after it asked for its plan", "", "", func(_ *story, h *home) { risesAt(h, -4.95) }},
	{"or just before", "overshoot", "shed 1100 W", func(_ *story, h *home) { risesAt(h, -5.05) }},
	{"load waits 75 s from the sustain time's end, through a later dip", "", "", func(s *story, h *home) { offThroughTheNextDip(s, h, 94) }},
	{"or came back between the dips", "owner", "handed back", func(s *story, h *home) {
		offThroughTheNextDip(s, h, 94)
		h.facts["restored"] = power(20, 0)
		h.move("full 2", 31.101)
	}},
	{"or longer", "owner", "handed back", func(s *story, h *home) { offThroughTheNextDip(s, h, 94.5) }},
	{"a late response waits 75 s from a release that is past the sustain time", "", "", func(s *story, h *home) { releasedNearTheSustainTime(s, h, 8.1, 95) }},
	{"but no longer", "owner", "handed back", func(s *story, h *home) { releasedNearTheSustainTime(s, h, 8.1, 95.5) }},
	{"nor from one that is just within it", "owner", "handed back", func(s *story, h *home) { releasedNearTheSustainTime(s, h, 8.2, 66) }},
	{"a power cut ends a way back, which is stated as planned", "", "", endedByAPowerCut(25)},
	{"or comes only after the load is back", "energy", "way back of 20.0 s", endedByAPowerCut(31)},
	{"a way back ends at a crossing that is dated a moment early", "", "", backJustBeforeTheNextDip(61, 0.4)},
	{"or a second early", "energy", "way back of", backJustBeforeTheNextDip(61, 1)},
	{"or is as short with no crossing near", "energy", "way back of", backJustBeforeTheNextDip(59, 0.4)},
	{"a heater sheds too much for a thief's plan", "", "", func(s *story, _ *home) { shedBesideAThief(s, 0) }},
	{"or for the cluster's, while there is a thief", "overshoot", "shed 1060 W", func(s *story, _ *home) { shedBesideAThief(s, 1) }},
	{"a step fills the fleet's line", "", "", func(s *story, h *home) { stepAmongLines(s, h, 190) }},
	{"or passes it by less than a rating", "overshoot", "the plans in force in the fleet", func(s *story, h *home) { stepAmongLines(s, h, 250) }},
	{"a liar is paid for linked events past the end of the last", "contained", "where its rating could give", func(s *story, h *home) { liesInBoth(s, h, 126_000, 0) }},
	{"or in one event for another that is too late to be linked", "contained", "settled for 30000", func(s *story, h *home) {
		secondDip(s, 8)
		lie(s, h)
		s.books.Events[0].Rows[0].Energy, s.books.Events[1].Rows[0].Energy = unit.FromJoules(30_000), 0
	}},
	{"a false claim is capped at the rating across linked events", "energy", "", func(s *story, h *home) { cappedAcrossEvents(s, h, 58_000) }},
	{"or above it", "settlement energy", "not what it reported", func(s *story, h *home) { cappedAcrossEvents(s, h, 62_000) }},
}
