package check

import (
	"time"

	"prearm/internal/sim/history"
)

// In these stories a home answers the first of two like dips without hearing the time. Only the reply
// that it hears at 50.6 s says which dip it was. Its records say unplaced, which is right if that is no clue.
func unplacedDespite(faults ...history.Fault) func(*story, *home) {
	return func(s *story, h *home) {
		s.run.Faults = faults
		s.run.Reboots = true
		secondDip(s, 8)
		undated(s, h, 50)
		h.facts["off for good"] = fact{55, (*history.Lane).Off}
		unplace(s, 0, 1)
	}
}

func faultOf(do string, from, until float64, nodes ...int) history.Fault {
	return history.Fault{Do: do, From: at(from), Until: at(until), Nodes: nodes}
}

// unread is such a story in which the nodes lose power at 40 s, and the meter is dead from before that to the end.
func unread(s *story, h *home) {
	unplacedDespite(faultOf("meter", 30, 100), faultOf("kill", 40, 41, 0, 1, 2, 3, 4))(s, h)
}

// neverRight is such a story in which the meter's boot that saw the dip, from 2 s to 60 s, had the wrong time
// until the given second. The nodes lose power at the others.
func neverRight(until float64, kills ...float64) func(*story, *home) {
	faults := []history.Fault{faultOf("reboot_meter", 2, 2), faultOf("reboot_meter", 60, 60), {Do: "meter", From: at(2), Until: at(until), By: time.Hour}}
	for _, kill := range kills {
		faults = append(faults, faultOf("kill", kill, kill, 0, 1, 2, 3, 4))
	}
	return unplacedDespite(faults...)
}

var clockClues = []doctoring{
	{"nothing connects a boot of the meter that never had the right time", "", "", neverRight(60, 2, 60)},
	{"a second of the right time does", "settlement energy", couldBePlaced, neverRight(59, 2, 60)},
	{"so does a clock that the boot before read", "settlement energy", couldBePlaced, neverRight(60, 60)},
	{"or the boot after", "settlement energy", couldBePlaced, neverRight(60, 2)},

	{"the meter never reads the clocks that the nodes boot with", "", "", unread},
	{"but they only crashed, and kept their clocks", "settlement energy", couldBePlaced, func(s *story, h *home) {
		unread(s, h)
		s.run.Reboots = false
	}},
	{"or the meter only reads the wrong frequency", "settlement energy", couldBePlaced, func(s *story, h *home) {
		unread(s, h)
		s.run.Faults[0].Hz = 49.7
	}},
	{"or only has the wrong time", "settlement energy", couldBePlaced, func(s *story, h *home) {
		unread(s, h)
		s.run.Faults[0].By = 24 * time.Hour
	}},
	{"or it comes back for 5 s", "settlement energy", couldBePlaced, unplacedDespite(faultOf("meter", 30, 70), faultOf("meter", 75, 100), faultOf("kill", 40, 41, 0))},
	{"for a little less is not enough", "", "", unplacedDespite(faultOf("meter", 30, 70), faultOf("meter", 74.9, 100), faultOf("kill", 40, 41, 0))},
	{"nor is it if the node is paused", "", "", unplacedDespite(faultOf("meter", 30, 70), faultOf("pause", 69, 100, 0), faultOf("kill", 40, 41, 0))},
	{"but a node that was paused through the reply did not give it", "settlement energy", couldBePlaced, unplacedDespite(
		faultOf("meter", 30, 70), faultOf("pause", 50, 100, 0), faultOf("kill", 40, 41, 0))},
	{"nor did one that is dead", "settlement energy", couldBePlaced, func(s *story, h *home) {
		unplacedDespite(faultOf("kill", 1, 100, 0), faultOf("reboot_meter", 2, 3))(s, h)
		s.run.Reboots = false
	}},
	{"a boot that begins after the reply excuses nothing", "settlement energy", couldBePlaced, unplacedDespite(faultOf("meter", 30, 100), faultOf("kill", 52, 53, 0))},
	{"nor one that ended before it", "settlement energy", couldBePlaced, unplacedDespite(
		faultOf("meter", 30, 45), faultOf("kill", 35, 36, 0), faultOf("kill", 40, 41, 0))},

	{"the nodes boot after the meter that saw the dip has rebooted", "", "", unplacedDespite(faultOf("reboot_meter", 30, 30), faultOf("kill", 40, 41, 0))},
	{"or before", "settlement energy", couldBePlaced, unplacedDespite(faultOf("reboot_meter", 47, 47), faultOf("kill", 40, 41, 0))},
	{"no boot of the meter saw the dip", "", "", unplacedDespite(faultOf("reboot_meter", 5, 25))},
	{"a meter that was dead through the dip, and kept its clock, excuses nothing", "settlement energy", couldBePlaced, unplacedDespite(faultOf("meter", 5, 25))},
	{"unless it rebooted before it was live again", "", "", unplacedDespite(faultOf("meter", 5, 25), faultOf("reboot_meter", 24, 24))},
	{"or was live again for under 5 s", "", "", unplacedDespite(faultOf("meter", 5, 25), faultOf("reboot_meter", 29.9, 29.9))},
	{"but 5 s is enough", "settlement energy", couldBePlaced, unplacedDespite(faultOf("meter", 5, 25), faultOf("reboot_meter", 30, 30))},
	{"the meter came back as the frequency crossed", "", "", unplacedDespite(faultOf("reboot_meter", 5, 11.05))},
	{"or a second before", "settlement energy", couldBePlaced, unplacedDespite(faultOf("reboot_meter", 5, 10.1))},
	{"a meter that was live only for the crossing, and again later, saw the dip", "settlement energy", couldBePlaced, unplacedDespite(
		faultOf("reboot_meter", 5, 9), faultOf("meter", 13, 30))},
	{"wrong wall clocks excuse nothing, even with the meter's", "settlement energy", couldBePlaced, unplacedDespite(
		history.Fault{Do: "meter", From: at(-10), Until: at(70), By: time.Hour}, history.Fault{Do: "clock", From: at(-10), Nodes: []int{0, 1, 2, 3, 4}, By: time.Hour})},

	{"with no clue, the report is still not missing", "settlement", "record says missing", func(s *story, h *home) {
		unread(s, h)
		s.books.Events[0].Rows[0] = history.Row{Device: 1}
	}},
	{"nor in the other event", "settlement energy", "but reported 0 in this event", func(s *story, h *home) {
		unread(s, h)
		s.books.Events[1].Rows[0] = history.Row{Device: 1, Outcome: history.Fallback, Activations: 1, Energy: measured}
	}},
	{"not even if its sensor is faulty", "settlement energy", "but reported 0 in this event", func(s *story, h *home) {
		unread(s, h)
		h.facts["fails"] = fact{3, func(l *history.Lane, at history.Time, i int) { l.Misreads(at, i, history.Sensor{Millihertz: -10}) }}
		s.books.Events[0].Rows[0] = history.Row{Device: 1}
		s.books.Events[1].Rows[0] = history.Row{Device: 1, Outcome: history.Fallback, Activations: 1, Energy: measured}
	}},
	{"and its length still places it", "settlement energy", couldBePlaced, func(s *story, h *home) {
		s.run.Faults = []history.Fault{faultOf("reboot_meter", 5, 25)}
		secondDip(s, 4)
		undated(s, h, 75)
		unplace(s, 0, 1)
	}},
}
