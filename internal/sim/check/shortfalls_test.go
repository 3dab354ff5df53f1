package check

import (
	"strings"
	"testing"

	"prearm/internal/sim/history"
)

// lentAndHealed is healedBeforeADip, with a cut whose 30 s end as the loads begin to come back.
func lentAndHealed(s *story, returnLag, planLag float64) {
	healedBeforeADip(s, returnLag, planLag)
	s.run.Faults[0].Until = at(-8)
}

func TestAShortfallIsReportedAndNoWorseThanResponsesForce(t *testing.T) {
	for name, c := range map[string]struct {
		breach string
		doctor func(s *story)
	}{
		"none": {"", func(*story) {}},
		"for no cause": {"at 40.000 s north was 5000 W short", func(s *story) {
			for _, h := range s.homes[:10] {
				h.facts["empty"] = able(40, 0)
			}
		}},
		"while borrowers respond": {"", func(s *story) { lentAndHealed(s, 3, 3.5) }},
		"for longer":              {"where running responses hold", func(s *story) { lentAndHealed(s, 7, 7) }},
		"and hidden": {"but 50000 W were reported", func(s *story) {
			lentAndHealed(s, 3, 3.5)
			s.calls[30].Regions[1].Armed = 50_000
		}},
	} {
		s := faultless()
		c.doctor(s)
		got := s.judge(t).Shortfalls
		if (got.Broken > 0) != (c.breach != "") || !strings.Contains(strings.Join(got.Examples, "\n"), c.breach) {
			t.Errorf("%s: got %+v, want %q", name, got, c.breach)
		}
	}
}

func TestAWaitIsTimedFromTheLastFault(t *testing.T) {
	for want, faults := range map[Millis][]history.Fault{
		40_750: nil,
		31_000: {{Do: "pause", From: at(19), Until: at(29)}, {Do: "pause", From: at(20), Until: at(21)}},
		35_750: {{Do: "pause", From: at(55), Until: at(70)}},
		39_000: {{Do: "kill", From: at(21)}},
		1750:   {{Do: "cut_region", Region: "north", From: at(21)}},
	} {
		s := faultless()
		s.run.Faults = faults
		s.homes[0].move("recorded", 60)
		expect(t, "the longest wait with no fault", s.judge(t).Storms[0].UnhinderedMSMax, want)
	}
}
