package check

import (
	"testing"
	"time"

	"prearm/internal/sim/history"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
)

// The stories in this file have reports that can be taken for one another.

// numberedTwice has a home with an old disk lose power early in a second dip. That
// report is also its number 1, and fits either event. The number is listed so many times.
func numberedTwice(s *story, h *home, listings int) {
	secondDip(s, 8)
	rollBack(h)
	h.forget(61, 80)
	h.facts["began 2"] = began(61.1, 0, fallback)
	h.facts["filed 2"] = filed(61.2, 1)
	h.facts["off 2"] = fact{61.25, (*history.Lane).Off}
	h.facts["on 2"] = fact{75, (*history.Lane).On}
	h.facts["report 2"] = sent(75.5, 5, 10, checkin.Report{Number: 1})
	h.facts["saved 2"] = got(75.6, checkin.Reply{Number: 5, Saved: 1})
	unplace(s, 1)
	for range listings {
		s.books.Unmatched = append(s.books.Unmatched, history.ReportID{Device: 1, Number: 1})
	}
}

// olderFormSaved has a home with no share turn to its fallback in mid-dip. That report
// is lost on the way, and an old disk then sends a checkpoint from before the turn.
func olderFormSaved(s *story, h *home, recorded history.Outcome) {
	h.forget(11.2, 80)
	h.arm(plan.Curve{}, 17)
	h.facts["checkpoint"] = filed(11.3, 1)
	h.facts["turns"] = began(12.1, 0, fallback)
	h.facts["full"] = power(12.3, 67)
	h.facts["ended"] = fact{19.25, (*history.Lane).Ended}
	h.facts["lost"] = h.reports(19.26, 3, 10, checkin.Report{Number: 1, Energy: measured})
	h.facts["restored"] = power(20, 0)
	rollBack(h)
	h.facts["old disk"] = fact{30.1, func(l *history.Lane, now history.Time, i int) { l.RolledBack(now, i, at(11.6), 10, 1) }}
	h.facts["report"] = sent(31.5, 4, 10, checkin.Report{Number: 1, Version: 10})
	h.facts["saved"] = got(31.6, checkin.Reply{Number: 4, Saved: 1})
	s.books.Events[0].Rows[0] = history.Row{Device: 1, Outcome: recorded, Activations: 1}
}

// bothFormsSaved has a home with no share turn to its fallback in mid-dip, and give nothing. Two old disks then each send a
// checkpoint, one from before the turn and one from after it. The versions say which comes first. The record follows the second.
func bothFormsSaved(s *story, h *home, first, second plan.Version, recorded history.Outcome) {
	olderFormSaved(s, h, recorded)
	h.forget(12.2, 20.1)
	copied := map[plan.Version]float64{10: 11.6, 0: 12.6}
	h.facts["off"] = fact{12.9, (*history.Lane).Off}
	h.facts["old disk"] = fact{30.1, func(l *history.Lane, now history.Time, i int) { l.RolledBack(now, i, at(copied[first]), 10, 1) }}
	h.facts["report"] = sent(31.5, 4, 10, checkin.Report{Number: 1, Version: first})
	h.facts["off 2"], h.facts["on 2"] = fact{40, (*history.Lane).Off}, fact{40.2, (*history.Lane).On}
	h.facts["old disk 2"] = fact{40.1, func(l *history.Lane, now history.Time, i int) { l.RolledBack(now, i, at(copied[second]), 10, 1) }}
	h.facts["report 2"] = sent(41.5, 5, 10, checkin.Report{Number: 1, Version: second})
	h.facts["saved 2"] = got(41.6, checkin.Reply{Number: 5, Saved: 1})
}

// sensorFailsBetween has a home answer two dips in one boot, without hearing the
// time. Only the first fits its first report. Its sensor fails before the second.
func sensorFailsBetween(s *story, h *home) {
	secondDip(s, 4)
	undated(s, h, 75)
	h.move("off again", 70)
	h.facts["restored"] = power(20, 0)
	h.facts["fails"] = fact{30, func(l *history.Lane, at history.Time, i int) { l.Misreads(at, i, history.Sensor{Millihertz: -10}) }}
	h.facts["began 2"] = began(61.1, 0, fallback)
	h.facts["full 2"] = power(62, 67)
	h.facts["ended 2"] = fact{65.25, (*history.Lane).Ended}
	h.facts["filed 2"] = filed(65.255, 2)
	h.facts["report"] = h.reports(75.5, 3, 10, checkin.Report{Number: 1, Energy: measured}, checkin.Report{Number: 2, Energy: 218_000})
	h.facts["saved"] = got(75.6, checkin.Reply{Number: 3, Recorded: 10, Saved: 2})
	unplace(s, 0, 1)
}

// bootsJustBefore has a home boot at a time and answer a second, shorter dip without
// hearing the time. Its stay begins at 60.75 s. The report is unplaced.
func bootsJustBefore(s *story, h *home, boots float64) {
	secondDip(s, 4)
	undatedInSecond(s, h, 1, boots)
}

// hearsThenLosesPower has a home hear the time at 30.1 s, between two like dips, and
// lose power at a time. Its report of the second dip is unplaced.
func hearsThenLosesPower(s *story, h *home, off float64) {
	secondDip(s, 8)
	undatedInSecond(s, h, off, 50)
	h.facts["off first"] = fact{1, (*history.Lane).Off}
	h.facts["on first"] = fact{29, (*history.Lane).On}
	h.facts["asks"] = sent(30, 3, 10)
	h.facts["hears"] = got(30.1, checkin.Reply{Number: 3, Recorded: 10})
}

// hearsAfterwards has a home answer the first of two like dips without hearing the time. It hears
// it at 40.1 s, between them, and loses power at a time. Its report is unplaced.
func hearsAfterwards(s *story, h *home, off float64) {
	secondDip(s, 8)
	undated(s, h, 75)
	h.facts["on between"] = fact{39, (*history.Lane).On}
	h.facts["asks"] = sent(40, 3, 10)
	h.facts["hears"] = got(40.1, checkin.Reply{Number: 3, Recorded: 10})
	h.facts["off between"] = fact{off, (*history.Lane).Off}
	h.facts["report"] = h.reports(75.5, 4, 10, checkin.Report{Number: 1, Energy: measured})
	h.facts["saved"] = got(75.6, checkin.Reply{Number: 4, Recorded: 10, Saved: 1})
	unplace(s, 0, 1)
}

// undatedInSecond has a home miss the first dip, and answer the second in a boot that
// hears no time. It reports in a later boot, and both of its records say unplaced.
func undatedInSecond(s *story, h *home, off, on float64) {
	ended := h.facts["ended 2"]
	h.forget(11, 80)
	h.facts["off"] = fact{off, (*history.Lane).Off}
	h.facts["on"] = fact{on, (*history.Lane).On}
	h.facts["began 2"] = began(61.1, 0, fallback)
	h.facts["full 2"] = power(62, 67)
	h.facts["ended 2"] = ended
	h.facts["filed 2"] = filed(ended.at+0.005, 1)
	h.facts["off again"] = fact{70, (*history.Lane).Off}
	h.facts["on again"] = fact{75, (*history.Lane).On}
	h.facts["report"] = h.reports(75.5, 4, 10, checkin.Report{Number: 1, Energy: measured})
	h.facts["saved"] = got(75.6, checkin.Reply{Number: 4, Recorded: 10, Saved: 1})
	unplace(s, 0, 1)
}

// hasPowerBriefly has a home with power for 2 s from a time, all of which it spends in an activation that gives nothing.
// It last heard the time at heard, and next hears it at back. Its record says unplaced.
func hasPowerBriefly(s *story, h *home, heard, on, back float64) {
	h.forget(11, 80)
	h.facts["asks"], h.facts["hears"] = sent(heard-0.1, 3, 10), got(heard, checkin.Reply{Number: 3, Recorded: 10})
	h.facts["off"], h.facts["on"] = fact{heard + 0.3, (*history.Lane).Off}, fact{on, (*history.Lane).On}
	h.facts["empty"] = able(on+0.01, 0)
	h.facts["began"], h.facts["filed"] = began(on+0.2, 0, fallback), filed(on+0.3, 1)
	h.facts["off again"], h.facts["on again"] = fact{on + 2, (*history.Lane).Off}, fact{back - 0.2, (*history.Lane).On}
	h.facts["report"] = sent(back-0.1, 4, 10, checkin.Report{Number: 1})
	h.facts["saved"] = got(back, checkin.Reply{Number: 4, Recorded: 10, Saved: 1})
	h.facts["off for good"] = fact{back + 0.3, (*history.Lane).Off}
	unplace(s, 0)
	s.books.Unmatched = []history.ReportID{{Device: 1, Number: 1}}
}

// tripsFalsely is such a story after the dip, with a sensor that has stuck.
func tripsFalsely(s *story, h *home) {
	hasPowerBriefly(s, h, 5, 40, 75)
	h.facts["fails"] = fact{30, func(l *history.Lane, at history.Time, i int) {
		l.Misreads(at, i, history.Sensor{Stuck: true, Millihertz: 49_600})
	}}
}

func readsLow(h *home) {
	h.facts["fails"] = fact{8, func(l *history.Lane, at history.Time, i int) { l.Misreads(at, i, history.Sensor{Millihertz: -10}) }}
}

// misreadsOneOfTwins has a home with a faulty sensor answer the first of two dips of one length, without hearing the time.
func misreadsOneOfTwins(s *story, h *home) {
	secondDip(s, 8)
	undated(s, h, 75)
	readsLow(h)
	unplace(s, 0, 1)
}

// missesSecond has a home be paid for the first of two dips, and have no power in the second. Its record there says unplaced.
func missesSecond(s *story, h *home, faulty, imported bool) {
	secondDip(s, 8)
	h.forget(55, 80)
	h.facts["off"] = fact{55, (*history.Lane).Off}
	unplace(s, 1)
	if faulty {
		readsLow(h)
	}
	if imported {
		s.run.Faults = []history.Fault{faultOf("meter", 58, 100)}
	}
}

var lookalikes = []doctoring{
	{"a report saw neither end of its dip, and is unplaced", "", "", func(s *story, h *home) { hasPowerBriefly(s, h, 5, 13, 75) }},
	{"a time heard in the dip before it is not enough", "", "", func(s *story, h *home) { hasPowerBriefly(s, h, 10.9, 13, 75) }},
	{"nor is one after it", "", "", func(s *story, h *home) { hasPowerBriefly(s, h, 5, 13, 17) }},
	{"but both date it within the dip", "settlement", couldBePlaced, func(s *story, h *home) { hasPowerBriefly(s, h, 10.9, 13, 17) }},
	{"a false trip that saw neither end is unplaced", "", "", tripsFalsely},
	{"or is paid", "settlement", "but reported 0 in this event", func(s *story, h *home) {
		tripsFalsely(s, h)
		s.books.Unmatched = nil
		s.books.Events[0].Rows[0] = history.Row{Device: 1, Outcome: history.Fallback, Activations: 1}
	}},

	{"a home saw under a second of calm, so its report may be of the end of a longer dip", "", "", func(s *story, h *home) { bootsJustBefore(s, h, 59.9) }},
	{"or it saw enough", "settlement energy", couldBePlaced, func(s *story, h *home) { bootsJustBefore(s, h, 59.4) }},

	{"the time that a home heard goes with its power", "", "", func(s *story, h *home) { hearsThenLosesPower(s, h, 30.3) }},
	{"or was on its disk", "settlement energy", couldBePlaced, func(s *story, h *home) { hearsThenLosesPower(s, h, 30.4) }},

	{"the time heard after a report goes with the power", "", "", func(s *story, h *home) { hearsAfterwards(s, h, 40.3) }},
	{"or with an old disk", "", "", func(s *story, h *home) {
		hearsAfterwards(s, h, 40.4)
		h.facts["old disk"] = fact{50, func(l *history.Lane, now history.Time, i int) { l.RolledBack(now, i, at(30), 10, 1) }}
	}},
	{"or is kept", "settlement energy", couldBePlaced, func(s *story, h *home) { hearsAfterwards(s, h, 40.4) }},

	{"of two reports with one number, one is settled and one listed", "", "", func(s *story, h *home) { numberedTwice(s, h, 1) }},
	{"or both are listed", "settlement", "is also listed", func(s *story, h *home) { numberedTwice(s, h, 2) }},

	{"an old checkpoint is saved in place of its report", "", "", func(s *story, h *home) { olderFormSaved(s, h, history.NoShare) }},
	{"and is recorded with the report's outcome", "settlement", "is recorded as fallback", func(s *story, h *home) { olderFormSaved(s, h, history.Fallback) }},
	{"or as if its plan had had a share", "settlement", "is recorded as delivered", func(s *story, h *home) { olderFormSaved(s, h, history.Delivered) }},
	{"a later checkpoint with no more energy shows the turn to the fallback", "", "", func(s *story, h *home) { bothFormsSaved(s, h, 10, 0, history.Fallback) }},
	{"or an earlier one hides it again", "settlement", "is recorded as no_share", func(s *story, h *home) { bothFormsSaved(s, h, 0, 10, history.NoShare) }},

	{"a sensor misreads only the depth of an undated dip", "", "", misreadsOneOfTwins},
	{"and is paid in its twin", "settlement energy", "but reported 0 in this event", func(s *story, h *home) {
		misreadsOneOfTwins(s, h)
		s.books.Events[1].Rows[0] = history.Row{Device: 1, Outcome: history.Fallback, Activations: 1, Energy: measured}
	}},
	{"a faulty sensor's paid report casts doubt on an import", "", "", func(s *story, h *home) { missesSecond(s, h, true, true) }},
	{"but not on what the live meter saw", "settlement", "no report that is in doubt", func(s *story, h *home) { missesSecond(s, h, true, false) }},
	{"and a sound one's on neither", "settlement", "no report that is in doubt", func(s *story, h *home) { missesSecond(s, h, false, true) }},

	{"a faulty sensor casts doubt on the report before", "", "", sensorFailsBetween},
	{"but does not make it missing", "settlement", "record says missing", func(s *story, h *home) {
		sensorFailsBetween(s, h)
		s.books.Events[0].Rows[0] = history.Row{Device: 1}
	}},
	{"nor draw it to where the faulty one would be in no event", "settlement energy", "not what it reported", func(s *story, h *home) {
		sensorFailsBetween(s, h)
		s.books.Events[1].Rows[0] = history.Row{Device: 1, Outcome: history.Fallback, Activations: 1, Energy: measured}
	}},
	{"nor cast doubt on another boot's", "settlement energy", couldBePlaced, func(s *story, h *home) {
		sensorFailsBetween(s, h)
		h.facts["off between"] = fact{40, (*history.Lane).Off}
		h.facts["on between"] = fact{41, (*history.Lane).On}
	}},
}

// A command that is given as the sensor fails comes from the last sound reading.
func TestTheExtremesIncludeTheValueBeforeAStepAtTheEnd(t *testing.T) {
	falling := trace{{Hz: 50}, {At: 2 * time.Second, Hz: 49.5}}
	read := falling.readBy(history.Sensor{Stuck: true, Millihertz: 50_000}, time.Second)
	if low, _ := read.extremes(0, time.Second); low != 49.75 {
		t.Errorf("the lowest reading was %v Hz", low)
	}
}
