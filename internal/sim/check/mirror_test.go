package check

import (
	"slices"
	"strings"
	"testing"

	"prearm/internal/sim/history"
)

// sellsRises has the story's fleet sell the mirror image of the static product.
func sellsRises(s *story) {
	s.run.Products = slices.Repeat([]history.Product{{Trigger: 50.2, Release: 50.15, Manner: "latch"}}, len(s.run.Regions))
}

func TestTheMirrorImageOfADoctoredHistoryBreaksTheSamePromise(t *testing.T) {
	t.Parallel()
	for _, d := range slices.Concat(falseNotes, falseResponses, envelopes) {
		s := faultless()
		if d.doctor(s, s.homes[0]); s.run.Droop || s.run.Products != nil {
			continue
		}
		sellsRises(s)
		for i := range s.run.Frequency {
			s.run.Frequency[i].Hz = 100 - s.run.Frequency[i].Hz
		}
		for _, e := range s.books.Events {
			for i := range e.Rows {
				e.Rows[i].Baseline *= -1
			}
		}
		if got := strings.Join(s.judge(t).Broken(), " "); got != d.promise {
			t.Errorf("%s: broken: %q, want %q", d.name, got, d.promise)
		}
	}
}

func TestAFleetThatSellsRisesMayNotAnswerADip(t *testing.T) {
	s := faultless()
	sellsRises(s)
	if broken := s.judge(t).Broken(); !slices.Contains(broken, "envelope") {
		t.Errorf("broken: %q", broken)
	}
}
