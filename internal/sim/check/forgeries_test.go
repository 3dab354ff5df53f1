package check

import (
	"slices"
	"time"

	"prearm/internal/sim/history"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

func responds(s float64) fact { return fact{s, (*history.Lane).Responds} }

// onStep puts a home on the step at 49.65 Hz, which is crossed at 11.75 s. A lease counts from -5 s.
func onStep(h *home, leaseEnds, reads float64) {
	h.Fallback = plan.Curve{}
	h.arm(plan.Curve{Watts: 1000, Level: 15}, leaseEnds+5)
	h.facts["responds"], h.facts["full"] = responds(reads), power(reads+0.1, 1000)
}

// takesInMidDip has a home with no share take a plan at 14.1 s, for a request of 14 s.
func takesInMidDip(h *home, lease float64) {
	h.arm(plan.Curve{}, 120)
	h.facts["first ack"], h.facts["asks"] = able(-4.8, 2000), sent(14, 2, 10)
	h.facts["granted"], h.facts["takes"] = got(14.1, granting(2, 11, kilowatt, lease)), holds(14.101, 11, kilowatt)
	h.facts["turns"], h.facts["full"] = began(14.102, 11, kilowatt), power(15.1, 1000)
	h.facts["names it"] = sent(19.259, 3, 11)
	h.facts["report"] = h.reports(19.26, 4, 11, activationReport)
	h.forget(19.4, 19.7)
}

var lateLeases = []doctoring{
	{"a plan that is taken in mid-response begins another", "lease", "a second response", func(_ *story, h *home) {
		h.facts["twice"] = began(14, 10, kilowatt)
	}},
	{"the lease ends 100 ms before the true crossing", "lease", "ended at 10.900 s, before its crossing at 11.000 s", func(_ *story, h *home) {
		h.arm(kilowatt, 15.9)
	}},
	{"or 1 ms before it", "lease", "ended at 10.999 s", func(_ *story, h *home) { h.arm(kilowatt, 15.999) }},
	{"or 1 ms after it", "", "", func(_ *story, h *home) { h.arm(kilowatt, 16.001) }},
	{"noise trips it before its lease ends", "", "", func(_ *story, h *home) { h.arm(kilowatt, 15.95); h.move("began", 10.94) }},
	{"the lease ends 100 ms before its own step", "lease", "threshold at 11.750 s", func(_ *story, h *home) { onStep(h, 11.65, 11.85) }},
	{"or just after it", "", "", func(_ *story, h *home) { onStep(h, 11.76, 11.85) }},
	{"takes a plan in mid-dip, and acts within a second", "", "", func(_ *story, h *home) { takesInMidDip(h, 120) }},
	{"or does not", "act", "owed 1000 W", func(s *story, h *home) {
		takesInMidDip(h, 120)
		s.books.Events[0].Rows[0].Outcome = history.NoShare
		delete(h.facts, "turns")
		delete(h.facts, "full")
	}},
	{"or acts on one that came too late", "lease", "ended at 14.050 s", func(_ *story, h *home) { takesInMidDip(h, 0.05) }},
}

// In the faultless story the report leaves at 19.26 s, three nodes sync it at 19.27 s, and "saved" arrives at 19.45 s.
var earlySavings = []doctoring{
	{"the third sync is just in time", "", "", func(s *story, _ *home) { s.lateSyncs[2] = 0.18 }},
	{"the third sync comes after the reply", "saved", "when 2 nodes had synced it", func(s *story, _ *home) { s.lateSyncs[2] = 0.181 }},
	{"or while the reply is on its way", "saved", "at 19.350 s: was told", func(s *story, h *home) {
		s.lateSyncs[2] = 0.1
		h.facts["said"] = fact{19.449, func(l *history.Lane, at history.Time, i int) { l.Said(at, i, 100*time.Millisecond) }}
	}},
	{"a sync is of an older report with that number", "saved", "when 2 nodes", func(s *story, _ *home) { s.lateSyncs[2] = -5 }},
	{"nobody watched the syncs", "", "saved, not judged in 100 cases", func(s *story, _ *home) { s.unwatched = true }},
	{"a report is of no activation", "saved settlement energy", "of no activation", func(_ *story, h *home) { delete(h.facts, "filed") }},
	{"a report is dropped for a later one", "saved", "never sent its report 1", func(s *story, h *home) {
		secondDip(s, 8)
		h.facts["report"] = sent(19.26, 3, 10)
		h.facts["fresh grant"], h.facts["recorded"] = got(19.45, granting(3, 20, kilowatt, 120)), able(19.65, 2000)
		s.books.Events[0].Rows[0] = history.Row{Device: 1}
	}},
}

// claim has a home report an energy, and be settled for it.
func claim(s *story, h *home, joules float64) {
	report := activationReport
	report.Energy = unit.FromJoules(joules)
	h.facts["report"] = h.reports(h.facts["report"].at, 3, 10, report)
	s.books.Events[0].Rows[h.ID-1].Energy = report.Energy
}

func claimAll(s *story, joules float64) {
	for _, h := range s.homes {
		claim(s, h, joules)
	}
}

// fallsAt ends 1 kW that a home was delivering from before the dip.
func fallsAt(h *home, s float64) {
	h.facts["still off"] = fact{10.8, func(l *history.Lane, at history.Time, i int) { l.Power(at, i, 0, 1000) }}
	h.facts["resumes"] = power(s, 0)
}

// Each home delivers 7,950 J in two steps of 1 kW, so its record may be 109 J out.
var energies = []doctoring{
	{"every report and record is ten times the truth", "energy", "settled for 79500 J", func(s *story, _ *home) { claimAll(s, 79_500) }},
	{"one home is settled for 49 parts of 22", "energy", "settled for 17707 J", func(s *story, h *home) { claim(s, h, 17_707) }},
	{"one home is a reading out at each step", "", "", func(s *story, h *home) { claim(s, h, 8050) }},
	{"or more", "energy", "give or take 109", func(s *story, h *home) { claim(s, h, 8060) }},
	{"or as much less", "energy", "give or take 109", func(s *story, h *home) { claim(s, h, 7840) }},
	{"a fall 20 ms before the activation is seen a reading late", "", "", func(s *story, h *home) { fallsAt(h, 11.08); claim(s, h, 8090) }},
	{"but not one 200 ms before it", "energy", "give or take 109", func(s *story, h *home) { fallsAt(h, 10.9); claim(s, h, 8090) }},
	{"every home is within its uncertainty, and the event is 2.1% out", "energy", "the event at 10.750 s is settled for 811700 J", func(s *story, _ *home) {
		s.host.Lag = 100 * time.Millisecond
		claimAll(s, 8117)
	}},
	{"or 1.9%", "", "", func(s *story, _ *home) { s.host.Lag = 100 * time.Millisecond; claimAll(s, 8101) }},
	{"power fails, and the last checkpoint is settled", "", "energy, not judged in 1 cases", func(s *story, h *home) { cutShort(h); claim(s, h, 3400) }},
	{"or an older one", "energy", "settled for 2800 J", func(s *story, h *home) { cutShort(h); claim(s, h, 2800) }},
}

// secondDip adds a dip that is crossed at 61 s and lasts as long as the first, if
// seconds is 8. Every home answers it, and is settled for it.
func secondDip(s *story, seconds float64) {
	end := 60 + seconds
	for _, p := range [][2]float64{{60, 50}, {62, 49.6}, {end, 49.6}, {end + 0.4, 50}} {
		s.run.Frequency = append(s.run.Frequency, history.Point{At: after(p[0]), Hz: p[1]})
	}
	event := history.Event{Start: utc(60.75), End: utc(end + 0.25)}
	report := checkin.Report{Number: 2, Version: 20, Crossing: utc(61.1), Energy: unit.FromJoules(1000*seconds - 50)}
	for _, h := range s.homes {
		h.facts["began 2"], h.facts["full 2"] = began(61.1, 20, kilowatt), power(61.3, 1000)
		h.facts["ended 2"], h.facts["filed 2"] = fact{end + 1.25, (*history.Lane).Ended}, filed(end+1.255, 2)
		h.facts["report 2"], h.facts["restored 2"] = sent(end+1.26, 5, 20, report), power(end+1.3, 0)
		h.facts["saved 2"] = got(end+1.45, checkin.Reply{Number: 5, Recorded: 20, Saved: 2})
		event.Rows = append(event.Rows, history.Row{Device: uint64(h.ID), Outcome: history.Delivered, Activations: 1, Energy: report.Energy})
		for node := range 3 {
			s.disks[node] = append(s.disks[node], history.ReportID{Device: uint64(h.ID), Number: 2})
		}
	}
	s.books.Events = append(s.books.Events, event)
}

// undated has a home boot at 2 s and answer the dip on its fallback, without
// hearing the time. It then has no power from 20 s until back, when it reports.
func undated(s *story, h *home, back float64) {
	h.forget(19.26, 80)
	h.facts["off"], h.facts["on"] = fact{1, (*history.Lane).Off}, fact{2, (*history.Lane).On}
	h.facts["began"], h.facts["full"] = began(11.1, 0, fallback), power(12, 67)
	h.facts["off again"], h.facts["on again"] = fact{20, (*history.Lane).Off}, fact{back, (*history.Lane).On}
	h.facts["report"] = h.reports(back+0.5, 3, 10, checkin.Report{Number: 1, Energy: measured})
	h.facts["saved"] = got(back+0.6, checkin.Reply{Number: 3, Recorded: 10, Saved: 1})
	s.books.Events[0].Rows[0].Outcome = history.Fallback
	for _, event := range s.books.Events[1:] {
		event.Rows[0] = history.Row{Device: 1}
	}
}

// unplace has the first home's records of some events say unplaced.
func unplace(s *story, events ...int) {
	for _, i := range events {
		s.books.Events[i].Rows[0] = history.Row{Device: 1, Outcome: history.Unplaced}
	}
}

func stray(s *story) {
	s.books.Events[0].Rows[0], s.books.Unmatched = history.Row{Device: 1}, []history.ReportID{{Device: 1, Number: 1}}
}

// undatedInBoth also has that home answer the second dip in a boot of its own.
func undatedInBoth(s *story, h *home) {
	secondDip(s, 8)
	undated(s, h, 75)
	h.facts["on between"], h.facts["off between"] = fact{50, (*history.Lane).On}, fact{70, (*history.Lane).Off}
	h.facts["began 2"], h.facts["full 2"] = began(61.1, 0, fallback), power(62, 67)
	h.facts["ended 2"], h.facts["filed 2"] = fact{69.25, (*history.Lane).Ended}, filed(69.255, 2)
	h.facts["report"] = h.reports(75.5, 3, 10, checkin.Report{Number: 1, Energy: measured}, checkin.Report{Number: 2, Energy: measured})
	h.facts["saved"] = got(75.6, checkin.Reply{Number: 3, Recorded: 10, Saved: 2})
	s.books.Events[1].Rows[0] = s.books.Events[0].Rows[0]
}

const couldBePlaced = "could be placed, but is not in its event's record"

var placings = []doctoring{
	{"a report is lost when every clock jumps", "settlement energy", couldBePlaced, func(s *story, _ *home) {
		s.run.Faults = []history.Fault{{Do: "clock", From: at(5), Nodes: []int{0, 1, 2, 3, 4}, By: -30 * time.Second}}
		stray(s)
	}},
	{"a dated report is called unplaced", "settlement energy", couldBePlaced, func(s *story, _ *home) { secondDip(s, 8); unplace(s, 0, 1) }},
	{"an undated report is placed", "", "", func(s *story, h *home) { undated(s, h, 75) }},
	{"or is lost", "settlement energy", couldBePlaced, func(s *story, h *home) { undated(s, h, 75); stray(s) }},
	{"or is unplaced, though there was one event", "settlement energy", couldBePlaced, func(s *story, h *home) { undated(s, h, 75); unplace(s, 0) }},
	{"two events fit it, and it is unplaced", "", "(0 missing, 2 unplaced)", func(s *story, h *home) { secondDip(s, 8); undated(s, h, 75); unplace(s, 0, 1) }},
	{"or its own event says missing", "settlement", "record says missing", func(s *story, h *home) {
		secondDip(s, 8)
		undated(s, h, 75)
		stray(s)
		unplace(s, 1)
	}},
	{"or it is put in the other", "settlement energy", "recorded with 1 activations, but reported 0", func(s *story, h *home) {
		secondDip(s, 8)
		undated(s, h, 75)
		s.books.Events[1].Rows[0] = s.books.Events[0].Rows[0]
		unplace(s, 0)
	}},
	{"the time heard after it rules one out", "settlement energy", couldBePlaced, func(s *story, h *home) {
		secondDip(s, 8)
		undated(s, h, 50)
		h.facts["off for good"] = fact{55, (*history.Lane).Off}
		unplace(s, 0)
	}},
	{"its length rules one out", "settlement energy", couldBePlaced, func(s *story, h *home) { secondDip(s, 4); undated(s, h, 75); unplace(s, 0, 1) }},
	{"its depth rules none out", "", "(0 missing, 2 unplaced)", func(s *story, h *home) {
		secondDip(s, 8)
		undated(s, h, 75)
		unplace(s, 0, 1)
		copy(s.run.Frequency[6:], []history.Point{{At: after(61.3), Hz: 49.74}, {At: after(68.14), Hz: 49.74}})
	}},
	{"two undated reports are placed by their order", "", "", undatedInBoth},
	{"or are unplaced", "settlement energy", couldBePlaced, func(s *story, h *home) { undatedInBoth(s, h); unplace(s, 0, 1) }},
	{"a home that was off is called unplaced", "settlement", "no report that is in doubt", func(s *story, h *home) {
		h.forget(11, 80)
		h.facts["off"] = fact{5, (*history.Lane).Off}
		unplace(s, 0)
	}},
}

// lie makes the first home a liar, rated at 2 kW, and gives the event the power that it was scored by.
func lie(s *story, h *home) {
	h.liar = true
	h.forget(0, 80)
	h.facts["forged"] = sent(30, 1, 999, checkin.Report{Number: 77, Energy: 1 << 40})
	s.books.Events[0].Rows[0].Energy = 0
	response := &history.Response{From: utc(10), Step: time.Second}
	response.Watts = slices.Concat([]unit.Watts{0, 0}, slices.Repeat([]unit.Watts{99_000}, 8))
	s.books.Events[0].Response = response
}

var liars = []doctoring{
	{"a liar harms nobody", "", "(99 devices, 0 unfinished)", lie},
	{"it is reported at its rating", "", "", func(s *story, h *home) { lie(s, h); s.answer(5, 5.1, 101_000) }},
	{"or a watt more", "capacity contained", "liars are rated at 2000 W", func(s *story, h *home) { lie(s, h); s.answer(5, 5.1, 101_001) }},
	{"it hides others from the report", "contained", "90000 W were reported", func(s *story, h *home) { lie(s, h); s.answer(5, 5.1, 90_000) }},
	{"or homes that come back with old disks do", "", "", func(s *story, h *home) {
		lie(s, h)
		s.run.Faults = []history.Fault{{Do: "rollback_devices", From: at(3), Until: at(4)}}
		s.answer(5, 5.1, 90_000)
	}},
	{"but not half a minute later", "contained", "90000 W were reported", func(s *story, h *home) {
		lie(s, h)
		s.run.Faults = []history.Fault{{Do: "rollback_devices", From: at(3), Until: at(4)}}
		s.answer(35, 35.1, 90_000)
	}},
	{"it takes the others' plans", "contained", "planned for 49500 W", func(s *story, h *home) {
		lie(s, h)
		raise(s, 100, plan.Curve{Watts: 500})
		for _, call := range s.calls[20:] {
			call.Regions[0].Armed = 49_500
		}
	}},
	{"it is settled for all that its rating could give", "", "", func(s *story, h *home) { lie(s, h); s.books.Events[0].Rows[0].Energy = 19_020_000 }},
	{"or a joule more", "contained", "could give 19020 J", func(s *story, h *home) { lie(s, h); s.books.Events[0].Rows[0].Energy = 19_021_000 }},
	{"it raises the power that is scored", "contained", "scored on 104000 W", func(s *story, h *home) {
		lie(s, h)
		s.books.Events[0].Response.Watts[5] = 104_000
	}},
	{"or lowers it", "contained", "scored on 90000 W", func(s *story, h *home) { lie(s, h); s.books.Events[0].Response.Watts[5] = 90_000 }},
	{"it fills its quota", "", "", func(s *story, h *home) { lie(s, h); s.stored = []history.Stored{{Device: 1, Bytes: 128 << 10}} }},
	{"or stores more", "contained", "132096 bytes", func(s *story, h *home) { lie(s, h); s.stored = []history.Stored{{Device: 1, Bytes: 129 << 10}} }},
	{"a node stops", "contained", "node 1 stopped unbidden: panic", func(s *story, _ *home) { s.run.Nodes = []history.Node{{}, {Stops: []string{"panic"}}} }},
}

var envelopes = []doctoring{
	{"takes a plan over its rating", "envelope", "plan of 2001 W", func(s *story, _ *home) { raise(s, 1, plan.Curve{Watts: 2001}) }},
	{"refuses one", "", "", func(_ *story, h *home) {
		h.facts["a"], h.facts["b"] = sent(30, 5, 20), got(30.1, granting(5, 21, plan.Curve{Watts: unit.Megawatt}, 49*86400))
	}},
	{"takes a lease of 49 days", "envelope", "lease of 1176h", func(_ *story, h *home) { h.arm(kilowatt, 49*86400) }},
	{"takes the highest version", "envelope", "took version 1099511627776", func(_ *story, h *home) {
		h.facts["a"], h.facts["b"], h.facts["c"] = sent(30, 5, 20), got(30.1, granting(5, 1<<40, kilowatt, 120)), holds(30.2, 1<<40, kilowatt)
	}},
	{"delivers over its rating", "envelope", "delivered 2001 W", func(_ *story, h *home) {
		h.facts["full"] = fact{11.3, func(l *history.Lane, at history.Time, i int) { l.Power(at, i, 1000, 2001) }}
	}},
	{"starts above its highest trigger", "envelope", "highest trigger of 49.700 Hz", func(_ *story, h *home) { h.Envelope.Trigger = 49_700 }},
	{"falls back with too much", "envelope", "allows 50 W", func(s *story, h *home) { h.arm(kilowatt, 15); onFallback(s, h); h.Envelope.Fallback = 50 }},
	{"holds on for too long", "envelope", "still held its equipment", func(_ *story, h *home) { h.Envelope.Hold = 7 * time.Second }},
	{"stays away for too long", "envelope", "silent since 19.650 s", func(_ *story, h *home) { h.Envelope.Silence = 50 * time.Second }},
}

// sleeps has a home ignore the dip, with a sensor that fails at 5 s.
func sleeps(s *story, h *home, sensor history.Sensor) {
	h.forget(11, 80)
	h.facts["fails"] = fact{5, func(l *history.Lane, at history.Time, i int) { l.Misreads(at, i, sensor) }}
	s.books.Events[0].Rows[0] = history.Row{Device: 1}
}

// sticks keeps a home responding until it loses power at 50 s, and has it settled for the given energy.
func sticks(s *story, h *home, settled float64) {
	h.forget(19.25, 80)
	h.facts["fails"] = fact{15, func(l *history.Lane, at history.Time, i int) {
		l.Misreads(at, i, history.Sensor{Stuck: true, Millihertz: 49_600})
	}}
	h.facts["filed"], h.facts["off"] = filed(12.1, 1), fact{50, (*history.Lane).Off}
	h.facts["on"], h.facts["began again"] = fact{79.5, (*history.Lane).On}, began(79.6, 0, fallback)
	h.facts["report"] = h.reports(79.7, 3, 10, activationReport)
	h.facts["saved"] = got(79.8, checkin.Reply{Number: 3, Recorded: 10, Saved: 1})
	s.books.Events[0].Rows[0].Energy = unit.FromJoules(settled)
}

// stalls makes a home see its release 15 s late. By then it has delivered more than its rating could in the event.
func stalls(s *story, h *home, settled float64) {
	for name, f := range h.facts {
		if f.at >= 19.25 {
			h.move(name, f.at+15)
		}
	}
	s.books.Events[0].Rows[0].Energy = unit.FromJoules(settled)
}

// rollBack gives a home at 30 s the disk that it had at 5 s. It then names version 10 again.
func rollBack(h *home) {
	h.facts["off"], h.facts["on"] = fact{30, (*history.Lane).Off}, fact{30.2, (*history.Lane).On}
	h.facts["old disk"] = fact{30.1, func(l *history.Lane, now history.Time, i int) { l.RolledBack(now, i, at(5), 10, 0) }}
	h.facts["old request"] = sent(31, 3, 10)
}

var faultyHomes = []doctoring{
	{"a sensor that is stuck at 50 Hz sees no dip", "", "(99 devices, 0 unfinished)", func(s *story, h *home) {
		sleeps(s, h, history.Sensor{Stuck: true, Millihertz: 50_000})
	}},
	{"nor does one that reads 0.4 Hz high", "", "", func(s *story, h *home) { sleeps(s, h, history.Sensor{Millihertz: 400}) }},
	{"one that reads 0.1 Hz high does", "act", "at 12.500 s: had not begun", func(s *story, h *home) { sleeps(s, h, history.Sensor{Millihertz: 100}) }},
	{"one that is stuck at 49.7 Hz must act", "act", "at 6.000 s: had not begun", func(s *story, h *home) {
		sleeps(s, h, history.Sensor{Stuck: true, Millihertz: 49_700})
	}},
	{"a sensor sticks in mid-dip, and the record is capped at the rating", "", "", func(s *story, h *home) { sticks(s, h, 19_000) }},
	{"or under it", "settlement energy", "not what it reported", func(s *story, h *home) { sticks(s, h, 16_000) }},
	{"a device stalls past its release, and the record is capped", "owner", "still activated", func(s *story, h *home) { stalls(s, h, 19_000) }},
	{"or cut further", "settlement owner energy", "not what it reported", func(s *story, h *home) { stalls(s, h, 16_000) }},
	{"a home that released in time is cut to the cap", "settlement energy", "not what it reported", func(s *story, h *home) {
		claim(s, h, 25_000)
		s.books.Events[0].Rows[0].Energy = unit.FromJoules(19_000)
	}},
	{"an old disk is granted a new version", "", "", func(_ *story, h *home) {
		rollBack(h)
		h.facts["a"], h.facts["b"] = got(31.1, granting(3, 21, kilowatt, 120)), holds(31.2, 21, kilowatt)
	}},
	{"or an older one", "version", "the later request 3 version 11", func(_ *story, h *home) {
		rollBack(h)
		h.facts["a"] = got(31.1, granting(3, 11, kilowatt, 120))
	}},
	{"or its last grant again, with a new lease", "version", "the later request 3 version 20", func(_ *story, h *home) {
		rollBack(h)
		h.facts["a"] = got(31.1, granting(3, 20, kilowatt, 120))
	}},
	{"or holds the version on its disk", "version", "took version 10", func(_ *story, h *home) { rollBack(h); h.facts["a"] = holds(30.3, 10, kilowatt) }},
	{"its next report has an old number, and is called saved and thrown away", "settlement energy", couldBePlaced, func(s *story, h *home) {
		secondDip(s, 8)
		rollBack(h)
		h.facts["began 2"], h.facts["full 2"], h.facts["filed 2"] = began(61.1, 0, fallback), power(62, 67), filed(69.255, 1)
		h.facts["report 2"] = h.reports(69.26, 5, 10, checkin.Report{Number: 1, Energy: measured})
		h.facts["saved 2"] = got(69.45, checkin.Reply{Number: 5, Saved: 1})
		s.books.Events[1].Rows[0] = history.Row{Device: 1}
	}},
}
