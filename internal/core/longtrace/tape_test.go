package longtrace

import (
	"slices"
	"testing"

	"prearm/internal/core/settlement"
	"prearm/protocol/unit"
)

func level(from, to unit.UTC, f unit.Millihertz) settlement.Trace {
	return settlement.Trace{{At: from, Frequency: f}, {At: to, Frequency: f}}
}

// wantSeconds plays some tapes in turn, from the tenth second.
func wantSeconds(t *testing.T, want []unit.Millihertz, tapes ...Tape) {
	t.Helper()
	got := make([]unit.Millihertz, len(want))
	for _, tape := range tapes {
		tape.Play(10_000, got)
	}
	if !slices.Equal(got, want) {
		t.Errorf("the seconds are %v, not %v", got, want)
	}
}

func TestOnlyTheWholeSecondsBetweenSamplesAreKnown(t *testing.T) {
	var tape Tape
	tape.Add(settlement.Trace{{At: 10_500, Frequency: 50_000}, {At: 12_500, Frequency: 49_960}})
	tape.Add(level(14_000, 14_100, 50_020))
	wantSeconds(t, []unit.Millihertz{0, 49_990, 49_970, 0, 50_020, 0}, tape)
}

func TestASecondKeepsItsFirstFrequencyUntilItIsErasedWhereverTheTapeIsCut(t *testing.T) {
	var tape Tape
	tape.Add(level(10_000, 13_000, 49_900))
	tape.Erase(settlement.Span{From: 10_500, To: 12_500})
	tape.Add(level(12_000, 14_000, 50_100))
	for bytes := range tape.Size() + 1 {
		first, rest := tape.Cut(bytes)
		wantSeconds(t, []unit.Millihertz{49_900, 0, 50_100, 49_900, 50_100}, first, rest)
	}
}
