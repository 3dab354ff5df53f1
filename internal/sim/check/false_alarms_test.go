package check

import (
	"testing"
	"time"

	"prearm/internal/sim/history"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Each group of stories in this file begins with a true history that the checker once failed. The
// others differ from it a little, and must still fail.

// laterFallback is fallbacksTakeOver at level 5, where the credentials and the last plans have fallbacks at the given levels.
func laterFallback(s *story, enrolled, brought plan.Level) {
	for _, h := range fallbacksTakeOver(s, plan.Curve{Watts: 1000, Level: 5}) {
		reply := granting(3, 20, kilowatt, 30)
		reply.Saved, reply.Recorded, reply.Fallback = 1, 10, checkin.NewFallback{Given: true, Curve: plan.Curve{Watts: 1000, Level: brought}}
		h.Fallback.Level, h.facts["fresh grant"] = enrolled, got(19.45, reply)
	}
}

// fallbacksTakeOver has ten loads still off from the first dip when their leases end. In a second dip
// their fallbacks respond, so the setpoint does not change. Then their room goes to ten other homes.
func fallbacksTakeOver(s *story, fallback plan.Curve) (late []*home) {
	secondDip(s, 8)
	reports := func(h *home, number checkin.Number, holds, answered plan.Version, joules float64) {
		report := checkin.Report{Number: 2, Version: answered, Crossing: utc(61.1), Energy: unit.FromJoules(joules)}
		h.facts["report 2"] = sent(69.26, number, holds, report)
		h.facts["saved 2"] = got(69.45, checkin.Reply{Number: number, Recorded: holds, Saved: 2})
		s.books.Events[1].Rows[h.ID-1].Energy = report.Energy
	}
	late = s.homes[90:]
	for _, h := range late {
		h.Fallback, h.Envelope.Fallback = fallback, fallback.Watts
		reply := granting(3, 20, kilowatt, 30)
		reply.Saved, reply.Recorded = 1, 10
		h.facts["fresh grant"] = got(19.45, reply)
		delete(h.facts, "restored")
		delete(h.facts, "full 2")
		h.facts["began 2"], h.facts["responds 2"] = began(61.1, 0, fallback), responds(61.35)
		reports(h, 5, 20, 0, 8150)
		s.books.Events[1].Rows[h.ID-1].Outcome = history.Fallback
	}
	double := plan.Curve{Watts: 2000}
	for _, h := range s.homes[:10] {
		h.facts["asks"], h.facts["raise"] = sent(62.9, 5, 20), got(63, granting(5, 30, double, 120))
		h.facts["takes"] = holds(63.001, 30, double)
		reports(h, 6, 30, 20, 7950)
	}
	for _, call := range s.calls[49:] {
		call.Regions[0].Armed = 90_000
	}
	return late
}

// stillOffUnder has a load of 1 kW stay off from the first dip until after the second. In that one it holds a larger droop
// plan, which asks for less, and whose lease ends at 62 s. Later, another home's line of 1 kW is raised.
func stillOffUnder(s *story, h *home, c plan.Curve, raisedAt float64, by unit.Watts) {
	secondDip(s, 8)
	droop(s)
	line := plan.Curve{Watts: 1000, Shape: plan.Line}
	reports := func(h *home, joules float64) {
		report := checkin.Report{Number: 2, Version: 20, Crossing: utc(61.1), Energy: unit.FromJoules(joules)}
		h.facts["report 2"], s.books.Events[1].Rows[h.ID-1].Energy = sent(69.26, 5, 20, report), report.Energy
	}
	for _, other := range s.homes {
		other.facts["began 2"], other.facts["full 2"] = began(61.1, 20, line), power(62, 667)
		reports(other, 4836)
	}
	for _, call := range s.calls[60:] {
		call.Regions[0].Armed = 90_000
	}
	h.Rating, h.facts["full"] = 8000, power(12, 1000)
	h.arm(plan.Curve{Watts: 1000, Level: 15}, 120)
	h.facts["responds"] = responds(11.85)
	reply := granting(3, 20, c, 42.75)
	reply.Saved, reply.Recorded = 1, 10
	h.facts["fresh grant"], h.facts["fresh plan"], h.facts["began 2"] = got(19.45, reply), holds(19.451, 20, c), began(61.1, 20, c)
	delete(h.facts, "restored")
	delete(h.facts, "full 2")
	h.move("restored 2", 75)
	reports(h, 8150)

	other := s.homes[1]
	line.Watts += by
	other.Rating, other.facts["able"] = 8000, able(-6, 8000)
	other.facts["asks"], other.facts["raise"] = sent(raisedAt-0.1, 6, 20), got(raisedAt, granting(6, 30, line, 120))
	other.facts["takes"] = holds(raisedAt+0.001, 30, line)
}

// rounded has a home whose line asks for so little that its setpoint is zero when the contract's sustain
// time of 3 s ends. It asks for power again at 16 s.
func rounded(s *story, h *home) {
	droop(s)
	s.run.Sustain = 3 * time.Second
	h.facts["responds"] = responds(11.101)
	h.facts["nothing"], h.facts["again"] = power(15, 0), power(16, 667)
	for _, other := range s.homes {
		other.facts["restored"] = power(20, 0)
	}
}

// shallowTail has the frequency sag to 49.835 Hz again, some seconds after it rose past 49.85 Hz at 18.25 s.
// It returns when that stay ends.
func shallowTail(s *story, gap float64) unit.UTC {
	falls := 18.25 + gap
	for _, p := range [][2]float64{{falls, 50}, {falls, 49.835}, {30, 49.835}, {30, 50}} {
		s.run.Frequency = append(s.run.Frequency, history.Point{At: after(p[0]), Hz: p[1]})
	}
	return utc(30)
}

// onlyTheSecondIsSaved has a home with no share send its report of the dip, which is lost. Its disk is
// rolled back, and its sensor sticks. That false trip's report has the same number and no date, and is
// saved. The event's record holds one report, of no energy.
func onlyTheSecondIsSaved(s *story, h *home, second unit.Millijoules) {
	h.Fallback = plan.Curve{}
	h.forget(11.2, 80)
	h.arm(plan.Curve{}, 120)
	h.facts["ended"], h.facts["filed"] = fact{19.25, (*history.Lane).Ended}, filed(19.255, 1)
	h.facts["lost"] = sent(19.26, 3, 10, checkin.Report{Number: 1, Version: 10})
	rollBack(h)
	h.facts["fails"] = fact{35, func(l *history.Lane, at history.Time, i int) {
		l.Misreads(at, i, history.Sensor{Stuck: true, Millihertz: 49_700})
	}}
	h.facts["trips"], h.facts["filed again"] = began(35.1, 0, h.Fallback), filed(35.2, 1)
	h.facts["off again"], h.facts["on again"] = fact{40, (*history.Lane).Off}, fact{75, (*history.Lane).On}
	h.facts["trips again"] = began(75.1, 0, h.Fallback)
	h.facts["report"] = sent(75.5, 4, 10, checkin.Report{Number: 1, Energy: second})
	h.facts["saved"] = got(75.6, checkin.Reply{Number: 4, Saved: 1})
	s.books.Events[0].Rows[0] = history.Row{Device: 1, Outcome: history.Fallback, Activations: 1}
}

// respondsAfresh has a home whose load is still off when a second dip begins at 61.1 s. The load comes back,
// and the home's step is then crossed. That response, of 6 s, begins at 61.85 s.
func respondsAfresh(s *story, h *home, restored float64) {
	secondDip(s, 8)
	s.run.Duration, s.run.Sustain = 148*time.Second, 6*time.Second
	step := plan.Curve{Watts: 1000, Level: 15}
	h.rearm(step)
	h.facts["began 2"], h.facts["responds 2"] = began(61.1, 20, step), responds(61.85)
	h.facts["full 2"], h.facts["restored 2"] = power(61.85, 1000), power(restored, 0)
	h.move("restored", 61.3)
	report := checkin.Report{Number: 2, Version: 20, Crossing: utc(61.1), Energy: unit.FromJoules(7600)}
	h.facts["report 2"], s.books.Events[1].Rows[0].Energy = sent(69.26, 5, 20, report), report.Energy
}

// scoredAtTheEnd has an undated home lose power in the dip, having given 67 W. The other homes give 99 kW.
// The score's last moment is in the same tick as the event's end.
func scoredAtTheEnd(s *story, h *home, scored unit.Watts) {
	undated(s, h, 75)
	h.forget(15, 20)
	h.facts["filed"] = filed(75.1, 1)
	h.move("off again", 15)
	s.forgeScore = func(r *history.Response) {
		r.From += 45
		r.Watts = r.Watts[1:]
		r.Watts[364] = scored // at 18.245 s
	}
}

// confirmedLate has a smaller contract fall due one lease before 75 s. The API confirms it some seconds
// later, while some nodes are down.
func confirmedLate(s *story, seconds float64, down ...int) {
	due := after(75) - s.run.Lease
	s.run.Changes = []history.Change{{At: due, Taken: due + after(seconds), Shares: []unit.Watts{90_000}}}
	s.run.Faults = []history.Fault{faultOf("kill", due.Seconds()-1, due.Seconds()+3, down...)}
}

// lostInTheCall is confirmedLate, with a majority that is lost only some seconds after the call began.
func lostInTheCall(s *story, lost, confirmed float64) {
	confirmedLate(s, confirmed)
	due := s.run.Changes[0].At.Seconds()
	s.run.Faults = []history.Fault{faultOf("kill", due+lost, due+3, 0, 1, 2)}
}

// lostInAnElection is lostInTheCall, with one node killed just before the call.
func lostInAnElection(s *story, lost float64) {
	lostInTheCall(s, lost, 10)
	due := s.run.Changes[0].At.Seconds()
	s.run.Faults = append(s.run.Faults, faultOf("kill", due-0.5, due+3, 0))
}

// lostBesideASlowDisk is lostInTheCall, with some nodes long down, and one whose syncs take 200 ms.
func lostBesideASlowDisk(s *story, lost float64, slow int, down ...int) {
	lostInTheCall(s, lost, 10)
	due := s.run.Changes[0].At.Seconds()
	s.run.Faults[0] = faultOf("kill", due+lost, due+4, 0, 1, 2)
	disk := faultOf("slow_disk", due-3, due+3, slow)
	disk.By = 200 * time.Millisecond
	s.run.Faults = append(s.run.Faults, disk, faultOf("kill", due-3, due+3, down...))
}

var falseAlarms = []doctoring{
	{"a change waits for a slow disk, and the majority is then lost", "", "", func(s *story, _ *home) { lostBesideASlowDisk(s, 2.9, 4, 0, 1) }},
	{"or is lost only once it had time to sync", "confirmed", "at 75.000 s", func(s *story, _ *home) { lostBesideASlowDisk(s, 3.1, 4, 0, 1) }},
	{"a slow disk that a majority can do without is no excuse", "confirmed", "at 75.000 s", func(s *story, _ *home) { lostBesideASlowDisk(s, 1.1, 4, 0) }},
	{"nor is that of a node which is down", "confirmed", "at 75.000 s", func(s *story, _ *home) { lostBesideASlowDisk(s, 1.1, 1, 0, 1) }},
	{"nor one beside which the majority lasts", "confirmed", "at 75.000 s", func(s *story, _ *home) {
		lostBesideASlowDisk(s, 1.1, 4, 0, 1)
		s.run.Faults = s.run.Faults[1:]
	}},
	{"nor one that the majority soon does without", "confirmed", "at 75.000 s", func(s *story, _ *home) {
		lostInTheCall(s, 0, 10)
		due := s.run.Changes[0].At.Seconds()
		disk := faultOf("slow_disk", due-3, due+0.2, 4)
		disk.By = 1550 * time.Millisecond
		s.run.Faults = []history.Fault{disk, faultOf("kill", due-3, due+0.2, 0, 1), faultOf("kill", due+9.5, due+9.6, 2)}
	}},
	{"a change waits for an election, and the majority is then lost", "", "", func(s *story, _ *home) { lostInAnElection(s, 2.4) }},
	{"or is lost only once it had time for both", "confirmed", "at 75.000 s", func(s *story, _ *home) { lostInAnElection(s, 2.6) }},
	{"a sustain time counts from the home's own response", "", "", func(s *story, h *home) { respondsAfresh(s, h, 143.7) }},
	{"and from no later", "owner", "its response ended at 67.850 s", func(s *story, h *home) { respondsAfresh(s, h, 144) }},

	{"undated power may be scored to its event's last moment", "", "", func(s *story, h *home) { scoredAtTheEnd(s, h, 101_040) }},
	{"but no more than it was", "energy", "is scored on 101060 W", func(s *story, h *home) { scoredAtTheEnd(s, h, 101_060) }},

	{"with no majority, a contract's lease begins when it is confirmed", "overshoot", "at 78.000 s", func(s *story, _ *home) { confirmedLate(s, 3, 0, 1, 2) }},
	{"also if it is lost in the call's first second", "overshoot", "at 78.000 s", func(s *story, _ *home) { lostInTheCall(s, 0.9, 3) }},
	{"but not if it is lost later", "overshoot", "at 75.000 s", func(s *story, _ *home) { lostInTheCall(s, 1.1, 3) }},
	{"or after the answer", "overshoot", "at 75.000 s", func(s *story, _ *home) { lostInTheCall(s, 0.9, 0.5) }},
	{"and no later, though the nodes stay down", "overshoot", "at 76.000 s", func(s *story, _ *home) { confirmedLate(s, 1, 0, 1, 2) }},
	{"with a majority, a slow confirmation is no excuse", "overshoot", "at 75.000 s", func(s *story, _ *home) { confirmedLate(s, 3, 0, 1) }},
	{"but it is no overshoot, if the plans end within a lease of it", "confirmed", "confirmed late, so at 75.000 s", func(s *story, _ *home) { confirmedLate(s, 10, 0, 1) }},

	{"a fallback takes over a load that is still off", "", "", func(s *story, _ *home) {
		fallbacksTakeOver(s, plan.Curve{Watts: 1000, Level: 5})
	}},
	{"it is the one that came with the last plan", "", "", func(s *story, _ *home) { laterFallback(s, 7, 5) }},
	{"and not the credential's, which that replaced", "lease", "its published fallback", func(s *story, _ *home) { laterFallback(s, 5, 7) }},
	{"or it does not respond, so the old plan is still in force", "overshoot", "came to 110000 W", func(s *story, _ *home) {
		for _, h := range fallbacksTakeOver(s, plan.Curve{Watts: 1000, Level: 5}) {
			delete(h.facts, "responds 2")
		}
	}},
	{"or it is too small to explain the load that stays off", "overshoot", "came to 110000 W", func(s *story, _ *home) {
		fallbacksTakeOver(s, plan.Curve{Watts: 999, Level: 5})
	}},
	{"or it is a line, which asks for less than stays off", "overshoot", "came to 110000 W", func(s *story, _ *home) {
		fallbacksTakeOver(s, plan.Curve{Watts: 1000, Shape: plan.Line})
	}},
	{"however often the home's power is recorded", "overshoot", "came to 110000 W", func(s *story, _ *home) {
		for _, h := range fallbacksTakeOver(s, plan.Curve{Watts: 1000, Shape: plan.Line}) {
			h.facts["still off"] = power(62, 1000)
		}
	}},

	{"a step that is never crossed ends with its lease, though the load is off", "", "", func(s *story, h *home) {
		stillOffUnder(s, h, plan.Curve{Watts: 4000, Level: 30}, 70, 3000)
	}},
	{"a line that asks for less than is off ends at the release", "", "", func(s *story, h *home) {
		stillOffUnder(s, h, plan.Curve{Watts: 1400, Shape: plan.Line}, 70, 3900)
	}},
	{"but the earlier response stays in force, in its own shape", "overshoot", "at 49.65 Hz", func(s *story, h *home) {
		stillOffUnder(s, h, plan.Curve{Watts: 1400, Shape: plan.Line}, 70, 4100)
	}},

	{"a response outlasts the contract's sustain time, as its plan may", "", "", rounded},
	{"or it has stopped, and starts again", "lease", "asked for 667 W on a curve of 0 W", func(s *story, h *home) {
		rounded(s, h)
		h.facts["stops"] = fact{15.001, (*history.Lane).Stops}
	}},

	{"a shallow stay 4 s after a dip is part of its event", "", "", func(s *story, _ *home) { s.books.Events[0].End = shallowTail(s, 4) }},
	{"and the statement may not leave it out", "settlement", "stated as only 10.750 s to 18.250 s", func(s *story, _ *home) { shallowTail(s, 4) }},
	{"one that is 6 s after it is not", "settlement", "longer than its event", func(s *story, _ *home) { s.books.Events[0].End = shallowTail(s, 6) }},

	{"old disks hide a liar's harm for 8 s, and not for a lease", "contained", "90000 W were reported", func(s *story, h *home) {
		lie(s, h)
		s.run.Faults = []history.Fault{{Do: "rollback_devices", From: at(25), Until: at(25)}}
		s.answer(33.5, 33.6, 90_000)
	}},

	{"a record holds the saved one of two like reports", "", "", func(s *story, h *home) { onlyTheSecondIsSaved(s, h, 0) }},
	{"or it can only hold the other", "settlement", "saved report 1 is in no record", func(s *story, h *home) {
		onlyTheSecondIsSaved(s, h, 1)
		s.books.Events[0].Rows[0].Outcome = history.NoShare
	}},
	{"or it holds neither", "settlement", "saved report 1 is in no record", func(s *story, h *home) {
		onlyTheSecondIsSaved(s, h, 0)
		s.books.Events[0].Rows[0] = history.Row{Device: 1}
	}},
}

// No plan's sustain time is over 75 s longer than the contract's.
func TestAResponseDoesNotStartAgainAfterTheLongestSustainTime(t *testing.T) {
	for rests, broken := range map[float64]int{89: 0, 89.2: 1} {
		s := faultless()
		s.run.Duration, s.run.Sustain = 110*time.Second, 3*time.Second
		s.run.Frequency = s.run.Frequency[:3] // the dip never ends
		h := s.homes[0]
		h.forget(19, 80)
		h.facts["nothing"], h.facts["again"] = power(rests, 0), power(89.5, 1000)
		h.facts["responds"] = responds(11.101)
		expect(t, "breaches of the lease", s.judge(t).Promises.Lease.Broken, broken)
	}
}
