package virtual

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
)

// A turnAndCut turns a region to a smaller share for batteries alone, as its loads come back. After that change's lease
// a second dip keeps the last of them off, and the region is then cut off. Its times are in seconds.
type turnAndCut struct {
	homes               int
	lease, turn, mw     float64
	dip, dipEnds        float64
	cut, cutFor, length float64
	seed                uint64
}

func (c turnAndCut) scenario(t *testing.T) *scenario.Scenario {
	s := parsed(t, fmt.Sprintf(`
name: turn-and-cut
duration: %.0fs
contract: {lease: %vs}
regions: [{name: east, devices: %d, mw: %v}]
frequency: {points: [[0s, 50], [0.5s, 50], [1s, 49.75], [6s, 49.75], [6.5s, 50], [%.1fs, 50], [%.1fs, 49.6], [%.1fs, 49.6], [%.1fs, 50]]}
faults: [{do: cut_region, region: east, at: %.1fs, for: %vs}]
amendments: [{at: %.1fs, mw: {east: %v}, product: nordic-fcr-d-up}]`,
		c.length, c.lease, c.homes, float64(c.homes)/1500, c.dip, c.dip+0.5, c.dipEnds, c.dipEnds+0.5, c.cut, c.cutFor, c.turn, c.mw))
	if c.seed != 0 {
		s.Seed = c.seed
	}
	return s
}

// Promise 5, V2231 and D3805.
func TestPlansThatRestOnAPeakEndWithIt(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	for name, c := range map[string]turnAndCut{
		"as first seen":       {600, 24, 8.4, 0.3, 34.5, 38.6, 42.3, 40.2, 170, 0},
		"a later turn":        {600, 24, 13, 0.27, 41.4, 47.6, 49, 40, 150, 8100028},
		"a cut at the end":    {600, 24, 7.2, 0.25, 34.7, 39.7, 51.5, 35, 100, 0},
		"a short second dip":  {600, 24, 8.7, 0.25, 35.3, 38.1, 50.7, 35, 100, 0},
		"a peak of late news": {300, 12, 12.5, 0.15, 37.2, 41.6, 52, 22, 94, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := play(t, c.scenario(t), crash)
			o.demand(t, o.Kept(), "broken: %v", o.Broken())
		})
	}
}

func TestDrawnTurnsKeepUnderTheCeilingThroughASecondDipAndACut(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			dice := rand.New(rand.NewPCG(seed, 0))
			between := func(least, most float64) float64 { return least + (most-least)*dice.Float64() }
			c := turnAndCut{homes: 300, lease: []float64{12, 24, 36}[seed%3], turn: between(4, 16), mw: []float64{0.1, 0.125, 0.15}[dice.IntN(3)]}
			c.dip = max(c.turn+c.lease, 30) + between(1, 12)
			c.dipEnds = c.dip + between(2, 7)
			c.cut, c.cutFor = c.dipEnds+between(-1, 14), c.lease+10
			c.length = c.cut + c.cutFor + 20
			o := play(t, c.scenario(t), crash)
			o.demand(t, o.Kept(), "broken: %v", o.Broken())
		})
	}
}
