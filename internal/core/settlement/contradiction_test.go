package settlement

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestARecordingChangesNoEventOfATimeThatWasMeasured(t *testing.T) {
	const length = 1500 // seconds, so that the start is thinned
	draw := func(t *rapid.T, name string) Trace {
		at, hz := rapid.Float64Range(60, length-60).Draw(t, name), rapid.Float64Range(49.7, 49.9).Draw(t, name+" nadir")
		step := rapid.SampledFrom([]time.Duration{100, 730, 1000}).Draw(t, name+" step") * time.Millisecond
		return corners(0, 49.88, at, 49.88, at+2, hz, at+20, hz, at+22, 49.88, length, 49.88).sampled(step)
	}
	rapid.Check(t, func(t *rapid.T) {
		m := metered(draw(t, "first"))
		before := slices.Clone(m.Events)
		if m.Import(draw(t, "second").later(30 * time.Millisecond)); !slices.Equal(m.Events, before) {
			t.Fatalf("the events were %+v, and are %+v", before, m.Events)
		}
	})
}

func TestTwoMetersMustAgreeOnWhetherThereWasADip(t *testing.T) {
	recording := func(nadir float64) Trace {
		return corners(0, 49.86, 100, 49.86, 103, nadir, 120, nadir, 123, 49.86, 1500, 49.86).sampled(grain)
	}
	for _, c := range []struct {
		first, second float64
		refused       bool
	}{{49.78, 49.86, true}, {49.86, 49.78, true}, {49.86, 49.71, true}, {49.797, 49.803, false}, {49.803, 49.797, false}, {49.6, 49.62, false}} {
		if _, found := metered(recording(c.first)).Contradiction(recording(c.second).later(330 * time.Millisecond)); found != c.refused {
			t.Errorf("%v Hz, after %v: want refused to be %v", c.second, c.first, c.refused)
		}
	}
}
