package settlement

import (
	"math/rand/v2"
	"slices"
	"testing"

	"prearm/protocol/unit"
)

func TestSamplesChangeNoEventThatIsNotNoted(t *testing.T) {
	const start = unit.UTC(1_893_456_000_000)
	random, m, spared := rand.New(rand.NewPCG(1, 2)), new(Meter), 0
	for _, piece := range random.Perm(200) { // out of order, so that events grow, merge and come before others
		var samples Trace
		for second := 10 * piece; second < 10*piece+10; second++ {
			hz := 50.0
			if random.IntN(8) == 0 {
				hz = 49.6
			}
			samples = append(samples, Sample{At: start + unit.UTC(1000*second), Frequency: unit.FromHz(hz)})
		}
		all := slices.Clone(m.Events)
		m.Track(false)
		m.Import(samples)
		before, after := m.Changes()
		untouched := m.Events[:len(m.Events)-len(after)]
		if spared += len(untouched); !slices.Equal(slices.Concat(untouched, before), all) {
			t.Fatalf("piece %d has changed an event that was not noted", piece)
		}
	}
	if spared == 0 || len(m.Events) < 50 {
		t.Errorf("of %d events, none was ever spared a copy", len(m.Events))
	}
}
