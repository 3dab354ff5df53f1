package check

import (
	"testing"
	"time"

	"prearm/internal/sim/history"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
)

func expect[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s is %v, want %v", what, got, want)
	}
}

func TestMeasuresOfTheFaultlessStory(t *testing.T) {
	s := faultless().judge(t)
	expect(t, "the time to act", s.ActMS, Spread{300, 300, 300, 300})
	expect(t, "acts checked", s.Promises.Act.Checked, 100)
	expect(t, "the wait", s.Storms[0].WaitMS, Spread{400, 400, 400, 400})
	expect(t, "the time to saved", s.Storms[0].SavedMS.P99, 200)
	expect(t, "north", s.Regions[0], Region{
		Name: "north", MW: 0.1, DeliverableMin: 1, DeliverableEnd: 1, ReportedMin: 0.99, ReportedEnd: 0.99, InForceMax: 1, DeviceRating: 0.02,
	})
	expect(t, "delivery", *s.Dips[0].Delivery, 1.0101)
	expect(t, "the restore rate", s.RestoreRateMax, 0.025)
	expect(t, "the return rates of batteries", [2]float64{s.ReturnRateMax, s.SwitchedReturnRateMax}, [2]float64{0.025, 0})
	expect(t, "duty", s.Duty["batteries"], Duty{100, 0.5, 0.5, 0.5})
	expect(t, "records", s.Records, 100)
	expect(t, "whether waits count", s.Counts, true)
}

func TestHomesWhoseCurveChangedAreCountedApart(t *testing.T) {
	s := faultless()
	s.homes[0].rearm(plan.Curve{Watts: 999})
	s.homes[0].move("recorded", 22)
	s.homes[1].forget(19.3, 80) // it gets no fresh plan, and so is in neither group
	groups := map[string]Group{}
	for _, g := range s.judge(t).Storms[0].Groups {
		groups[g.Name] = g
	}
	expect(t, "the changed", groups["changed"], Group{"changed", 1, Spread{2750, 2750, 2750, 2750}})
	expect(t, "the unchanged", groups["unchanged"], Group{"unchanged", 98, Spread{400, 400, 400, 400}})
}

func TestAStormsPacketsIncludeResendsAndLateRepliesButNotCalm(t *testing.T) {
	extra := func(s float64, sent, received int) fact {
		return fact{s, func(l *history.Lane, at history.Time, i int) { l.Extra(at, i, sent, received) }}
	}
	s := faultless()
	h := s.homes[0]
	h.facts["a resend before the release"] = extra(15, 1, 0)
	h.facts["resends"] = extra(19.3, 20, 0)
	h.facts["late replies"] = extra(21, 0, 10)
	h.facts["a calm request"] = sent(40, 5, 20)
	h.facts["its resend"] = extra(41, 1, 0)
	expect(t, "the packets for each device", s.judge(t).Storms[0].PacketsPerDevice, Packets{Sent: 2.2, Received: 2.1})
}

func TestTheWait(t *testing.T) {
	for name, c := range map[string]struct {
		longest Millis
		doctor  func(h *home)
	}{
		"runs until the acknowledgement is recorded": {2750, func(h *home) { h.move("recorded", 22) }},
		"is for ever if it never is":                 {Never, func(h *home) { delete(h.facts, "recorded") }},
		"is for ever if the report is not saved": {Never, func(h *home) {
			h.facts["fresh grant"] = got(19.45, granting(3, 20, kilowatt, 120))
			h.facts["recorded"] = got(19.65, checkin.Reply{Number: 4, Recorded: 20})
		}},
		"is not ended by a plan asked for before the release": {Never, func(h *home) { h.move("report", 19.2) }},
		"is not shortened by seeing the release late": {769, func(h *home) {
			for _, name := range []string{"ended", "report", "fresh grant", "fresh plan", "fresh ack", "recorded"} {
				h.move(name, h.facts[name].at+0.4)
			}
		}},
	} {
		s := faultless()
		c.doctor(s.homes[0])
		storm := s.judge(t).Storms[0]
		expect(t, "the longest wait, which "+name+",", storm.WaitMS.Max, c.longest)
		expect(t, "p99, of 100 homes with one slow,", storm.WaitMS.P99, 400)
		expect(t, "unfinished", storm.Unfinished, count(c.longest == Never))
	}
}

func TestAReportMayBeLostOnlyWithThePowerAtItsRelease(t *testing.T) {
	for off, unfinished := range map[float64]int{19.255: 0, 21: 1} {
		s := faultless()
		h := s.homes[0]
		h.forget(19.251, 80)
		h.facts["off"], h.facts["on"] = fact{off, (*history.Lane).Off}, fact{22, (*history.Lane).On}
		s.books.Events[0].Rows[0] = history.Row{Device: 1}
		summary := s.judge(t)
		expect(t, "unfinished", summary.Storms[0].Unfinished, unfinished)
		expect(t, "unsaved", summary.UnsavedAtEnd, 1) // a checkpoint is on its disk either way
	}
}

func TestOnlyTheNamedTimesExcuseLowPower(t *testing.T) {
	cut := history.Fault{Do: "cut_region", Region: "north", From: at(30), Until: at(35)}
	for name, c := range map[string]struct {
		from, to float64
		faults   []history.Fault
		least    float64
	}{
		"before the crossing":       {10.9, 11, nil, 0.9},
		"until the target wait":     {11.01, 20.24, nil, 1},
		"past the target wait":      {11.01, 20.3, nil, 0.9},
		"a kill adds a second":      {11.01, 21.2, []history.Fault{{Do: "kill", From: at(19)}}, 1},
		"a kill is no other excuse": {40, 40.02, []history.Fault{{Do: "kill", From: at(39)}}, 0.9},
		"a cut and 30 s":            {30.01, 64.9, []history.Fault{cut}, 1},
		"a cut and 31 s":            {30.01, 66, []history.Fault{cut}, 0.9},
		"a lease after power loss":  {30.01, 79, []history.Fault{{Do: "reboot_devices", From: at(30)}}, 1},
		"a lease after old disks":   {30.01, 79, []history.Fault{{Do: "rollback_devices", From: at(30), Until: at(30)}}, 1},
		"and not before them":       {29.9, 79, []history.Fault{{Do: "rollback_devices", From: at(30), Until: at(30)}}, 0.9},
		"nor a lease later":         {30.01, 79, []history.Fault{{Do: "rollback_devices", From: at(-42), Until: at(-42)}}, 0.9},
		"power lost elsewhere":      {30.01, 79, []history.Fault{{Do: "reboot_devices", Region: "south", From: at(30)}}, 0.9},
	} {
		s := faultless()
		s.run.Faults = c.faults
		for _, h := range s.homes[:10] {
			h.facts["weak"], h.facts["strong"] = able(c.from, 0), able(c.to, 2000)
		}
		summary := s.judge(t)
		expect(t, name+": the least deliverable", summary.Regions[0].DeliverableMin, c.least)
		expect(t, name+": whether waits count", summary.Counts, c.least == 1)
	}
}

func TestLapsesAndRecoveries(t *testing.T) {
	s := faultless()
	s.homes[0].arm(kilowatt, 18)
	s.run.Faults = []history.Fault{{Do: "kill", From: at(40)}}
	s.answer(41.5, 41.6, 50_000)
	summary := s.judge(t)
	expect(t, "lapsed devices", summary.LapsedDevices, 1)
	expect(t, "the time until reported again", summary.Recoveries[0].ReportedMS, 2010)

	s.run.Faults = []history.Fault{{Do: "cut_region", Region: "north", From: at(5), Until: at(19.3)}}
	summary = s.judge(t)
	expect(t, "lapsed devices, of those connected,", summary.LapsedDevices, 0)
	expect(t, "the time to a plan", summary.Recoveries[0].Cut.PlanMS, Spread{0, 0, 151, 151})
	expect(t, "the time to saved", summary.Recoveries[0].Cut.SavedMS.P50, 150)
}

func TestACutOfSomeHomesExcusesNoOthers(t *testing.T) {
	for recordedCut, lapsed := range map[float64]int{5: 1, 4: 2} {
		s := faultless()
		s.run.Faults = []history.Fault{{Do: "cut_region", Region: "north", Lose: "replies", Share: 0.01, From: at(5)}}
		for _, h := range s.homes[:2] {
			h.arm(kilowatt, 18)
			h.forget(19.4, 19.7)
		}
		s.homes[0].facts["cut off"] = fact{5, func(l *history.Lane, at history.Time, i int) { l.CutOff(at, i, after(recordedCut)) }}
		summary := s.judge(t)
		expect(t, "lapsed devices", summary.LapsedDevices, lapsed)
		expect(t, "devices with no plan at the end", summary.UnleasedAtEnd, lapsed)
	}
}

func TestACutOfSomeHomesExcusesOnlyTheirRatings(t *testing.T) {
	s := faultless()
	s.run.Faults = []history.Fault{{Do: "cut_region", Region: "north", Share: 0.02, From: at(30), Until: at(35)}}
	for _, h := range s.homes[:10] {
		h.facts["weak"], h.facts["strong"] = able(31, 0), able(60, 2000)
	}
	for _, h := range s.homes[:2] {
		h.facts["cut off"] = fact{30, func(l *history.Lane, at history.Time, i int) { l.CutOff(at, i, after(30)) }}
	}
	summary := s.judge(t)
	expect(t, "the least deliverable", summary.Regions[0].DeliverableMin, 0.94)
	expect(t, "whether waits count", summary.Counts, false)
}

func TestAHomeWithAFaultySensorLapsesLikeAnyOther(t *testing.T) {
	s := faultless()
	h := s.homes[0]
	h.arm(kilowatt, 18)
	h.facts["fails"] = fact{12, func(l *history.Lane, at history.Time, i int) { l.Misreads(at, i, history.Sensor{Millihertz: -10}) }}
	expect(t, "lapsed devices", s.judge(t).LapsedDevices, 1)
}

func TestTrackingOfTheDroopLine(t *testing.T) {
	s := faultless()
	droop(s)
	for _, h := range s.homes {
		h.facts["full"], h.facts["over"] = power(11.3, 660), power(15, 759)
	}
	expect(t, "the tracking error", *s.judge(t).Dips[0].TrackingError, 0.1)
}

func TestEventsOfATrace(t *testing.T) {
	var points []history.Point
	// Two dips 4 s apart are one event; a near miss is none; a later dip is another.
	for second, hz := range []float64{50, 49.7, 50, 50, 50, 50, 49.7, 50, 50, 50, 50, 50, 50, 49.81, 50, 50, 50, 50, 50, 50, 49.7, 50} {
		points = append(points, history.Point{At: time.Duration(second) * time.Second, Hz: hz})
	}
	f := newTrace(points)
	expect(t, "the number of events", len(f.stays(49.85, 49.8, eventGap)), 2)
	expect(t, "the number of activations", len(f.activations(49.8, 0)), 3)
}
