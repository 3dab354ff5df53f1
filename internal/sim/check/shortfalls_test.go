package check

import (
	"strings"
	"testing"

	"prearm/internal/sim/history"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// lentAndHealed is healedBeforeADip, with a cut whose 30 s end as the loads begin to come back.
func lentAndHealed(s *story, returnLag, planLag float64) {
	healedBeforeADip(s, returnLag, planLag)
	s.run.Faults[0].Until = at(-8)
}

// inOutage changes ten homes while three nodes are down, from 65 s on. So much is then reported.
func inOutage(s *story, change func(*home), reported unit.Watts) {
	s.run.Faults = []history.Fault{{Do: "kill", Nodes: []int{0, 1, 2}, From: at(65)}}
	for _, h := range s.homes[:10] {
		change(h)
	}
	for _, call := range s.calls[65:] {
		call.Regions[0].Armed = reported
	}
}

// withdraws has a home drop out at 70 s, and check in to say so.
func withdraws(answered bool) func(*home) {
	return func(h *home) {
		h.facts["empty"], h.facts["asks"] = able(69.99, 0), sent(70, 5, 20)
		if answered {
			h.facts["heard"] = got(70.05, checkin.Reply{Number: 5, Recorded: 20})
		}
	}
}

// darkFrom has ten homes lose power for the rest of a run, under a lease of 5 s. No others take their shares.
func darkFrom(s *story, from, end float64) {
	s.run.Lease, s.run.Duration = after(5), after(end)
	s.run.Faults = []history.Fault{{Do: "reboot_devices", From: at(from)}}
	for _, h := range s.homes[:10] {
		h.forget(from, end)
		h.facts["off"] = fact{from, (*history.Lane).Off}
	}
	for _, call := range s.calls {
		call.Regions[0].Armed = 90_000
	}
}

// darkAlone is darkFrom, in a region whose other homes are able to give only so much. The ten hold no plan once they are back.
func darkAlone(s *story, others unit.Watts, back, end float64) {
	darkFrom(s, 1, end)
	for _, h := range s.homes[:10] {
		h.facts["on"], h.facts["able again"] = fact{back, (*history.Lane).On}, able(back+0.01, 2000)
	}
	for _, h := range s.homes[10:] {
		h.facts["has no more"] = able(0.5, others)
	}
	for _, call := range s.calls {
		call.Regions[0].Armed = 0
	}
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
		"as homes drop out with no majority": {"", func(s *story) { inOutage(s, func(h *home) { h.facts["empty"] = able(70, 0) }, 0) }},
		"which is hidden":                    {"but 99000 W were reported", func(s *story) { inOutage(s, func(h *home) { h.facts["empty"] = able(70, 0) }, 99_000) }},
		"or withdrawn, and not yet heard":    {"", func(s *story) { inOutage(s, withdraws(false), 99_000) }},
		"and hidden once it is heard":        {"but 99000 W were reported", func(s *story) { inOutage(s, withdraws(true), 99_000) }},
		"or by more than is unheard":         {"but 110000 W were reported", func(s *story) { inOutage(s, withdraws(false), 110_000) }},
		"as plans are taken away in it": {"at 70.100 s north was 5000 W short", func(s *story) {
			inOutage(s, func(h *home) {
				h.facts["asks"], h.facts["cut"], h.facts["takes"] = sent(70, 5, 20), got(70.05, granting(5, 30, plan.Curve{}, 120)), holds(70.1, 30, plan.Curve{})
			}, 0)
		}},
		"while dark homes could be responding":  {"", func(s *story) { darkFrom(s, 30, 72) }},
		"and after that":                        {"where running responses hold 0 W and faults force 0 W", func(s *story) { darkFrom(s, 30, 80) }},
		"or in a dip that their leases missed":  {"where running responses hold 0 W and faults force 0 W", func(s *story) { darkFrom(s, 1, 72) }},
		"while no other home can stand in":      {"", func(s *story) { darkAlone(s, 1000, 68, 71.9) }},
		"but not 4.1 s after the power is back": {"at 72.000 s north was 5000 W short", func(s *story) { darkAlone(s, 1000, 68, 72.1) }},
		"nor with homes to spare":               {"faults force 0 W", func(s *story) { darkAlone(s, 1100, 68, 71.9) }},
		"nor by more than the dark homes held":  {"was 14000 W short, where running responses hold 0 W and faults force 10000 W", func(s *story) { darkAlone(s, 900, 68, 71.9) }},
		"while borrowers respond":               {"", func(s *story) { lentAndHealed(s, 3, 3.5) }},
		"for longer":                            {"where running responses hold", func(s *story) { lentAndHealed(s, 7, 7) }},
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

func TestOnlyARegionThatEveryHomeLeftMayBeShortForThat(t *testing.T) {
	for left, want := range map[int64]span{3: {after(0.01 - 45), after(0.02 + 4)}, 2: {}} {
		f := fleet{world: new(world), totals: &totals{ticks: 4, regions: []regionTotals{{came: sum{3, 3, 5, 5}, left: sum{0, 1, left, left}, homes: sum{3, 3 - left}}}}}
		if got := f.emptied(0); got != want {
			t.Errorf("with %d of 3 homes gone: got %v, want %v", left, got, want)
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

func TestARegionThatAlwaysHadAHomeWasNotEmptied(t *testing.T) {
	for emptied, homes := range map[bool]sum{true: {2, 1, 0, 1}, false: {2, 1, 2, 1}} {
		f := fleet{world: new(world), totals: &totals{ticks: 4, regions: []regionTotals{{came: sum{2, 2, 3, 3}, left: sum{0, 1, 1, 2}, homes: homes}}}}
		if got := f.emptied(0) != (span{}); got != emptied {
			t.Errorf("with %v homes after each move, it is taken for emptied: %v", homes, got)
		}
	}
}

// Every home is moved out, from a region that keeps its share.
func TestAnEmptiedRegionMayBeShortOnlyOnceItsHomesAreAskedToLeave(t *testing.T) {
	for asked, breach := range map[float64]bool{69: false, 71: true} {
		s := faultless()
		s.run.Regions = append(s.run.Regions, history.Region{Name: "south"})
		for i := range s.calls {
			s.calls[i].Regions = append(s.calls[i].Regions, history.Capacity{Region: "south"})
			if i >= 69 {
				s.calls[i].Regions[0].Armed = 0
			}
		}
		for _, h := range s.homes {
			h.facts["asks"], h.facts["cut"], h.facts["takes"] = sent(70, 5, 20), got(70.05, granting(5, 30, plan.Curve{}, 120)), holds(70.1, 30, plan.Curve{})
			h.facts["asks there"], h.facts["new"], h.facts["moved"] = sent(72, 6, 30), got(72.05, granting(6, 40, plan.Curve{}, 120)), holds(72.1, 40, plan.Curve{})
			s.run.Moves = append(s.run.Moves, history.Move{Device: uint64(h.ID), After: 30, Region: 1, Asked: after(asked)})
		}
		if got := s.judge(t).Shortfalls; (got.Broken > 0) != breach {
			t.Errorf("plans end at 70.1 s, for a move that is asked for at %v s: got %+v", asked, got)
		}
	}
}

// The share doubles, and is owed from 70 s. The homes have 100 kW, which is 92 kW short. A call begins between two ticks, just before that.
func TestACallAsAShareRisesIsJudgedByTheShareThatFellShort(t *testing.T) {
	for reported, hidden := range map[unit.Watts]bool{100_000: false, 108_000: false, 108_001: true} {
		s := faultless()
		s.run.Lease = after(5)
		s.run.Changes = []history.Change{{At: after(65), Shares: []unit.Watts{200_000}}}
		s.answer(69.995, 70.2, reported)
		got := s.judge(t).Shortfalls
		if strings.Contains(strings.Join(got.Examples, "\n"), "at 69.995 s north was 92000 W short, but") != hidden {
			t.Errorf("with %d W reported: got %+v", reported, got)
		}
	}
}
