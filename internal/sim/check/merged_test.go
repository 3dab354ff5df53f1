package check

import (
	"fmt"

	"prearm/internal/sim/history"
	"prearm/protocol/checkin"
)

// fillsItsBacklog has a home hear nothing after the dip, and trip falsely so many times. It then sends
// all of its reports, with the dip's and the next six merged into one, which change may spoil.
func fillsItsBacklog(s *story, h *home, trips int, change func(*checkin.Report)) {
	h.forget(19.26, 19.7)
	merged := checkin.Report{Number: 1, Energy: measured, Merged: 7}
	change(&merged)
	reports := []checkin.Report{merged}
	for i := range trips {
		at, number := 40+0.03*float64(i), checkin.ReportNumber(2+i)
		h.facts[fmt.Sprint("trip ", i)] = began(at, 10, kilowatt)
		h.facts[fmt.Sprint("trip ends ", i)] = fact{at + 0.01, (*history.Lane).Ended}
		h.facts[fmt.Sprint("trip filed ", i)] = filed(at+0.02, number)
		if number > 7 {
			reports = append(reports, checkin.Report{Number: number, Version: 10, Crossing: utc(at)})
		}
	}
	for _, r := range reports {
		id := history.ReportID{Device: uint64(h.ID), Number: uint64(r.Number)}
		s.books.Unmatched = append(s.books.Unmatched, id)
		for node := range 3 {
			s.disks[node] = append(s.disks[node], id)
		}
	}
	h.facts["report"] = h.reports(75, 3, 10, reports...)
	h.facts["saved"] = got(75.1, checkin.Reply{Number: 3, Recorded: 10, Saved: reports[len(reports)-1].Number})
	s.books.Events[0].Rows[0] = history.Row{Device: uint64(h.ID), Outcome: history.Unplaced}
}

func merges(change func(*checkin.Report)) func(*story, *home) {
	return func(s *story, h *home) { fillsItsBacklog(s, h, 1030, change) }
}

func unchanged(*checkin.Report) {}

var mergings = []doctoring{
	{"a full backlog is merged", "", "", merges(unchanged)},
	{"or it was not full", "saved", "was full for only 0 activations", func(s *story, h *home) { fillsItsBacklog(s, h, 1000, unchanged) }},
	{"or it was full for only five of the six", "saved", "was full for only 5 activations", func(s *story, h *home) { fillsItsBacklog(s, h, 1028, unchanged) }},
	{"or one activation is dropped", "saved", "merged 5 reports into others, but left out 6", merges(func(r *checkin.Report) { r.Merged-- })},
	{"or one is made up", "saved", "merged 7 reports into others, but left out 6", merges(func(r *checkin.Report) { r.Merged++ })},
	{"or its energy is lost", "energy", "merged reports of 0 J", merges(func(r *checkin.Report) { r.Energy = 0 })},
	{"or its event's record says missing", "settlement", "record says missing", func(s *story, h *home) {
		merges(unchanged)(s, h)
		s.books.Events[0].Rows[0].Outcome = history.Missing
	}},
	{"or its event pays for it", "settlement energy", "recorded with 1 activations", func(s *story, h *home) {
		merges(unchanged)(s, h)
		s.books.Events[0].Rows[0] = history.Row{Device: uint64(h.ID), Outcome: history.Fallback, Activations: 1, Energy: measured}
	}},
	{"or it is not listed", "settlement", "is not listed", func(s *story, h *home) {
		merges(unchanged)(s, h)
		s.books.Unmatched = s.books.Unmatched[1:]
	}},
}
