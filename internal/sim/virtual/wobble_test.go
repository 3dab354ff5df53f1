package virtual

import (
	"testing"
	"time"

	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
)

// Frequency turns every 2 s near the top of the droop line, where a small error is a large part of the
// power. In the long run that goes on for nearly the whole sustain time.
func TestALongWobbleIsScoredOnTheTruePower(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	t.Parallel()
	s := parsed(t, `
name: wobble
duration: 1h
contract: {product: droop, lease: 120s, sustain: 15m}
regions: [{name: north, devices: 150, mw: 0.11}]
frequency: {points: [[4s, 50], [6s, 49.5], [12s, 49.5]]}`)
	end := depth.Choose(2*time.Minute, 14*time.Minute, 14*time.Minute)
	for at := 16 * time.Second; at < end; at += time.Second {
		hz := []float64{49.775, 49.772, 49.748, 49.745}[at/time.Second%4]
		s.Frequency.Points = append(s.Frequency.Points, scenario.Point{At: at, Hz: hz})
	}
	s.Frequency.Points = append(s.Frequency.Points, scenario.Point{At: end + time.Second, Hz: scenario.NominalHz})
	s.Duration = end + 15*time.Second
	play(t, s, crash).demandRecovery(t)
}
