package check

import "prearm/internal/sim/history"

// healedBeforeADip has the north respond with the south's whole share of 50 kW, which it borrowed in a cut. Its loads come back at
// 2.5 kW a second from 20 s, and it returns the loan as they do. The south has a liar, and each of its homes is planned so much later.
func healedBeforeADip(s *story, returnLag, planLag float64) {
	movedSouth(s, 0, 0)
	s.run.Changes = nil
	s.run.Regions[0].Share, s.run.Regions[0].Cover, s.run.Regions[1].Share = 50_000, new(100), 50_000
	s.run.Faults = []history.Fault{{Do: "cut_region", Region: "south", From: at(-9), Until: at(-1)}}
	s.homes[159].liar = true
	for i, h := range s.homes[100:150] {
		when := 20 + 0.4*float64(i) + planLag
		h.facts["asks"], h.facts["grant"], h.facts["takes"] = sent(when-0.2, 1, 0), got(when-0.1, granting(1, 10, kilowatt, 120)), holds(when, 10, kilowatt)
	}
	for second, call := range s.calls {
		loan := s.run.Regions[1].Share.Percent(int(100 - 5*min(max(float64(second)-20-returnLag, 0), 20)))
		call.Regions[0].Borrowed = loan
		s.calls[second].Regions = append(call.Regions, history.Capacity{Region: "south", Lent: loan})
	}
}

var lentShares = []doctoring{
	{"a liar is not blamed for a loan that responses hold", "", "", func(s *story, _ *home) { healedBeforeADip(s, 3, 3.5) }},
	{"but is if the loan is back, and not planned for", "contained", "the honest homes of south", func(s *story, _ *home) { healedBeforeADip(s, 0, 4) }},
	{"or if the loads are back, and the loan is not", "contained", "the honest homes of south", func(s *story, _ *home) { healedBeforeADip(s, 7, 7) }},
	{"or if its region was never cut off", "contained", "the honest homes of south", func(s *story, _ *home) {
		healedBeforeADip(s, 3, 3.5)
		s.run.Faults = nil
	}},
}
